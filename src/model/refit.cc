#include "model/refit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "model/objectives/objective.h"
#include "model/rows/row_math.h"

namespace dsgd {
namespace {

// Sets the count of each row, and calls visit(row, training count, refit count).
void UpdateRowCounts(const RowLayout& layout, const Buffer& training_counts,
                     const Buffer& refit_counts, Buffer& rows, const auto& visit) {
  const auto counts = refit_counts.AsSpan<uint64_t>();
  const auto bytes = rows.AsMutableSpan<std::byte>();
  for (size_t index = 0; index < counts.size(); ++index) {
    std::byte* const row = &bytes[index * layout.row_bytes];
    const auto count = static_cast<float>(counts[index]);
    layout.GetState(row).SetInverseSqrtCount(1 / std::sqrt(count));
    visit(row, static_cast<float>(training_counts.AsSpan<uint64_t>()[index]), count);
  }
}

}  // namespace

DatasetSummary ExcludeRefitRows(DatasetSummary summary) {
  if (const auto refit = std::exchange(summary.refit, std::nullopt)) {
    summary.user_count -= refit->new_user_count;
    summary.item_count -= refit->new_item_count;
  }
  return summary;
}

DatasetSummary GetPassSummary(const TrainingOptions& options, DatasetSummary summary,
                              const PassSpec& spec) {
  if (!spec.is_refit) return summary;
  if (!summary.refit) {
    throw Error(ErrorCode::kCorruption,
                "pass {} has is_refit, but the dataset has no refit summary", spec.index);
  }
  const RefitSummary refit = *std::exchange(summary.refit, std::nullopt);
  summary.training_count = refit.training_count;
  summary.mean_sqrt_user_ratings = refit.mean_sqrt_user_ratings;
  summary.weighted_item_ratings = refit.weighted_item_ratings;
  // Rows with biases are in units of the training values' mean and deviation, which must stay.
  if (!GetTraits(options.objective).kernel.has_biases) {
    summary.value_mean = refit.value_mean;
    summary.value_stddev = refit.value_stddev;
  }
  return summary;
}

StripeData CreateRefitStripe(StripeData stripe) {
  stripe.user_rating_counts = stripe.refit_user_rating_counts;
  stripe.item_rating_counts = stripe.refit_item_rating_counts;
  return stripe;
}

RefitBlock MergeRefitBlock(const StripeData& stripe, uint32_t column, float solver_learning_rate) {
  const auto get_key = [](uint32_t item, uint32_t user) { return uint64_t{item} << 32 | user; };
  std::vector<std::pair<uint64_t, float>> changes;
  changes.reserve(stripe.refit.GetRatingCount(column) + 1);
  VisitRatings(stripe.refit.DecodeBlock(column), [&](uint32_t item, uint32_t user, float value) {
    changes.emplace_back(get_key(item, user), value);
  });
  changes.emplace_back(UINT64_MAX, 0);  // A sentinel.
  const DecodedBlock training = stripe.training.DecodeBlock(column);
  std::vector<BlockEntry> merged(training.size() + 2 * changes.size());
  BlockWriter writer(merged.data());
  auto change = changes.begin();
  double weight_sum = 0;
  double extra_weight_sum = 0;
  const auto append_change = [&](float old_value) {
    const auto [key, value] = *change++;
    const float old_weight = (value < 0) == (old_value < 0) ? std::abs(old_value) : 0;
    const float extra_weight =
        std::max(std::abs(value) - old_weight, 0.0F) * (1 / solver_learning_rate - 1);
    writer.Append(key >> 32, static_cast<uint32_t>(key),
                  value + std::copysign(extra_weight, value));
    weight_sum += std::abs(value);
    extra_weight_sum += extra_weight;
  };
  VisitRatings(training, [&](uint32_t item, uint32_t user, float value) {
    while (change->first < get_key(item, user)) append_change(0);
    if (change->first == get_key(item, user)) return append_change(value);
    writer.Append(item, user, value);
    weight_sum += std::abs(value);
  });
  while (change->first < UINT64_MAX) append_change(0);
  merged.resize(writer.GetEnd() - merged.data());
  return {std::move(merged), weight_sum > 0 ? weight_sum / (weight_sum + extra_weight_sum) : 1};
}

void PrepareRefitRows(uint32_t rank, const StripeData& stripe,
                      const std::optional<SolverParameters>& solver, StripeRows& rows) {
  rows.best_users = rows.best_items = {};
  const RowLayout layout(rank);
  std::vector<float> factors(layout.padded_rank);
  const auto scale_row = [&](std::byte* row, float scale) {
    if (scale == 1) return;
    UnpackFactors(layout, row, factors.data(), scale);
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  };
  const auto update_user = [&](std::byte* row, float old_count, float count) {
    if (solver) scale_row(row, std::sqrt(old_count / count));
  };
  const auto update_item = [&](std::byte* row, float old_count, float count) {
    if (!solver) return;
    scale_row(row, std::sqrt(std::sqrt(old_count / count)));
    if (solver->count_per_squared_weight == 0) return;
    // The next epoch derives the count from this sum, which is 0 if the item has not been solved.
    float& squared_weight = layout.GetState(row).factor_accumulator;
    squared_weight +=
        (count - (squared_weight > 0 ? old_count : 0)) / solver->count_per_squared_weight;
  };
  UpdateRowCounts(layout, stripe.user_rating_counts, stripe.refit_user_rating_counts, rows.users,
                  update_user);
  UpdateRowCounts(layout, stripe.item_rating_counts, stripe.refit_item_rating_counts, rows.items,
                  update_item);
}

}  // namespace dsgd
