// One worker's use of its stored segments in one attempt: it lists or loads them in place of
// ingest, and stores those of its replicas.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/release_handle.h"
#include "ingest/job_size.h"
#include "protocol/job.pb.h"
#include "worker/replica/segment_cache.h"
#include "worker/worker.h"

namespace dsgd {

class SegmentRestorer final : public SegmentCache {
 public:
  // `local_node` is this process's index in definition.ingest_nodes, if it has one. The references
  // outlive this object. `on_status_changed` is called from the loop.
  SegmentRestorer(const WorkerContext& context, Executor& executor,
                  const proto::job::RunDefinition& definition, std::optional<uint32_t> local_node,
                  std::function<void()> on_status_changed);

  // Throws kResourceExhausted if the dataset to load does not fit beside a transfer.
  void CheckMemoryBesideTransfer() const;

  bool ShouldIngest() const { return status_.state() == proto::job::RestoreStatus::INGESTING; }
  // Returns the job's input. The status reports the state in which node 0 first lists it.
  std::shared_ptr<const InputSource> OpenInput();
  const proto::job::RestoreStatus& GetStatus() const { return status_; }
  bool IsLoading() const { return load_task_count_ > pending_fetch_count_; }
  bool IsFetching() const { return pending_fetch_count_ > 0; }

  // Returns the loaded segments, with their initial shards, and stops reporting.
  std::vector<std::shared_ptr<SegmentData>> TakeSegments();

  // The methods of SegmentCache do nothing before this call.
  void SetDataset(const proto::job::Dataset& dataset);
  void StoreSegment(const SegmentData& data, bool is_owner) override;
  bool TryLoadSegment(uint32_t segment,
                      std::function<void(std::shared_ptr<SegmentData>)> on_loaded) override;
  bool IsDurable(uint32_t segment) const override;
  bool IsWriting(uint32_t segment) const override;

 private:
  std::vector<proto::job::StoredDataset> ListUsableDatasets() const;
  JobSize DescribeJobSize(const proto::job::Dataset& dataset) const;
  uint64_t EstimateTrainingBytes(const proto::job::Dataset& dataset) const;
  void ListSegments();
  void ListInput();
  void LoadOwnSegments();
  void AcceptSegment(std::shared_ptr<SegmentData> data);
  void FinishLoadTask();

  const WorkerContext& context_;
  Executor& executor_;
  const proto::job::RunDefinition& definition_;
  const proto::job::RestoreOrder& order_;
  const std::optional<uint32_t> local_node_;
  const std::function<void()> on_status_changed_;
  proto::job::RestoreStatus status_;
  std::optional<proto::job::Dataset> dataset_;
  std::vector<std::shared_ptr<SegmentData>> segments_;
  std::vector<ReleaseHandle> shard_fetches_;
  size_t load_task_count_ = 0;
  size_t pending_fetch_count_ = 0;  // They are among the load tasks.
  CallbackScope scope_;
};

}  // namespace dsgd
