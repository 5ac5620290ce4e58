#include "model/comparison.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "base/proto.h"
#include "model/comparison.pb.h"
#include "model/objectives/objective.h"
#include "model/ranking.h"
#include "model/schedule/statistics.h"
#include "model/shard.h"
#include "model/training.pb.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

// It bounds the size of a pass's statistics, which the coordinator holds for every segment.
constexpr uint32_t kBatchUserCount = 2048;
// The comparison ends early after this many users, if the regression is this many standard errors
// from its limit. The margin allows for the test being repeated after every batch.
constexpr uint64_t kMinUserCount = 4096;
constexpr double kDecisiveStandardErrors = 4;
// In normalized units. It keeps the sums of a model of other values from overflowing.
constexpr double kMaxSquaredError = 1e6;
constexpr uint32_t kNoRow = UINT32_MAX;

bool IsRanked(const TrainingOptions& options) { return IsValidatedByRanking(options.objective); }

void AddUser(double value, double weight, schema::RatioSums& sums) {
  sums.set_value(sums.value() + value);
  sums.set_squared_value(sums.squared_value() + value * value);
  sums.set_value_times_weight(sums.value_times_weight() + value * weight);
  sums.set_weight(sums.weight() + weight);
  sums.set_squared_weight(sums.squared_weight() + weight * weight);
  sums.set_user_count(sums.user_count() + 1);
}

double GetRatio(const schema::RatioSums& sums) { return sums.value() / sums.weight(); }

double ComputeStandardError(const schema::RatioSums& sums) {
  const double ratio = GetRatio(sums);
  const double squared_residuals = sums.squared_value() - 2 * ratio * sums.value_times_weight() +
                                   ratio * ratio * sums.squared_weight();
  const auto count = static_cast<double>(sums.user_count());
  return std::sqrt(std::max(squared_residuals, 0.0) * count / std::max(count - 1, 1.0)) /
         sums.weight();
}

ModelComparison Summarize(const TrainingOptions& options, const schema::Comparison& state) {
  if (state.trained().user_count() == 0) return {};
  ModelComparison result{.user_count = state.trained().user_count(),
                         .value = GetRatio(state.trained()),
                         .previous_value = GetRatio(state.previous()),
                         .regression_standard_error = ComputeStandardError(state.difference()),
                         .value_standard_error = ComputeStandardError(state.trained()),
                         .known_pair_count = state.known_pair_count()};
  if (IsRanked(options)) {
    result.regression = result.previous_value - result.value;
    return result;
  }
  // From mean squared errors to their roots.
  result.value = std::sqrt(result.value);
  result.previous_value = std::sqrt(result.previous_value);
  result.regression = result.value - result.previous_value;
  if (result.value > 0) {
    result.regression_standard_error /= result.value + result.previous_value;
    result.value_standard_error /= 2 * result.value;
  }
  return result;
}

void AddBatch(const TrainingOptions& options, const DatasetSummary& summary,
              schema::Statistics& statistics, schema::Comparison& state) {
  const auto add_user = [&](double value, double previous_value, double weight) {
    if (weight == 0) return;
    AddUser(value, weight, *state.mutable_trained());
    AddUser(previous_value, weight, *state.mutable_previous());
    AddUser(value - previous_value, weight, *state.mutable_difference());
  };
  const auto& pair_counts = statistics.user_pair_counts();
  state.set_known_pair_count(
      std::accumulate(pair_counts.begin(), pair_counts.end(), state.known_pair_count()));
  schema::Statistics& previous = *statistics.mutable_previous_model();
  if (IsRanked(options)) {
    // A validation item that the previous model lacks is one that it fails to recommend.
    *previous.mutable_ranking()->mutable_relevant_counts() = statistics.ranking().relevant_counts();
    const std::vector<double> values = ComputeUserNdcgs(statistics.ranking());
    const std::vector<double> previous_values = ComputeUserNdcgs(previous.ranking());
    for (size_t user = 0; user < values.size(); ++user) {
      add_user(values[user], previous_values[user], 1);
    }
    return;
  }
  const double scale = GetDefinition(options.objective).GetValueScale(summary).value_scale;
  for (int user = 0; user < statistics.user_pair_counts_size(); ++user) {
    add_user(FromFixedPoint(statistics.user_errors(user)) * scale * scale,
             FromFixedPoint(previous.user_errors(user)) * scale * scale,
             static_cast<double>(statistics.user_pair_counts(user)));
  }
}

bool IsDecided(const ModelComparison& result, double max_regression) {
  return result.user_count >= kMinUserCount &&
         std::abs(result.regression - max_regression * result.previous_value) >=
             kDecisiveStandardErrors * result.regression_standard_error;
}

// Returns the index in `subsequence` of each of `ids`, or kNoRow.
std::vector<uint32_t> MatchIds(const IdColumn& ids, const IdColumn& subsequence) {
  std::vector<uint32_t> rows(ids.size(), kNoRow);
  uint32_t row = 0;
  for (size_t index = 0; index < ids.size() && row < subsequence.size(); ++index) {
    if (ids[index] == subsequence[row]) rows[index] = row++;
  }
  return rows;
}

// Returns a shard that gives access to `rows` in the input's units. It has no ids.
Shard ViewRows(const ShardHeader& header, const std::string& user_rows, const Buffer& item_rows) {
  // Nothing writes to the user rows.
  const Buffer users(nullptr, const_cast<char*>(user_rows.data()), user_rows.size());
  return {.header = header, .users = {.rows = users}, .items = {.rows = item_rows}};
}

class RatingPredictor {
 public:
  RatingPredictor(Shard rows, double global_bias)
      : rows_(std::move(rows)),
        global_bias_(global_bias),
        user_factors_(rows_.header.rank),
        item_factors_(rows_.header.rank) {}

  double Predict(uint32_t user, uint32_t item) {
    float user_bias = 0;
    float item_bias = 0;
    rows_.ReadFactors(Side::kUsers, user, user_factors_, {&user_bias, 1});
    rows_.ReadFactors(Side::kItems, item, item_factors_, {&item_bias, 1});
    return std::inner_product(user_factors_.begin(), user_factors_.end(), item_factors_.begin(),
                              global_bias_ + user_bias + item_bias);
  }

 private:
  const Shard rows_;
  const double global_bias_;
  std::vector<float> user_factors_;
  std::vector<float> item_factors_;
};

class ComparisonPass final : public Pass {
 public:
  ComparisonPass(const TrainingOptions& options, const DatasetSummary& summary,
                 const PassSpec& spec)
      : options_(options),
        scale_(GetDefinition(options.objective).GetValueScale(summary)),
        state_(ParseState(options, spec)),
        layout_(options.rank),
        ranker_(layout_, state_.user_rows(), summary.item_id_type),
        previous_ranker_(RowLayout(state_.previous_rank()), state_.previous_user_rows(),
                         summary.item_id_type) {}

  void BeginStripe(const StripeData& /*stripe*/, StripeRows& /*rows*/) const override {}

  uint64_t RunBlock(const StripeData& /*stripe*/, uint32_t /*column*/, std::byte* /*user_rows*/,
                    std::byte* /*item_rows*/, std::string& /*statistics*/,
                    Executor& /*executor*/) const override {
    throw Error(ErrorCode::kCorruption, "a comparison pass has no blocks");
  }

  Buffer EncodeShard(const StripeData& /*stripe*/, const StripeRows& /*rows*/) const override {
    throw Error(ErrorCode::kCorruption, "a comparison pass has no shards");
  }

  StripeRows RestoreStripe(const StripeData& /*stripe*/) const override {
    throw Error(ErrorCode::kCorruption, "a comparison pass is not resumable");
  }

  void FinishStripe(const StripeData& stripe, const StripeRows& rows, std::string& statistics,
                    Executor& /*executor*/) const override {
    const Shard previous = Shard::Decode(stripe.previous_shard);
    if (previous.header.rank != state_.previous_rank()) {
      throw Error(ErrorCode::kCorruption, "a shard of the previous model has rank {}, expected {}",
                  previous.header.rank, state_.previous_rank());
    }
    schema::Statistics result;
    CollectNextBatch(stripe, rows, previous, result);
    const std::vector<uint32_t> previous_items =
        MatchIds(IdColumn::Decode(stripe.item_ids), previous.items.ids);
    if (IsRanked(options_)) {
      RankItems(stripe, rows, previous, previous_items, result);
    } else {
      SumErrors(stripe, rows, previous, previous_items, result);
    }
    statistics = result.SerializeAsString();
  }

 private:
  static schema::Comparison ParseState(const TrainingOptions& options, const PassSpec& spec) {
    auto state = ParseProto<schema::Comparison>(spec.comparison);
    const size_t count = state.slots().size();
    if (state.previous_rank() == 0 || state.previous_rank() > kMaxRank ||
        state.user_rows().size() != count * RowLayout(options.rank).row_bytes ||
        state.previous_user_rows().size() != count * RowLayout(state.previous_rank()).row_bytes) {
      throw Error(ErrorCode::kCorruption, "the comparison pass has invalid rows for {} users",
                  count);
    }
    return state;
  }

  void CollectNextBatch(const StripeData& stripe, const StripeRows& rows, const Shard& previous,
                        schema::Statistics& result) const {
    const auto add_row = [](uint32_t slot, const Buffer& table, size_t index, size_t row_bytes,
                            schema::Statistics& statistics) {
      schema::SampledRow& sampled = *statistics.add_sampled_rows();
      sampled.set_slot(slot);
      sampled.set_row(table.Slice(index * row_bytes, row_bytes).AsText());
    };
    const IdColumn ids = IdColumn::Decode(stripe.user_ids);
    const IdColumn& previous_ids = previous.users.ids;
    size_t previous_count = 0;
    for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) {
      if (previous_count == previous_ids.size() || previous_ids[previous_count] != ids[user])
        continue;
      const size_t previous_user = previous_count++;
      if (slot < state_.next_slot()) continue;
      result.set_has_unscored_users(true);
      if (slot - state_.next_slot() >= kBatchUserCount) return;
      add_row(slot, rows.users, user, layout_.row_bytes, result);
      add_row(slot, previous.users.rows, previous_user, previous.header.row_bytes,
              *result.mutable_previous_model());
    }
  }

  // Returns the pairs of the batch, with the user's index in the batch as their slot.
  std::vector<SampledPair> ListBatchPairs(const StripeData& stripe) const {
    std::vector<SampledPair> pairs;
    const auto all_pairs = stripe.sampled_pairs.AsSpan<SampledPair>();
    for (int user = 0; user < state_.slots_size(); ++user) {
      for (SampledPair pair :
           std::ranges::equal_range(all_pairs, state_.slots(user), {}, &SampledPair::slot)) {
        pair.slot = static_cast<uint32_t>(user);
        pairs.push_back(pair);
      }
    }
    return pairs;
  }

  void RankItems(const StripeData& stripe, const StripeRows& rows, const Shard& previous,
                 const std::vector<uint32_t>& previous_items, schema::Statistics& result) const {
    if (state_.slots().empty()) return;
    std::vector<SampledPair> pairs = ListBatchPairs(stripe);
    *result.mutable_ranking() = ranker_.RankColumn(
        {.item_ids = stripe.item_ids, .sampled_pairs = Buffer::FromVector(pairs)}, rows.items);
    for (SampledPair& pair : pairs) pair.item = previous_items[pair.item];
    std::erase_if(pairs, [](const SampledPair& pair) { return pair.item == kNoRow; });
    result.add_user_pair_counts(std::ranges::count(pairs, 1U, &SampledPair::is_validation));
    *result.mutable_previous_model()->mutable_ranking() =
        previous_ranker_.RankColumn({.item_ids = previous.items.ids.Encode(),
                                     .sampled_pairs = Buffer::FromVector(std::move(pairs))},
                                    previous.items.rows);
  }

  void SumErrors(const StripeData& stripe, const StripeRows& rows, const Shard& previous,
                 const std::vector<uint32_t>& previous_items, schema::Statistics& result) const {
    const ShardHeader header{.rank = layout_.rank,
                             .row_bytes = static_cast<uint32_t>(layout_.row_bytes),
                             .value_scale = scale_.value_scale};
    RatingPredictor predictor(ViewRows(header, state_.user_rows(), rows.items), scale_.global_bias);
    RatingPredictor previous_predictor(
        ViewRows(previous.header, state_.previous_user_rows(), previous.items.rows),
        state_.previous_global_bias());
    auto& counts = *result.mutable_user_pair_counts();
    auto& errors = *result.mutable_user_errors();
    auto& previous_errors = *result.mutable_previous_model()->mutable_user_errors();
    for (auto* sums : {&counts, &errors, &previous_errors}) sums->resize(state_.slots_size(), 0);
    for (const SampledPair& pair : ListBatchPairs(stripe)) {
      if (previous_items[pair.item] == kNoRow) continue;
      const auto compute_error = [&](double prediction) {
        const double error = (prediction - pair.value) / scale_.value_scale;
        return ToFixedPoint(std::min(kMaxSquaredError, error * error));
      };
      const auto user = static_cast<int>(pair.slot);
      ++counts[user];
      errors[user] += compute_error(predictor.Predict(pair.slot, pair.item));
      previous_errors[user] +=
          compute_error(previous_predictor.Predict(pair.slot, previous_items[pair.item]));
    }
  }

  const TrainingOptions options_;
  const ValueScale scale_;
  const schema::Comparison state_;
  const RowLayout layout_;
  mutable ScoreRanker ranker_;
  mutable ScoreRanker previous_ranker_;
};

}  // namespace

std::unique_ptr<Pass> CreateComparisonPass(const TrainingOptions& options,
                                           const DatasetSummary& summary, const PassSpec& spec) {
  return std::make_unique<ComparisonPass>(options, summary, spec);
}

PassSpec StartComparison(PassSpec final_pass, uint32_t previous_rank, double previous_global_bias,
                         double max_regression) {
  schema::Comparison state;
  state.set_previous_rank(previous_rank);
  state.set_previous_global_bias(previous_global_bias);
  state.set_max_regression(max_regression);
  final_pass.is_final = false;
  final_pass.comparison = state.SerializeAsString();
  return final_pass;
}

PassSpec ContinueComparison(const TrainingOptions& options, const DatasetSummary& summary,
                            const PassSpec& finished, std::string_view statistics) {
  auto state = ParseProto<schema::Comparison>(finished.comparison);
  auto merged = ParseProto<schema::Statistics>(statistics);
  AddBatch(options, summary, merged, state);
  PassSpec next = finished;
  ++next.index;
  next.is_final =
      !merged.has_unscored_users() || IsDecided(Summarize(options, state), state.max_regression());
  state.clear_slots();
  state.clear_user_rows();
  state.clear_previous_user_rows();
  state.set_next_slot(state.next_slot() + kBatchUserCount);
  for (int user = 0; !next.is_final && user < merged.sampled_rows_size(); ++user) {
    state.add_slots(merged.sampled_rows(user).slot());
    state.mutable_user_rows()->append(merged.sampled_rows(user).row());
    state.mutable_previous_user_rows()->append(merged.previous_model().sampled_rows(user).row());
  }
  next.comparison = state.SerializeAsString();
  return next;
}

std::optional<ModelComparison> GetComparison(const TrainingOptions& options, const PassSpec& spec) {
  if (spec.comparison.empty()) return std::nullopt;
  return Summarize(options, ParseProto<schema::Comparison>(spec.comparison));
}

}  // namespace dsgd
