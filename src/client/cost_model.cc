#include "client/cost_model.h"

#include <algorithm>
#include <cmath>

#include "model/pass.h"

namespace dsgd {
namespace {

// Initial values, not yet fitted to runs on separate machines. Rates are per thread.
constexpr double kIngestedRatingsPerSecond = 3e6;
constexpr double kShuffledBytesPerRating = 20;
constexpr double kUpdateSeconds = 40e-9;     // One rating at rank 128.
constexpr double kPlaysRowSeconds = 1.4e-6;  // One row's Gramian term and change of basis.
constexpr double kDiskBytesPerSecond = 500e6;
constexpr double kPhaseSeconds = 0.05;  // Coordination of ingest, of an epoch or of the commit.
constexpr double kVersionCopyCount = 3;
// The item of popularity rank r has ratings in proportion to 1 / (r + kZipfOffset).
constexpr double kZipfOffset = 10;

// Returns the number of item rows that one worker receives per epoch. Users are spread uniformly,
// and a worker needs a row if any of its replicas has a rating for it.
double EstimateReceivedRows(const JobSize& size) {
  if (size.worker_count == 1) return 0;
  const double miss_probability =
      1 - static_cast<double>(size.replicas_per_worker) / size.worker_count;
  const double end = size.item_count;
  const double total_weight = std::log((end + kZipfOffset) / kZipfOffset);
  double row_count = 0;
  for (double first = 0; first < end;) {
    const double last = std::min(end, std::max(first + 1, first * 1.05));
    const double weight = std::log((last + kZipfOffset) / (first + kZipfOffset));
    const double ratings_per_item = size.rating_count * weight / total_weight / (last - first);
    row_count += (last - first) * (1 - std::pow(miss_probability, ratings_per_item));
    first = last;
  }
  return row_count;
}

}  // namespace

CostEstimate EstimateCost(const JobShape& job) {
  const JobSize& size = job.size;
  const double row_bytes = GetRowBytes({.rank = size.rank});
  const double rank_factor = size.rank / 128.0;
  // The ring runs at the pace of its largest segment.
  const double share =
      std::ceil(static_cast<double>(size.grid_size) / size.worker_count) / size.grid_size;
  const double rating_count = size.rating_count * share;
  const double row_count = (size.user_count + size.item_count) * share;
  const double replica_count = size.replicas_per_worker;

  double update_seconds = rating_count * kUpdateSeconds * rank_factor;
  if (job.objective == Objective::kPlays) {
    update_seconds += row_count * kPlaysRowSeconds * rank_factor * rank_factor;
  }
  const double received_bytes = EstimateReceivedRows(size) * row_bytes;
  // Transfer overlaps training.
  const double epoch_seconds = std::max(update_seconds * replica_count / job.threads_per_worker,
                                        received_bytes / job.link_bytes_per_second);
  const double shuffled_bytes = size.worker_count > 1 ? rating_count * kShuffledBytesPerRating : 0;
  const double stored_bytes = row_count * row_bytes * kVersionCopyCount;
  return {.training_bytes_sent = received_bytes * size.worker_count * job.epochs,
          .ingest_seconds = kPhaseSeconds +
                            rating_count / kIngestedRatingsPerSecond / job.threads_per_worker +
                            shuffled_bytes / job.link_bytes_per_second,
          .train_seconds = (kPhaseSeconds + epoch_seconds) * job.epochs,
          .commit_seconds = kPhaseSeconds + stored_bytes / std::min(kDiskBytesPerSecond,
                                                                    job.link_bytes_per_second)};
}

}  // namespace dsgd
