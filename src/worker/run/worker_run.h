// One worker's part in one attempt of a job: first ingest, then the replicas that it is given.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/huge_pages.h"
#include "base/release_handle.h"
#include "worker/metered_executor.h"
#include "worker/metered_network.h"
#include "worker/replica/replica_host.h"
#include "worker/run/ingest_host.h"
#include "worker/run/segment_restorer.h"
#include "worker/worker.h"

namespace dsgd {

class WorkerRun {
 public:
  // Takes part in ingest if the definition lists this process. `context` outlives the run.
  WorkerRun(const WorkerContext& context, MeteredExecutor& executor, MeteredNetwork& network,
            proto::job::RunId id, proto::job::RunDefinition definition);
  ~WorkerRun();

  // Both throw kCorruption if the message is malformed.
  void ReceiveCommand(const proto::job::Command& command, const Buffer& body);
  void ReceiveFromPeer(PeerBatch batch);

  // Sends everything again that a new session's coordinator may lack.
  void ResendReports();

  void SetReadState(bool is_reading, bool is_stalled) {
    is_reading_ = is_reading;
    has_stalled_read_ = is_stalled;
  }

  // Tells the coordinator that this worker cannot continue. Only the first error counts.
  void Fail(const Error& error);
  // The same for an error of ingest. If its cause may be local, it is void once the slot has moved.
  void FailIngest(const Error& error);

 private:
  std::optional<uint32_t> FindLocalNode() const;
  void CreateIngestHost();
  void SetPlacement(Placement placement);
  void CreateHost(uint32_t local_node, const std::vector<std::shared_ptr<SegmentData>>& segments);
  void AddPass(const Buffer& encoded_spec, bool is_checkpoint);
  void SetLag(const PassLag& lag);
  const PassOrder* GetPass() const { return passes_.GetNewestPass(); }
  void SendPass(const std::string& digest);
  void RunTick();
  void SendStatus(Urgency urgency = Urgency::kAwaited);
  // Returns the newest process at `address`.
  std::optional<uint32_t> FindNode(const Address& address) const;
  void AddLinkUsage(proto::job::WorkerStatus& status);
  proto::job::WorkerStatus::Activity MeasureActivity(const proto::job::WorkerStatus& status);
  void AddStalledNodes(proto::job::WorkerStatus& status) const;
  uint64_t GetTrainingByteCount() const;
  void SendReport(proto::job::Report report, std::vector<Buffer> attachments = {},
                  Urgency urgency = Urgency::kAwaited);

  const WorkerContext& context_;
  MeteredExecutor& executor_;
  MeteredNetwork& network_;
  const proto::job::RunId id_;
  const proto::job::RunDefinition definition_;
  const TrainingOptions options_;
  std::shared_ptr<const Placement> placement_;

  // Until the first pass has allocated the rows, in the pages that ingest has released.
  ReleaseHandle page_cache_ = EnableHugePageCache();
  std::optional<SegmentRestorer> restorer_;  // Always set.
  std::optional<IngestHost> ingest_;
  bool is_reading_ = false;
  bool has_stalled_read_ = false;
  // As of the previous status.
  uint64_t finished_task_count_ = 0;
  double cpu_seconds_ = 0;
  ReleaseHandle pass_fetch_;
  PassQueue passes_;

  // The host exists once a placement lists this process; until then its input waits here.
  std::unique_ptr<ReplicaHost> host_;
  std::vector<PeerBatch> early_batches_;

  // The counters' values when the first pass arrived.
  struct TrainingStart {
    TimePoint time;
    Duration task_time;
    uint64_t byte_count;
  };
  std::optional<TrainingStart> training_start_;
  std::optional<Error> failure_;
  std::optional<proto::job::Report> slot_failure_;
  CallbackScope scope_;
};

}  // namespace dsgd
