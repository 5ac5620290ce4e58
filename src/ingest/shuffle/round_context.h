// What every round of ingest has besides the result of the previous one.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "ingest/ingest.h"
#include "ingest/memory_estimate.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/charts.h"
#include "ingest/shuffle/excluded_users.h"
#include "ingest/shuffle/holdout_sample.h"
#include "ingest/shuffle/outliers.h"
#include "ingest/shuffle/rating_receiver.h"
#include "ingest/shuffle/totals.h"
#include "ingest/shuffle/user_sample.h"

namespace dsgd::shuffle {

// The grid, and this worker's stripes in it.
struct Layout {
  static Layout Choose(const IngestSpec& spec, uint64_t rating_count);

  Grid grid;
  uint32_t first_stripe = 0;
  uint32_t stripe_count = 0;  // 0 beyond the last segment.
};

// What the rounds so far have found out. All but the stripes of `layout` and the last member are
// equal on every worker.
struct InputFacts {
  // Chosen from the estimated row count at first, and from the rating count in OfferItemIds.
  Layout layout;
  DatasetSummary summary;
  std::string fingerprint;
  PairRules pair_rules;
  Totals read_totals;
  uint64_t content_digest = 0;
  uint64_t excluded_user_digest = 0;
  uint64_t held_out_count = 0;
  bool moves_all_users = false;
  std::optional<HoldoutSample> holdout;
  Charts charts;
  ValueBins value_bins;
  ValueClusters value_clusters;
  Concentrations user_concentrations;
  double local_item_text_bytes = 0;  // The mean over this worker's items.
};

// What the previous round delivered to this worker.
struct RoundInput {
  // Returns the pieces of each of this worker's stripes.
  std::vector<Pieces> TakePieces(const Layout& layout) {
    return UnpackBundles(std::move(bundles), layout.first_stripe, layout.stripe_count);
  }

  std::vector<Buffer> bundles;
  Totals totals;  // Summed over all workers.
};

// Thread-safe. Its methods throw Error.
class RoundContext {
 public:
  RoundContext(IngestSpec ingest_spec, Executor& ingest_executor)
      : spec(std::move(ingest_spec)), executor(ingest_executor) {}

  // Adds to this worker's part of the round's reduction.
  void AddTotals(const Totals& totals);
  Totals TakeTotals();

  void RunParallel(size_t count, const std::function<void(size_t)>& body);
  // Makes running and later work throw.
  void Cancel() { is_cancelled_ = true; }
  void ThrowIfCancelled() const;

  // The first call blocks if the source has any.
  const ExcludedUsers& GetExcludedUsers();

  void CheckSkippedRows(const Totals& totals) const;
  // The user and item counts of `facts` are 0 until they are known.
  void CheckMemory(const InputFacts& facts, uint64_t min_rating_count = 0);
  void CheckVersionShuffleMemory(const InputFacts& facts, uint64_t max_sampled_hash);
  JobSize DescribeJobSize(const InputFacts& facts) const;
  // Checks the rows that have arrived so far, and the training of their distinct pairs.
  void CheckReceivedMemory(RatingReceiver& receiver);
  // Returns the part of the memory limit that the last estimate for ingest leaves.
  uint64_t GetSpareByteCount() const { return spec.memory_limit_bytes - estimated_bytes_; }
  // The same for the estimate of training, without the replicas that failures add.
  uint64_t GetSpareTrainingByteCount() const { return spec.memory_limit_bytes - training_bytes_; }
  // The estimate counts only live data, so a job near the limit returns the heap's free pages.
  void ReleaseFreeMemoryNearLimit() const;
  void ReleaseFreeMemory(const InputFacts& facts);

  uint64_t GetKey(Side side) const { return GetHashKey(spec.options.seed, side); }
  bool FiltersItems() const { return spec.min_item_pairs > 1; }
  bool IsRanked() const;
  bool ClipsOutliers() const;
  bool HasUserSample() const { return IsRanked() || spec.previous_shards.count > 0; }
  SampleSpec GetSampleSpec(const InputFacts& facts) const;
  bool HasCharts(const InputFacts& facts) const {
    return (IsRanked() || facts.summary.has_validation_time) && facts.held_out_count > 0;
  }
  // A ranking is evaluated without a rotation.
  bool HasEvaluationRoutes(const InputFacts& facts) const {
    return !IsRanked() && facts.held_out_count > 0;
  }

  const IngestSpec spec;
  Executor& executor;

 private:
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<uint64_t> estimated_bytes_ = 0;
  std::atomic<uint64_t> training_bytes_ = 0;
  std::mutex totals_mutex_;
  Totals totals_;
  std::mutex excluded_users_mutex_;
  std::optional<ExcludedUsers> excluded_users_;
};

}  // namespace dsgd::shuffle
