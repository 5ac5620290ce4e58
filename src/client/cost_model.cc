#include "client/cost_model.h"

#include <algorithm>
#include <cmath>

#include "blob/blob_placement.h"
#include "engine/grid.h"
#include "model/core/core_sample.h"
#include "model/objectives/objective.h"
#include "model/pass.h"
#include "model/rows/row.h"

namespace dsgd {
namespace {

// Fitted to runs on separate machines (journal/measurements/cost-model.md). Times are of one
// thread.
constexpr double kInputRowSeconds = 50e-9;       // Reading, encoding and merging it.
constexpr double kIngestedPairSeconds = 200e-9;  // Sorting it into a stripe.
constexpr double kShuffledBytesPerRow = 2.5;     // Per hop, without the text of its ids.
constexpr double kShuffledTextShare = 0.25;      // A batch has each distinct id once.
constexpr double kSegmentBytesPerRating = 4;     // Each standby fetches them.
constexpr double kUpdateSeconds = 65e-9;         // One rating at rank 128.
constexpr double kRowSeconds = 0.5e-6;           // One row's Gramian term and change of basis.
constexpr double kDiskBytesPerSecond = 0.5e9;
constexpr double kReceivedByteSeconds = 35e-9;  // Receiving, decoding, encoding and sending it.
// The epochs of plays, at rank 128 (journal/design/waves.md).
constexpr double kUserPlaySeconds = 20e-9;
constexpr double kItemPlaySeconds = 35e-9;
constexpr double kSolvedRowSeconds = 2e-6;
constexpr double kPulledRowBytes = 35;
constexpr double kVisitingRowBytes = 90;
constexpr double kColumnByteSeconds = 8e-9;  // Sending and receiving it.
constexpr double kPhaseSeconds = 0.05;  // Coordination of ingest, of an epoch or of the commit.
// The item of popularity rank r has ratings in proportion to 1 / (r + kZipfOffset).
constexpr double kZipfOffset = 3;

// Returns the number of item rows that one worker receives per epoch. Users are spread uniformly,
// and a worker needs a row if any of its replicas has a rating for it or relays it.
double EstimateReceivedRows(const JobSize& size) {
  if (size.worker_count == 1) return 0;
  const double miss_probability =
      1 - static_cast<double>(size.replicas_per_worker) / size.worker_count;
  const double end = static_cast<double>(size.item_count);
  const double total_weight = std::log((end + kZipfOffset) / kZipfOffset);
  double row_count = 0;
  for (double first = 0; first < end;) {
    const double last = std::min(end, std::max(first + 1, first * 1.05));
    const double weight = std::log((last + kZipfOffset) / (first + kZipfOffset));
    const double ratings_per_item =
        static_cast<double>(size.rating_count) * weight / total_weight / (last - first);
    const double relay_probability =
        std::pow(1 - 1.0 / size.worker_count, ratings_per_item * kMaxHopCount);
    const double need_probability = 1 - std::pow(miss_probability, ratings_per_item);
    row_count += (last - first) * std::min(1.0, need_probability / (1 - relay_probability));
    first = last;
  }
  return row_count;
}

// The mean size of an item row in a parcel. Compact rows depend on the data; these are the bits per
// factor and the bytes of tag and state for 2B generated ratings.
double EstimateSentRowBytes(const JobShape& job) {
  const RowLayout layout(job.size.rank);
  if (job.item_precision == ItemPrecision::kFull) return static_cast<double>(layout.row_bytes);
  const ObjectiveTraits& traits = GetTraits(job.objective);
  // After a core start, gradient steps round the items more coarsely.
  constexpr double kCoreSavedBits = 1;
  const bool is_coarse = job.size.has_core && !job.size.is_warm_start;
  const double factor_bits = traits.packed_bits_per_factor - (is_coarse ? kCoreSavedBits : 0);
  return layout.padded_rank * factor_bits / 8 + traits.packed_state_bytes;
}

// The mean epoch of one worker.
struct EpochCost {
  double received_bytes = 0;
  double seconds = 0;
};

// Transfer overlaps training.
EpochCost EstimateRingEpoch(const JobShape& job, double update_seconds) {
  const double received_bytes = EstimateReceivedRows(job.size) * EstimateSentRowBytes(job);
  const double cpu_seconds =
      update_seconds * job.size.replicas_per_worker + received_bytes * kReceivedByteSeconds;
  return {received_bytes, std::max(cpu_seconds / job.threads_per_worker,
                                   received_bytes / job.link_bytes_per_second)};
}

// Every replica solves its users, from the rows that its worker does not hold. With visits, one
// replica trains each block of an item epoch: a column stops once per run of replicas, and then at
// its homes. On the slowest worker, which ends the epoch, transfer and training hardly overlap.
EpochCost EstimateSolvingEpoch(const JobShape& job, double rating_count, double row_seconds) {
  const JobSize& size = job.size;
  const double rank_factor = size.rank / 128.0;
  const double replica_count = size.replicas_per_worker;
  const double home_share = replica_count / size.worker_count;
  const double user_bytes =
      EstimateReceivedRows(size) * (1 - home_share) * kPulledRowBytes * rank_factor;
  const double item_bytes = size.worker_count == 1 ? 0
                                                   : static_cast<double>(size.item_count) *
                                                         (1 / replica_count + home_share) *
                                                         kVisitingRowBytes * rank_factor;
  const auto estimate = [&](double byte_count, double play_seconds) {
    const double cpu_seconds = rating_count * play_seconds * rank_factor +
                               row_seconds * replica_count + byte_count * kColumnByteSeconds;
    return EpochCost{byte_count,
                     cpu_seconds / job.threads_per_worker + byte_count / job.link_bytes_per_second};
  };
  const EpochCost users = estimate(user_bytes, kUserPlaySeconds * replica_count);
  const EpochCost items =
      job.runs_visits
          ? estimate(item_bytes, kItemPlaySeconds)
          : EstimateRingEpoch(job, rating_count * kItemPlaySeconds * rank_factor + row_seconds);
  // The sides alternate, and the last epoch solves the users.
  const double item_share = std::floor(job.epochs / 2.0) / std::max(job.epochs, 1U);
  return {std::lerp(users.received_bytes, items.received_bytes, item_share),
          std::lerp(users.seconds, items.seconds, item_share)};
}

// Returns the CPU time of a core start on the worker that trains the core. `update_seconds` is that
// of one replica's epoch.
double EstimateCoreSeconds(const JobSize& size, double update_seconds) {
  if (!size.has_core || size.is_warm_start) return 0;
  const double core_segments =
      EstimateCoreShare(size.rating_count, size.user_count) * size.worker_count;
  return (kCoreEpochCount * core_segments + size.replicas_per_worker) * EstimateHeadShare(size) *
         update_seconds;
}

// `rating_count` is that of the largest segment.
double EstimateIngestSeconds(const JobShape& job, double rating_count) {
  const JobSize& size = job.size;
  const double input_row_count = rating_count * size.rows.rows_per_pair;
  const double row_bytes =
      kShuffledBytesPerRow +
      (size.rows.user_text_bytes + size.rows.item_text_bytes) * kShuffledTextShare;
  const int hop_count = (size.worker_count > 1) + (size.worker_count > kMaxDirectWorkerCount);
  const double received_bytes =
      input_row_count * row_bytes * hop_count * (1 - 1.0 / size.worker_count) +
      rating_count * kSegmentBytesPerRating * (size.replicas_per_worker - 1);
  const double cpu_seconds =
      input_row_count * kInputRowSeconds + rating_count * kIngestedPairSeconds;
  return kPhaseSeconds + cpu_seconds / job.threads_per_worker +
         received_bytes / job.link_bytes_per_second;
}

}  // namespace

double EstimateHeadShare(const JobSize& size) {
  const double item_count = std::max<double>(static_cast<double>(size.item_count), kHeadItemCount);
  return std::log1p(kHeadItemCount / kZipfOffset) / std::log1p(item_count / kZipfOffset);
}

CostEstimate EstimateCost(const JobShape& job) {
  const JobSize& size = job.size;
  const double row_bytes = static_cast<double>(GetRowBytes({.rank = size.rank}));
  const double rank_factor = size.rank / 128.0;
  // The ring runs at the pace of its largest segment.
  const double share =
      std::ceil(static_cast<double>(size.grid_size) / size.worker_count) / size.grid_size;
  const double rating_count = static_cast<double>(size.rating_count) * share;
  const double row_count = static_cast<double>(size.user_count + size.item_count) * share;
  const double replica_count = size.replicas_per_worker;

  const bool solves_sides = GetTraits(job.objective).kernel.has_all_pairs_penalty;
  const double row_seconds =
      row_count * (solves_sides ? kSolvedRowSeconds : kRowSeconds) * rank_factor * rank_factor;
  const double update_seconds =
      rating_count * rank_factor *
          (solves_sides ? (kUserPlaySeconds + kItemPlaySeconds) / 2 : kUpdateSeconds) +
      row_seconds;
  const EpochCost epoch = solves_sides ? EstimateSolvingEpoch(job, rating_count, row_seconds)
                                       : EstimateRingEpoch(job, update_seconds);
  // Each replica writes its own copy; only the missing ones cross the network.
  const double shard_bytes = row_count * row_bytes;
  const double copied_bytes = shard_bytes * (kBlobCopyCount - replica_count);
  return {.training_bytes_sent = epoch.received_bytes * size.worker_count * job.epochs,
          .ingest_seconds = EstimateIngestSeconds(job, rating_count),
          .train_seconds = (kPhaseSeconds + epoch.seconds) * job.epochs +
                           EstimateCoreSeconds(size, update_seconds) / job.threads_per_worker,
          .commit_seconds = kPhaseSeconds + shard_bytes * kBlobCopyCount / kDiskBytesPerSecond +
                            copied_bytes / job.link_bytes_per_second};
}

}  // namespace dsgd
