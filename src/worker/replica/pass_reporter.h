// A replica's ledger and statistics of the current pass, and their way to the coordinator.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/segment_engine.h"
#include "protocol/placement.h"
#include "worker/replica/replica_context.h"
#include "worker/replica/statistics_reducer.h"

namespace dsgd {

class PassReporter {
 public:
  // `context` and `data` outlive the reporter.
  PassReporter(const ReplicaContext& context, const SegmentData& data);

  void StartPass();
  // The owner in `placement` has stripe `index` from `sub_epoch` on.
  void RecordOwner(const Placement& placement, uint32_t index, uint32_t sub_epoch);
  void RecordVisits(uint32_t index, const proto::job::StripeEntry& entry);
  void FinishPass(const PassReport& report);
  bool IsPassFinished() const { return statistics_.has_value(); }
  const Buffer& GetStatistics() const { return statistics_.value(); }

  void ReceiveStatistics(uint32_t segment, uint32_t pass, Buffer statistics);
  // Reports the finished pass, once after each FinishPass and each ResendReport. An owner sends
  // `ranked_statistics`, if set, instead of those that the replicas compare.
  void SendReport(const Placement& placement, uint32_t pass,
                  const std::optional<Buffer>& ranked_statistics);
  void ResendReport() { is_reported_ = false; }

  // The first returns the attachment that the second takes. The second throws kCorruption.
  Buffer EncodeSnapshot(proto::job::Snapshot& snapshot) const;
  void InstallSnapshot(const proto::job::Snapshot& snapshot, Buffer statistics);

 private:
  const ReplicaContext& context_;
  const SegmentData& data_;
  StatisticsReducer reducer_;
  std::vector<proto::job::StripeEntry> ledger_;
  std::optional<Buffer> statistics_;
  bool is_reported_ = false;
};

}  // namespace dsgd
