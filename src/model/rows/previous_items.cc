#include "model/rows/previous_items.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "base/hash.h"
#include "base/id.h"
#include "model/kernel/solver.h"
#include "model/rows/initial_rows.h"
#include "model/rows/row_math.h"
#include "scoring/score.h"

namespace dsgd {
namespace {

float ComputeNorm(std::span<const float> factors) {
  return std::sqrt(ComputeDot(factors, factors));
}

uint64_t GetNewItemKey(const TrainingOptions& options, const IdColumn& ids, size_t item) {
  return ids[item].ComputeHash(HashCounter(MixBits(options.seed), 0x6e));
}

// Returns the share of its previous direction that an item keeps, given the `cosine` of its
// solution with it. A converged item has about 0.98, and one whose listeners have changed less.
float GetRetainedShare(float cosine) {
  constexpr float kReplacedCosine = 0.8F;
  constexpr float kRetainedCosine = 0.95F;
  return std::clamp((cosine - kReplacedCosine) / (kRetainedCosine - kReplacedCosine), 0.0F, 1.0F);
}

}  // namespace

void StartFromItems(const TrainingOptions& options, const StripeData& stripe,
                    const DatasetSummary& summary, StripeRows& rows) {
  rows = {};  // A refit frees the validated rows before it allocates the new ones.
  rows.users = CreateAlignmentRows(options, stripe, summary, Side::kUsers);
  rows.items = CreateAlignmentRows(options, stripe, summary, Side::kItems);

  const RowLayout layout(options.rank);
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  std::vector<float> factors(layout.padded_rank);
  std::vector<size_t> new_items;
  double squared_norm_sum = 0;
  for (size_t item = 0; item < counts.size(); ++item) {
    UnpackFactors(layout, rows.items.data() + item * layout.row_bytes, factors.data());
    const float squared_norm = ComputeDot(factors, factors);
    squared_norm_sum += squared_norm;
    if (squared_norm == 0 && counts[item] > 0) new_items.push_back(item);
  }
  if (new_items.empty()) return;

  // Long random rows give a new market directions of its own, instead of those of the hits.
  constexpr double kNewItemNormRatio = 4;
  const double mean_norm = std::sqrt(squared_norm_sum / static_cast<double>(counts.size()));
  const double mean_count =
      static_cast<double>(summary.training_count) / static_cast<double>(summary.item_count);
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  for (const size_t item : new_items) {
    const double norm = kNewItemNormRatio * mean_norm *
                        ComputeFourthRoot(static_cast<double>(counts[item]) / mean_count);
    DrawFactors(GetNewItemKey(options, ids, item), layout.rank, static_cast<float>(norm),
                factors.data());
    PackFactors(layout, kSolverRangeSide, factors.data(), 1,
                rows.items.mutable_data() + item * layout.row_bytes);
  }
}

void RestoreItemDirections(const TrainingOptions& options, const StripeData& stripe,
                           const DatasetSummary& summary, Buffer& items) {
  const RowLayout layout(options.rank);
  const Buffer previous_items = CreateAlignmentRows(options, stripe, summary, Side::kItems);
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  std::vector<float> solved(layout.padded_rank);
  std::vector<float> start(layout.padded_rank);
  for (size_t item = 0; item < ids.size(); ++item) {
    const size_t offset = item * layout.row_bytes;
    UnpackFactors(layout, items.data() + offset, solved.data());
    const float solved_norm = ComputeNorm(solved);
    if (solved_norm == 0) continue;
    UnpackFactors(layout, previous_items.data() + offset, start.data());
    const bool is_new = ComputeDot(start, start) == 0;
    if (is_new) DrawFactors(GetNewItemKey(options, ids, item), layout.rank, 1, start.data());
    const float start_norm = ComputeNorm(start);
    const float projection = ComputeDot(solved, start) / start_norm;
    const float start_share = is_new ? -1 : GetRetainedShare(projection / solved_norm);
    const float solved_share = is_new ? 1 : 1 - start_share;
    const float start_weight = start_share * projection / start_norm;
    for (size_t k = 0; k < solved.size(); ++k)
      solved[k] = solved_share * solved[k] + start_weight * start[k];
    const float norm = ComputeNorm(solved);
    if (norm == 0) continue;
    for (float& factor : solved) factor *= solved_norm / norm;
    PackFactors(layout, kSolverRangeSide, solved.data(), 1, items.mutable_data() + offset);
  }
}

}  // namespace dsgd
