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

  void StartPass(uint32_t pass);
  // The owner in `placement` has stripe `index` from `sub_epoch` on.
  void RecordOwner(const Placement& placement, uint32_t index, uint32_t sub_epoch);
  void RecordVisits(uint32_t index, const proto::job::StripeEntry& entry);
  void FinishPass(const PassReport& report);
  bool IsPassFinished() const { return statistics_.has_value(); }
  const Buffer& GetStatistics() const { return statistics_.value(); }

  void ReceiveStatistics(uint32_t segment, uint32_t pass, Buffer statistics);
  // Sends the ledger of the finished pass, and `statistics` up the relay tree, once the children's
  // have arrived. It does so again after ResendReport, or if the parent has another reporter.
  void SendResult(const Placement& placement, const PassLag& lag, const Buffer& statistics);
  // Reports the digests after each FinishPass and each ResendReport, unless SendResult has.
  void SendDigests(const Placement& placement, const PassLag& lag);
  void ResendReport() {
    are_digests_sent_ = false;
    result_receiver_.reset();
  }

  // The first returns the attachment that the second takes. The second throws kCorruption.
  Buffer EncodeSnapshot(proto::job::Snapshot& snapshot) const;
  void InstallSnapshot(const proto::job::Snapshot& snapshot, Buffer statistics);

 private:
  uint32_t GetLastFinishedPass() const { return statistics_ ? pass_ : pass_ - 1; }
  proto::job::Report CreateReport(const Placement& placement, const PassLag& lag);

  const ReplicaContext& context_;
  const SegmentData& data_;
  StatisticsReducer reducer_;
  std::vector<proto::job::StripeEntry> ledger_;
  std::optional<Buffer> statistics_;
  uint32_t pass_ = 0;
  std::vector<uint64_t> digests_;  // As in PassReport.
  bool are_digests_sent_ = false;
  // The reporter of the parent segment that has the result; for a root, this worker.
  std::optional<uint32_t> result_receiver_;
};

}  // namespace dsgd
