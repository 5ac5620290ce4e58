#include "ingest/memory_estimate.h"

#include <cmath>

#include "base/huge_pages.h"
#include "engine/buffer_limits.h"
#include "ingest/memory_guard.h"
#include "model/core/core_sample.h"
#include "model/dataset.h"
#include "model/epochs/users/play_queue.h"
#include "model/pass.h"
#include "model/rows/row_rounding.h"
#include "model/sampled_users.h"

namespace dsgd {
namespace {

// Fitted to the peaks that bench/ingest_benchmark.cc reports (journal/design/ingest-design.md).
constexpr double kLogEntryBytes = 8;
constexpr double kLogSlackBytes = 4;
constexpr double kSortedRowBytes = 12;
// A reader's pages and records; the bundles that are being sent and received.
constexpr uint64_t kIngestBytesPerThread = 16 << 20;
constexpr uint64_t kIngestNetworkBytes = 64 << 20;
constexpr uint64_t kMaxBufferBytesPerRating = 24;
constexpr uint64_t kIngestBytesPerUser = 64;
constexpr uint64_t kIngestBytesPerItem = 76;
constexpr double kMovedUserShare = 0.05;
// The id and the rating count of a row.
constexpr uint64_t kRowMetadataBytes = 16;
// Continuous values take about this many; small ones take at least 1 less.
constexpr uint64_t kPackedBytesPerRating = 4;
constexpr uint64_t kBufferBytes = 64 << 20;
constexpr double kEncodedStripeCount = 16;  // At once, by one replica.
constexpr uint64_t kRouteBytesPerStop = 2;

uint64_t GetStripeCount(const JobSize& size) {
  return std::max(size.max_stripe_count,
                  (size.grid_size + size.worker_count - 1) / size.worker_count);
}

// Returns the largest segment's share of `count`.
uint64_t GetShare(const JobSize& size, uint64_t count) {
  return (count * GetStripeCount(size) + size.grid_size - 1) / size.grid_size;
}

uint64_t GetSegmentRowBytes(const JobSize& size) {
  return GetShare(size, size.user_count + size.item_count) * GetRowBytes({.rank = size.rank});
}

// Returns the bytes of one replica's visiting columns and parcels, if `stop_count` rows visit it.
// Outside the ring, packed columns and waves take that memory.
uint64_t EstimateTransitBytes(const JobSize& size, uint64_t stop_count) {
  const Grid grid{size.grid_size, std::min(size.grid_size, size.worker_count)};
  const uint64_t row_bytes = GetRowBytes({.rank = size.rank});
  // A user epoch packs a row into about an eighth of its bytes.
  if (grid.segment_count == 1) return size.has_user_epochs ? size.item_count * row_bytes / 6 : 0;
  const uint64_t column_bytes = stop_count * row_bytes / grid.size;
  const uint64_t lead =
      std::min(grid.size, GetSubEpochWindow(grid, column_bytes) + kMinAcknowledgementStride);
  // Every item row is in some segment's column or parcel, and a parcel has a sender and a receiver.
  // Compact rows take less than half of their size in a parcel. In a small job, buffers offset
  // that.
  const uint64_t item_bytes = GetShare(size, size.item_count) * row_bytes;
  const bool is_compact = GetItemPrecision({.item_precision = size.item_precision}, size.user_count,
                                           size.item_count) == ItemPrecision::kCompact;
  const uint64_t parcel_bytes = item_bytes + 2 * lead * column_bytes;
  return item_bytes +
         (is_compact ? std::min(parcel_bytes, parcel_bytes / 2 + kBufferBytes) : parcel_bytes);
}

uint64_t GetMaxSampledUserCount(const JobSize& size) {
  return std::min<uint64_t>(size.user_count,
                            GetMaxSampleSize(size.ranks_users, size.user_count, size.rating_count));
}

uint64_t CountSampledUsers(const JobSize& size) {
  if ((size.previous_rank == 0 && !size.ranks_users) || size.user_count == 0) return 0;
  uint64_t user_count = GetMaxSampledUserCount(size);
  if (size.ranks_users) {
    user_count =
        std::min(size.user_count,
                 user_count + size.group_count * GetGroupSampleSize(user_count, size.group_count));
  }
  return user_count;
}

uint64_t GetPreviousRowBytes(const JobSize& size) {
  return size.previous_rank == 0 ? 0
                                 : GetRowBytes({.rank = size.previous_rank}) + kRowMetadataBytes;
}

// Returns the bytes that a worker needs only while it ranks the user sample. Only owners rank.
uint64_t EstimateRankingBytes(const JobSize& size) {
  // Of model/validation/column_ranker.cc.
  constexpr uint64_t kRankingCounterBytesPerUser = 256;
  constexpr uint64_t kScanBytesPerUser = 136;
  constexpr uint64_t kScanBytesPerItem = 36;
  constexpr uint32_t kMaxOwnedSegmentCount = 3;  // After the failure of two neighbours.
  // A user's row is decoded, unpacked and quantized, and each candidate pair has a counter.
  const auto estimate_user_bytes = [](uint64_t row_bytes) {
    return row_bytes == 0 ? 0 : row_bytes * 11 / 4 + kRankingCounterBytesPerUser;
  };
  const uint64_t user_count = CountSampledUsers(size);
  if (user_count == 0) return 0;
  const uint64_t owner_bytes = user_count * (estimate_user_bytes(GetRowBytes({.rank = size.rank})) +
                                             estimate_user_bytes(GetPreviousRowBytes(size)));
  const uint64_t owner_count = std::min(size.replicas_per_worker, kMaxOwnedSegmentCount);
  const uint64_t scan_bytes =
      user_count * kScanBytesPerUser + size.item_count / size.grid_size * kScanBytesPerItem;
  return owner_count * owner_bytes +
         std::min(size.thread_count, owner_count * GetStripeCount(size)) * scan_bytes;
}

// Returns the bytes of the user sample and of the previous model's rows in one replica.
uint64_t EstimateSampleBytes(const JobSize& size) {
  const uint64_t user_count = CountSampledUsers(size);
  if (user_count == 0) return 0;
  uint64_t pair_count = size.rating_count / size.user_count * user_count;
  if (size.ranks_users) {
    // The users with validation pairs may be the most active ones.
    pair_count = std::max(pair_count, std::min(size.rating_count, kMaxSampledPairCount));
  }
  if (size.previous_rank > 0) pair_count += std::min(size.rating_count, kMaxSampledPairCount);
  // A ranking pass carries the users' rows.
  return user_count * (GetRowBytes({.rank = size.rank}) + GetPreviousRowBytes(size)) +
         GetShare(size, pair_count) * sizeof(SampledPair) +
         GetShare(size, user_count + size.item_count) * GetPreviousRowBytes(size);
}

uint64_t ScaleCount(uint64_t count, double factor) {
  return static_cast<uint64_t>(static_cast<double>(count) * factor);
}

// Of one copy of a segment's ids.
uint64_t EstimateIdTextBytes(const JobSize& size) {
  return ScaleCount(GetShare(size, size.user_count), size.rows.user_text_bytes) +
         ScaleCount(GetShare(size, size.item_count), size.rows.item_text_bytes);
}

// Returns the pairs of one segment's refit tables. With weights, a held-out pair changes all pairs
// of its user.
uint64_t EstimateChangedPairCount(const JobSize& size) {
  if (size.refit_pair_count == 0) return 0;
  const uint64_t pairs_per_user =
      size.has_rating_weights && size.user_count > 0 ? size.rating_count / size.user_count + 1 : 1;
  return GetShare(size, std::min(size.rating_count, size.refit_pair_count * pairs_per_user));
}

// Returns the bytes of one replica's refit tables and of its second rating counts.
uint64_t EstimateRefitBytes(const JobSize& size) {
  if (size.refit_pair_count == 0) return 0;
  return EstimateChangedPairCount(size) * kPackedBytesPerRating +
         (GetStripeCount(size) * size.grid_size +
          GetShare(size, size.user_count + size.item_count)) *
             sizeof(uint64_t);
}

// A thread holds further copies of the users of the stripe that it groups.
uint64_t EstimateUnratedUserBytes(const JobSize& size) {
  constexpr double kBytesPerUser = 96;
  constexpr double kGroupingBytesPerUser = 96;
  const double grouped_share = std::min(
      1.0, static_cast<double>(size.thread_count) / static_cast<double>(GetStripeCount(size)));
  return ScaleCount(GetShare(size, size.unrated_user_count),
                    kBytesPerUser + kIdCopyCount * size.rows.user_text_bytes +
                        grouped_share * (kGroupingBytesPerUser + 2 * size.rows.user_text_bytes));
}

// Leaves training_bytes 0.
MemoryEstimate EstimateIngestMemory(const JobSize& size) {
  const RowShape& rows = size.rows;
  const uint64_t rating_count = GetShare(size, size.rating_count);
  // A weighted rating is logged as a value and a weight.
  const double term_count = size.has_rating_weights ? 2 : 1;
  const uint64_t stripe_count = GetStripeCount(size);
  // Each thread sorts a copy of one stripe's terms, and later of its ratings and of one block.
  const double sort_bytes = kSortedRowBytes * std::max(term_count, 1 + 1.0 / size.grid_size) *
                            static_cast<double>(std::min(size.thread_count, stripe_count)) /
                            static_cast<double>(stripe_count);
  // A log ends in a partly used huge page. A small job fills neither those nor the buffers.
  const uint64_t buffer_bytes =
      std::min(rating_count * kMaxBufferBytesPerRating,
               stripe_count * kHugePageBytes + size.thread_count * kIngestBytesPerThread +
                   (size.worker_count > 1 ? kIngestNetworkBytes : 0));
  // Such rows have times, and each starts a run if they are in time order.
  const double rows_per_run = size.has_rating_weights ? 1 : rows.rows_per_run;
  const double log_bytes =
      kLogEntryBytes * term_count *
      std::min(rows.rows_per_pair * (1 + 1 / rows_per_run), double{kLogGrowthFactor});
  // With one worker, its lists also carry the ids.
  const uint64_t item_bytes =
      kIngestBytesPerItem + ScaleCount(size.worker_count > 1 ? 1 : 2, rows.item_text_bytes);
  // Each rating of a user that moves to another worker carries its item's id. Another grid than
  // the predicted one shifts each end of a segment by up to a stripe.
  const double moved_share = std::min(
      1.0, kMovedUserShare + (size.moves_all_users ? 1.0 / static_cast<double>(stripe_count) : 0));
  const double moved_bytes = moved_share * (1 - 1.0 / size.worker_count) * rows.item_text_bytes;
  // RatingGroup::refit and RatingGroup::added.
  const uint64_t refit_bytes = ScaleCount(
      EstimateChangedPairCount(size) + GetShare(size, size.refit_pair_count), kLogEntryBytes);
  // With a refit, a RatingGroup has four lists. Each large one ends in a partly used huge page.
  const uint64_t padding_bytes = 4 * std::min<uint64_t>(refit_bytes, stripe_count * kHugePageBytes);
  const uint64_t spillable_bytes =
      padding_bytes + ScaleCount(rating_count, log_bytes + std::max(sort_bytes, kLogSlackBytes)) +
      refit_bytes;
  return {.ingest_bytes = spillable_bytes + buffer_bytes + ScaleCount(rating_count, moved_bytes) +
                          GetShare(size, size.user_count) * kIngestBytesPerUser +
                          kIdCopyCount * EstimateIdTextBytes(size) +
                          EstimateUnratedUserBytes(size) +
                          std::min(rating_count, size.item_count) * item_bytes,
          .spillable_bytes = spillable_bytes};
}

// About half of the sample's ratings are of head items, and training holds those twice.
uint64_t EstimateCoreBytes(const JobSize& size) {
  if (!size.has_core) return 0;
  const double share = EstimateCoreShare(size.rating_count, size.user_count);
  const uint64_t row_count =
      ScaleCount(size.user_count, share) + std::min<uint64_t>(size.item_count, kHeadItemCount);
  return ScaleCount(size.rating_count, share) * kPackedBytesPerRating +
         row_count * (GetRowBytes({.rank = size.rank}) + kRowMetadataBytes);
}

// Returns the bytes of Gramians, transforms and their encoded copies, except those for which
// kProcessBaseBytes has room (journal/bugs/memory/high-rank-exceeds-limit.md).
uint64_t EstimateMatrixBytes(const JobSize& size, uint64_t task_count) {
  constexpr uint64_t kMatricesPerWorker = 4;
  constexpr uint64_t kMatricesPerReplica = 8;
  const uint64_t finishing_count = std::min(
      task_count,
      GetMaxFinishingStripeCount(size.rank, GetShare(size, size.user_count + size.item_count)));
  // Any other task may hold a transform in fixed point, which is half a matrix.
  const uint64_t matrix_count =
      kMatricesPerWorker + kMatricesPerReplica * size.replicas_per_worker +
      kMatricesPerFinishingStripe * finishing_count + (task_count - finishing_count + 1) / 2;
  const uint64_t byte_count = matrix_count * size.rank * size.rank * sizeof(float);
  return byte_count - std::min(byte_count, kProcessBaseBytes / 2);
}

// Returns the bytes that a worker's replicas share.
uint64_t EstimateSharedBytes(const JobSize& size) {
  const uint64_t task_count =
      std::min(size.thread_count, GetStripeCount(size) * size.replicas_per_worker);
  const uint64_t queue_count = size.has_user_epochs ? task_count : 0;
  const uint64_t queue_bytes =
      queue_count *
      EstimatePlayQueueBytes(size.rating_count / size.grid_size, size.user_count / size.grid_size);
  // No pass both trains and ranks, but a pool keeps some buffers of the rows that have travelled.
  const uint64_t ranking_bytes = EstimateRankingBytes(size);
  const uint64_t idle_bytes =
      EstimateTransitBytes(size, std::min(GetShare(size, size.rating_count), size.item_count)) / 2 *
      size.replicas_per_worker;
  return EstimateCoreBytes(size) + EstimateMatrixBytes(size, task_count) +
         std::max(queue_bytes, ranking_bytes - std::min(ranking_bytes, idle_bytes));
}

uint64_t EstimateReplicaBytes(const JobSize& size) {
  const uint64_t rating_count = GetShare(size, size.rating_count);
  const uint64_t stop_count = std::min(rating_count, size.item_count);
  const uint64_t stripe_count = GetStripeCount(size);
  const uint64_t row_bytes = GetSegmentRowBytes(size) +
                             GetShare(size, size.user_count + size.item_count) * kRowMetadataBytes;
  const uint64_t checkpoint_bytes = row_bytes * GetCheckpointBatchSize(stripe_count) / stripe_count;
  const uint64_t item_row_bytes =
      GetShare(size, size.item_count) * GetRowBytes({.rank = size.rank});
  // The initial users of a warm start are released before the best rows are first copied.
  const bool has_second_rows = (size.is_warm_start && size.has_initial_users) || size.stops_early;
  const uint64_t rating_bytes = ScaleCount(
      rating_count, kPackedBytesPerRating -
                        (size.has_coarse_values ? 1 : std::min(size.rows.small_value_share, 1.0)));
  // The final shards copy the ids, and those of the stripes that are being encoded twice. By then
  // the ratings are released, unless the version keeps them or the job is still being compared.
  // No rows travel in a comparison.
  const uint64_t id_bytes = EstimateIdTextBytes(size);
  const uint64_t id_copy_bytes = ScaleCount(
      id_bytes, 1 + std::min(1.0, kEncodedStripeCount / static_cast<double>(stripe_count)));
  const uint64_t transit_bytes = EstimateTransitBytes(size, stop_count);
  uint64_t released_bytes = size.previous_rank > 0 ? transit_bytes : rating_bytes;
  if (size.keeps_known_items) released_bytes = 0;
  return rating_bytes + id_copy_bytes - std::min(id_copy_bytes, released_bytes) +
         stripe_count * size.grid_size * sizeof(uint64_t) + row_bytes * (has_second_rows ? 2 : 1) +
         checkpoint_bytes +
         (size.is_warm_start && !size.compares_with_warm_start ? item_row_bytes : 0) +
         stop_count * kRouteBytesPerStop * (size.has_evaluation_routes ? 2 : 1) +
         (size.keeps_known_items ? stop_count * sizeof(uint64_t) : 0) + transit_bytes +
         EstimateSampleBytes(size) +
         GetShare(size, EstimateTrainedPairBytes(
                            size.rating_count, static_cast<uint64_t>(size.rows.item_text_bytes))) +
         EstimateRefitBytes(size) + id_bytes;
}

}  // namespace

// A stripe receives all rows of a stored version that hash to it, and then keeps those of its ids.
uint64_t EstimateVersionShuffleBytes(const JobSize& size, double sampled_share) {
  const FetchedVersions& versions = size.fetched_versions;
  if (versions.task_bytes == 0) return 0;
  const uint64_t compared_user_count = size.previous_rank == 0 ? 0 : GetMaxSampledUserCount(size);
  const uint64_t sampled_bytes = compared_user_count * GetRowBytes({.rank = size.previous_rank});
  const uint64_t outgoing_bytes =
      ScaleCount(std::min(sampled_bytes, ScaleCount(versions.task_bytes, sampled_share)),
                 1 - 1.0 / size.worker_count);
  const uint64_t buffer_bytes =
      std::min((versions.sent_bytes + sampled_bytes) / size.worker_count / 4,
               size.worker_count > 1 ? kIngestNetworkBytes : kIngestBytesPerThread);
  return buffer_bytes + GetShare(size, size.rating_count) * kPackedBytesPerRating +
         GetShare(size, size.user_count + size.item_count) * kRowMetadataBytes +
         kIdCopyCount * EstimateIdTextBytes(size) +
         GetShare(size, versions.sent_bytes + sampled_bytes) +
         std::max(versions.task_bytes + outgoing_bytes, GetSegmentRowBytes(size));
}

MemoryEstimate EstimateWorkerMemory(const JobSize& size) {
  // It is higher if only some users have validation pairs.
  const double sampled_share =
      size.user_count == 0
          ? 0
          : std::min(1.0, GetMaxSampleSize(size.ranks_users, size.user_count, size.rating_count) /
                              static_cast<double>(size.user_count));
  MemoryEstimate estimate = EstimateIngestMemory(size);
  const uint64_t shuffle_bytes = EstimateVersionShuffleBytes(size, sampled_share);
  estimate.ingest_bytes = std::max(estimate.ingest_bytes, shuffle_bytes);
  estimate.spillable_bytes =
      std::min(estimate.spillable_bytes, estimate.ingest_bytes - shuffle_bytes);
  estimate.ingest_bytes += size.input_metadata_bytes;
  estimate.training_bytes =
      EstimateReplicaBytes(size) * size.replicas_per_worker + EstimateSharedBytes(size);
  return estimate;
}

uint64_t EstimateVersionBytes(const JobSize& size) {
  const uint64_t rating_count = size.keeps_known_items ? GetShare(size, size.rating_count) : 0;
  return size.replicas_per_worker *
         (GetSegmentRowBytes(size) + EstimateIdTextBytes(size) +
          GetShare(size, size.user_count + size.item_count) * sizeof(uint64_t) +
          rating_count * kPackedBytesPerRating +
          std::min(rating_count, size.item_count) * sizeof(uint64_t));
}

uint64_t CountFittingReplicas(const JobSize& size, uint64_t limit_bytes) {
  const uint64_t replica_bytes = EstimateReplicaBytes(size);
  JobSize fitted = size;
  uint32_t& count = fitted.replicas_per_worker;
  count = std::min<uint64_t>(limit_bytes / replica_bytes, kMaxGridSize);
  while (count > 0 && EstimateSharedBytes(fitted) > limit_bytes - count * replica_bytes) --count;
  return count;
}

// Such an epoch has no parcels and no checkpoint. A packed home column has under a quarter of its
// bytes.
uint64_t EstimateWaveMemory(const JobSize& size) {
  const uint64_t stop_count = std::min(GetShare(size, size.rating_count), size.item_count);
  const uint64_t byte_count =
      EstimateTransitBytes(size, stop_count) + GetSegmentRowBytes(size) *
                                                   GetCheckpointBatchSize(GetStripeCount(size)) /
                                                   GetStripeCount(size);
  const uint64_t packed_bytes =
      GetShare(size, size.item_count) * GetRowBytes({.rank = size.rank}) / 4;
  return byte_count - std::min(byte_count, packed_bytes);
}

SpareMemory EstimateSpareMemory(const JobSize& size, uint64_t limit_bytes) {
  const uint64_t row_bytes = GetSegmentRowBytes(size);
  const uint64_t required_bytes = EstimateReplicaBytes(size) + row_bytes;
  const uint64_t available_bytes =
      (limit_bytes - std::min(limit_bytes, EstimateRankingBytes(size))) / size.replicas_per_worker;
  if (available_bytes < required_bytes) return {};
  return {.can_copy_rows = true,
          .parcel_bytes = std::min(row_bytes, available_bytes - required_bytes)};
}

}  // namespace dsgd
