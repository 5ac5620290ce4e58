#include "ingest/fetched_versions.h"

#include <algorithm>

#include "model/sampled_users.h"
#include "model/schedule/warm_start.h"
#include "model/stored_size.h"

namespace dsgd {

FetchedVersions EstimateFetchedVersions(const TrainingOptions& options,
                                        const std::optional<ModelMetadata>& warm_start,
                                        const std::optional<ModelMetadata>& baseline,
                                        uint32_t worker_count) {
  FetchedVersions versions;
  uint64_t shard_bytes = 0;
  uint64_t outgoing_bytes = 0;
  const auto add_version = [&](const ModelMetadata& metadata, bool sends_users) {
    const StoredSize size(metadata);
    const uint64_t sent_bytes = size.item_bytes + (sends_users ? size.user_bytes : 0);
    const uint64_t shard_sent_bytes = sent_bytes / std::max(metadata.dataset.grid_size, 1U);
    versions.sent_bytes += sent_bytes;
    shard_bytes = std::max(shard_bytes, size.GetDecodedShardBytes());
    outgoing_bytes += shard_sent_bytes - shard_sent_bytes / std::max(worker_count, 1U);
  };
  if (warm_start) add_version(*warm_start, MayContinueTraining(options));
  if (baseline) {
    if (!warm_start || warm_start->digest != baseline->digest)
      add_version(*baseline, /*sends_users=*/false);
    const DatasetSummary& dataset = baseline->dataset;
    const uint64_t pair_bytes = EstimateTrainedPairBytes(
        dataset.rating_count, dataset.item_text_bytes / std::max<uint64_t>(dataset.item_count, 1));
    versions.sent_bytes += 2 * pair_bytes;  // A sent pair also has its user's slot.
    shard_bytes = std::max(shard_bytes, pair_bytes / std::max(worker_count, 1U));
  }
  versions.task_bytes = shard_bytes + outgoing_bytes;
  return versions;
}

}  // namespace dsgd
