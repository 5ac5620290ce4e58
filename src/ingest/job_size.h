// The counts and options from which a job's memory and time are estimated.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "model/dataset.h"
#include "model/options.h"

namespace dsgd {

// More workers ingest through relays, which saves connections and doubles the bytes.
inline constexpr uint32_t kMaxDirectWorkerCount = 256;

// Returns whether `value` is a multiple of 0.5 up to 16, as stars and most play counts are.
inline bool IsSmallValue(float value) {
  constexpr float kRounder = 0x1.8p22;  // A sum with it is a multiple of 0.5.
  return std::min(std::abs(value), 16.0F) + kRounder - kRounder == std::abs(value);
}

// The default is for integer ids, in files that are sorted by user and have no repeated pair.
struct RowShape {
  double rows_per_pair = 1;
  double rows_per_run = 64;    // A run is consecutive rows of one user.
  double user_text_bytes = 0;  // The mean over distinct ids.
  double item_text_bytes = 0;
  double small_value_share = 0;  // See IsSmallValue.
  bool has_half_life = false;
};

// The stored versions whose rows ingest distributes: those of the warm start and of the comparison.
struct FetchedVersions {
  uint64_t sent_bytes = 0;  // The ids and rows that all workers send, except the sampled users'.
  uint64_t task_bytes = 0;  // The memory for sending those of one shard.
};

struct JobSize {
  uint64_t rating_count = 0;  // Distinct training and validation pairs.
  uint64_t user_count = 0;    // 0 if unknown, which gives a lower bound.
  uint64_t item_count = 0;
  uint32_t rank = 0;
  uint32_t grid_size = 1;
  uint32_t worker_count = 1;
  uint32_t max_stripe_count = 0;  // Of any segment. With 0, each worker has an equal segment.
  uint32_t replicas_per_worker = 1;
  bool is_warm_start = false;  // Each replica then also keeps the initial rows during one pass.
  bool has_evaluation_routes = false;  // Ratings with validation have a second set of routes.
  bool ranks_users = false;            // Plays with validation rank a sample of the users.
  bool stops_early = false;            // Each replica then also keeps the rows of the best epoch.
  bool has_core = false;  // One replica then also holds the core, and its rows during one pass.
  RowShape rows;
  uint32_t previous_rank = 0;      // Of the model that the job is compared with, if any.
  bool moves_all_users = false;    // The row count predicts another grid size than the pairs give.
  bool keeps_known_items = false;  // Each replica then has a hash of every item that visits it.
  std::optional<ItemPrecision> item_precision;  // As in TrainingOptions.
  bool has_rating_weights = false;              // As in DatasetSummary.
  uint64_t refit_pair_count = 0;                // The held-out pairs, if the job refits.
  uint64_t thread_count = 1;                    // Of one worker. Each thread sorts a stripe.
  FetchedVersions fetched_versions;
  size_t group_count = 0;
  bool has_coarse_values = false;         // Stored values take as few bits as small ones.
  bool compares_with_warm_start = false;  // The two then share their item rows.
  bool has_initial_users = true;  // With is_warm_start. Otherwise only the items have initial rows.
  bool has_user_epochs = false;   // As plays have.
  uint64_t unrated_user_count = 0;    // Only in InputOptions::user_groups. Ingest alone holds them.
  uint64_t input_metadata_bytes = 0;  // Of the listing and the excluded users, during ingest.
};

// Returns the size of a job on one worker with one replica, without a warm start or a comparison.
// Counts that are still 0 give a lower bound.
JobSize GetJobSize(const DatasetSummary& summary, const TrainingOptions& options);

// Returns the replicas for which a worker needs room: its own, and those that it takes over when
// two workers fail or are drained.
uint32_t GetReservedReplicaCount(uint32_t replica_count, uint32_t worker_count,
                                 uint32_t max_workers_per_host = 1);

}  // namespace dsgd
