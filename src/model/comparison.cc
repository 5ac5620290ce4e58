#include "model/comparison.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/proto.h"
#include "model/comparison.pb.h"
#include "model/epochs/items/user_planes.h"
#include "model/held_out_users.h"
#include "model/objectives/objective.h"
#include "model/ranking.h"
#include "model/rows/row_scorer.h"
#include "model/sampled_users.h"
#include "model/schedule/statistics.h"
#include "model/shard.h"
#include "model/training.pb.h"
#include "model/validation/column_ranker.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

// In normalized units. It keeps the sums of a model of other values from overflowing.
constexpr double kMaxSquaredError = 1e6;
constexpr uint32_t kNoRow = UINT32_MAX;

bool IsComparedByRanking(const TrainingOptions& options) {
  return IsValidatedByRanking(options.objective);
}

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

// `user` is an index in the slots, and `score` has the terms of that user alone.
void AddPreviousScore(int user, const schema::ScoreSums& score, schema::Comparison& state) {
  if (score.pair_count() == 0) return;
  const auto add_score = [&](schema::ScoreSums& sums) {
    sums.set_user_count(sums.user_count() + 1);
    sums.set_pair_count(sums.pair_count() + score.pair_count());
    sums.set_known_pair_count(sums.known_pair_count() + score.known_pair_count());
    sums.set_value(sums.value() + score.value());
    sums.set_weight(sums.weight() + score.weight());
    sums.set_old_item_value(sums.old_item_value() + score.old_item_value());
    sums.set_old_item_weight(sums.old_item_weight() + score.old_item_weight());
  };
  add_score(*state.mutable_previous_score());
  if (user >= state.groups_size()) return;  // Release 0.6.0 has started the comparison.
  const auto group = static_cast<int>(std::min<size_t>(state.groups(user), kMaxGroupCount));
  while (state.previous_group_scores_size() <= group) state.add_previous_group_scores();
  add_score(*state.mutable_previous_group_scores(group));
}

schema::ScoreSums CreateScore(uint64_t pair_count, uint64_t known_pair_count, double value,
                              double weight) {
  schema::ScoreSums score;
  score.set_pair_count(pair_count);
  score.set_known_pair_count(known_pair_count);
  score.set_value(value);
  score.set_weight(weight);
  return score;
}

// `hits` and `new_item_hits` are those of the previous model, which may lack some of the pairs.
schema::ScoreSums CreateRankingScore(uint64_t pair_count, const RankingHits& hits,
                                     const RankingHits& new_item_hits) {
  schema::ScoreSums score =
      CreateScore(pair_count, hits.relevant_count, hits.ComputeRecall(kRecallCutoff),
                  hits.relevant_count > 0 ? 1 : 0);
  if (hits.relevant_count <= new_item_hits.relevant_count) return score;
  score.set_old_item_value(
      static_cast<double>(hits.positions.size() - new_item_hits.positions.size()) /
      static_cast<double>(hits.relevant_count - new_item_hits.relevant_count));
  score.set_old_item_weight(1);
  return score;
}

// Without trends, a model misses the pairs of a recent hit, however many they are. So its recall on
// the older items counts if that is higher by more than it usually is.
PreviousScore SummarizeScore(const TrainingOptions& options, const schema::ScoreSums& sums) {
  constexpr double kOldItemDiscount = 0.9;
  const double mean =
      std::max(sums.value() / std::max(sums.weight(), 1.0),
               kOldItemDiscount * sums.old_item_value() / std::max(sums.old_item_weight(), 1.0));
  return {sums.user_count(), sums.pair_count(), sums.known_pair_count(),
          IsComparedByRanking(options) ? mean : std::sqrt(mean)};
}

ModelComparison Summarize(const TrainingOptions& options, const schema::Comparison& state) {
  if (state.trained().user_count() == 0) return {};
  ModelComparison result{.user_count = state.trained().user_count(),
                         .value = GetRatio(state.trained()),
                         .previous_value = GetRatio(state.previous()),
                         .regression_standard_error = ComputeStandardError(state.difference()),
                         .known_pair_count = state.known_pair_count(),
                         .uses_compared_pairs = state.uses_compared_pairs()};
  result.validation_user_count = state.previous_validation().user_count();
  if (result.validation_user_count > 0)
    result.previous_validation = GetRatio(state.previous_validation());
  result.previous_score = SummarizeScore(options, state.previous_score());
  for (const schema::ScoreSums& sums : state.previous_group_scores())
    result.previous_group_scores.push_back(SummarizeScore(options, sums));
  if (IsComparedByRanking(options)) return result;
  // From mean squared errors to their roots.
  result.value = std::sqrt(result.value);
  result.previous_value = std::sqrt(result.previous_value);
  if (result.value > 0) {
    result.regression_standard_error /= result.value + result.previous_value;
  }
  return result;
}

void SetScoredUsers(const TrainingOptions& options, const DatasetSummary& summary,
                    const schema::Statistics& statistics, schema::Comparison& state) {
  const schema::Statistics& previous = statistics.previous_model();
  const RowLayout previous_layout(state.previous_rank());
  *state.mutable_slots() = previous.sampled_rows().slots();
  const Buffer ranked_users = Buffer::CopyFrom(previous.ranked_users());
  for (const RankedUser& user : ranked_users.AsSpan<RankedUser>()) state.add_groups(user.group);
  *state.mutable_previous_users() = EncodeSampledUsers(previous_layout, summary, previous);
  *state.mutable_users() = EncodeSampledUsers(RowLayout(options.rank), summary, statistics);
  state.mutable_users()->set_ranks_only_compared_pairs(state.uses_compared_pairs());
  for (schema::SampledUsers* users : {state.mutable_users(), state.mutable_previous_users()})
    users->add_trend_exponents(0);
}

void AddScores(const TrainingOptions& options, const DatasetSummary& summary,
               const schema::Statistics& statistics, schema::Comparison& state) {
  const auto add_user = [&](double value, double previous_value, double weight) {
    if (weight == 0) return;
    AddUser(value, weight, *state.mutable_trained());
    AddUser(previous_value, weight, *state.mutable_previous());
    AddUser(value - previous_value, weight, *state.mutable_difference());
  };
  for (const int64_t count : statistics.user_pair_counts()) {
    state.set_known_pair_count(state.known_pair_count() + static_cast<uint64_t>(count));
  }
  const schema::Statistics& previous = statistics.previous_model();
  if (IsComparedByRanking(options)) {
    const Relevance relevance =
        state.uses_compared_pairs() ? Relevance::kComparedPairs : Relevance::kAllItems;
    const std::vector<RankingHits> hits = ListHits(state.users(), statistics, relevance);
    std::vector<RankingHits> previous_hits = ListHits(state.previous_users(), previous, relevance);
    const auto validation_hits = ListHits(state.users(), statistics, Relevance::kAllItems);
    auto previous_validation_hits =
        ListHits(state.previous_users(), previous, Relevance::kAllItems);
    const auto previous_new_item_hits =
        ListHits(state.previous_users(), previous, Relevance::kNewItems);
    for (size_t user = 0; user < hits.size(); ++user) {
      state.set_known_pair_count(state.known_pair_count() + previous_hits[user].relevant_count);
      // A validation item that the previous model lacks is one that it fails to recommend.
      if (!state.uses_compared_pairs())
        previous_hits[user].relevant_count = hits[user].relevant_count;
      add_user(hits[user].ComputeNdcg(kNdcgCutoff), previous_hits[user].ComputeNdcg(kNdcgCutoff),
               hits[user].relevant_count > 0 ? 1 : 0);
      RankingHits& validation = previous_validation_hits[user];
      AddPreviousScore(static_cast<int>(user),
                       CreateRankingScore(validation_hits[user].relevant_count, validation,
                                          previous_new_item_hits[user]),
                       state);
      validation.relevant_count = validation_hits[user].relevant_count;
      if (validation.relevant_count > 0)
        AddUser(validation.ComputeNdcg(kNdcgCutoff), 1, *state.mutable_previous_validation());
    }
    return;
  }
  const double scale = GetDefinition(options.objective).GetValueScale(summary).value_scale;
  for (int user = 0; user < statistics.user_pair_counts_size(); ++user) {
    const int64_t known_count = statistics.user_pair_counts(user);
    const auto weight = static_cast<double>(known_count);
    const double previous_error = FromFixedPoint(previous.user_errors(user)) * scale * scale;
    add_user(FromFixedPoint(statistics.user_errors(user)) * scale * scale, previous_error, weight);
    AddPreviousScore(
        user,
        CreateScore(previous.user_pair_counts().at(user), known_count, previous_error, weight),
        state);
  }
}

// Returns the row in `previous` of each item of the stripe's home column, or kNoRow.
std::vector<uint32_t> MatchItems(const StripeData& stripe, const Shard& previous) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  std::vector<uint32_t> rows(ids.size(), kNoRow);
  uint32_t row = 0;
  for (size_t index = 0; index < ids.size() && row < previous.items.ids.size(); ++index) {
    if (ids[index] == previous.items.ids[row]) rows[index] = row++;
  }
  return rows;
}

// Returns the sampled pairs, with those that the previous model trained on as training pairs. They
// would otherwise fill its first ranks, and be free hits where they are held out.
// With `uses_compared_pairs`, the compared pairs that both have held out are validation pairs too.
std::vector<SampledPair> JoinPairs(const StripeData& stripe, bool uses_compared_pairs) {
  const auto previous_pairs = stripe.previous_pairs.AsSpan<SampledPair>();
  auto previous = previous_pairs.begin();
  std::vector<SampledPair> pairs;
  for (SampledPair pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    for (; previous != previous_pairs.end() && previous->GetKey() < pair.GetKey(); ++previous)
      pairs.push_back(*previous);
    const bool is_shared = previous != previous_pairs.end() && previous->GetKey() == pair.GetKey();
    pair.is_compared =
        uses_compared_pairs && is_shared && pair.is_compared && previous->is_compared;
    pair.is_validation = pair.is_compared || (pair.is_validation && !is_shared);
    previous += is_shared ? 1 : 0;
    pairs.push_back(pair);
  }
  pairs.insert(pairs.end(), previous, previous_pairs.end());
  return pairs;
}

// Returns the stripe as the trained model ranks it: without the items whose count is 0.
StripeData CreateRankedStripe(StripeData stripe, std::vector<SampledPair> pairs,
                              std::span<const uint32_t> previous_rows, bool uses_compared_pairs) {
  stripe.sampled_pairs = Buffer::FromVector(std::move(pairs));
  if (!uses_compared_pairs) return CreateValidatedStripe(std::move(stripe));
  stripe.item_rating_counts.MakeUnique();
  for (size_t item = 0; uint64_t& count : stripe.item_rating_counts.AsMutableSpan<uint64_t>()) {
    if (previous_rows[item++] == kNoRow) count = 0;
  }
  return stripe;
}

// Returns the stripe's home column and `pairs`, reduced to the items of `previous`. `rows` are from
// MatchItems.
StripeData SelectKnownItems(const StripeData& stripe, std::span<const SampledPair> pairs,
                            const Shard& previous, std::span<const uint32_t> rows) {
  std::vector<SampledPair> known_pairs;
  for (SampledPair pair : pairs) {
    pair.item = rows[pair.item];
    if (pair.item != kNoRow) known_pairs.push_back(pair);
  }
  std::vector<uint32_t> new_items;
  for (const uint32_t item : stripe.new_items.AsSpan<uint32_t>()) {
    if (rows[item] != kNoRow) new_items.push_back(rows[item]);
  }
  return {
      .index = stripe.index,
      .item_rating_counts = Buffer::FromVector(std::vector<uint64_t>(previous.items.ids.size(), 1)),
      .sampled_pairs = Buffer::FromVector(std::move(known_pairs)),
      .new_items = Buffer::FromVector(std::move(new_items))};
}

schema::Comparison ParseState(const PassSpec& spec) {
  auto state = ParseProto<schema::Comparison>(spec.comparison);
  if (state.previous_rank() == 0 || state.previous_rank() > kMaxRank ||
      std::cmp_not_equal(state.previous_users().user_count(), state.slots_size()) ||
      state.users().user_count() != state.previous_users().user_count()) {
    throw Error(ErrorCode::kCorruption, "the comparison pass has invalid rows for {} users",
                state.slots_size());
  }
  return state;
}

class ComparisonPass final : public Pass {
 public:
  ComparisonPass(const TrainingOptions& options, const DatasetSummary& summary,
                 const PassSpec& spec)
      : options_(options),
        summary_(summary),
        state_(ParseState(spec)),
        layout_(options.rank),
        previous_layout_(state_.previous_rank()),
        user_rows_(DecodeRatingUsers(layout_, state_.users())),
        previous_user_rows_(DecodeRatingUsers(previous_layout_, state_.previous_users())),
        ranker_(layout_, state_.users()),
        previous_ranker_(previous_layout_, state_.previous_users()) {}

  void BeginStripe(const StripeData& /*stripe*/, StripeRows& rows) const override {
    JoinUserRows(layout_, rows);
  }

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

  void FinishStripe(const StripeData& stripe, StripeRows& rows,
                    std::string& statistics) const override {
    schema::Statistics result;
    if (state_.slots().empty()) {
      CollectUsers(stripe, rows, DecodePreviousShard(stripe.previous_user_shard), result);
    } else if (!IsComparedByRanking(options_)) {
      SumErrors(stripe, rows, DecodePreviousShard(stripe.previous_item_shard), result);
    }
    statistics = result.SerializeAsString();
  }

  std::string RankStripe(const StripeData& stripe, const Buffer& item_rows) const override {
    schema::Statistics result;
    RankItems(stripe, item_rows, DecodePreviousShard(stripe.previous_item_shard), result);
    return result.SerializeAsString();
  }

 private:
  Buffer DecodeRatingUsers(const RowLayout& layout, const schema::SampledUsers& users) const {
    return IsComparedByRanking(options_) ? Buffer() : DecodeSampledUsers(layout, users);
  }

  Shard DecodePreviousShard(const Buffer& encoded) const {
    Shard previous = Shard::Decode(encoded);
    if (previous.header.rank != state_.previous_rank()) {
      throw Error(ErrorCode::kCorruption, "a shard of the previous model has rank {}, expected {}",
                  previous.header.rank, state_.previous_rank());
    }
    return previous;
  }

  void CollectUsers(const StripeData& stripe, const StripeRows& rows, const Shard& previous,
                    schema::Statistics& result) const {
    const size_t row_bytes = previous_layout_.row_bytes;
    schema::Statistics& previous_result = *result.mutable_previous_model();
    const IdColumn ids = IdColumn::Decode(stripe.user_ids);
    const IdColumn& previous_ids = previous.users.ids;
    size_t known_count = 0;
    std::vector<RankedUser> users;
    const auto groups = stripe.user_groups.AsSpan<GroupIndex>();
    for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) {
      if (IsComparedByRanking(options_) && slot >= summary_.sampled_user_count) break;
      if (known_count == previous_ids.size() || previous_ids[known_count] != ids[user]) continue;
      AddSampledRow(slot, previous.users.rows.Slice(known_count++ * row_bytes, row_bytes).AsText(),
                    previous_result);
      AddSampledRow(slot, GetValidatedRow(layout_, stripe, rows, user), result);
      users.push_back({.slot = slot, .group = groups.empty() ? 0U : groups[user]});
    }
    previous_result.set_ranked_users(Buffer::FromVector(std::move(users)).AsText());
  }

  // Returns the pairs of the scored users, with the user's index among those as their slot.
  std::vector<SampledPair> ListScoredPairs(std::span<const SampledPair> sampled_pairs) const {
    std::vector<SampledPair> pairs;
    for (SampledPair pair : sampled_pairs) {
      const auto slot = std::ranges::lower_bound(state_.slots(), pair.slot);
      if (slot == state_.slots().end() || *slot != pair.slot) continue;
      pair.slot = static_cast<uint32_t>(slot - state_.slots().begin());
      pairs.push_back(pair);
    }
    return pairs;
  }

  void RankItems(const StripeData& stripe, const Buffer& item_rows, const Shard& previous,
                 schema::Statistics& result) const {
    const std::vector<SampledPair> pairs =
        ListScoredPairs(JoinPairs(stripe, state_.uses_compared_pairs()));
    const std::vector<uint32_t> previous_rows = MatchItems(stripe, previous);
    ranker_.RankColumn(
        CreateRankedStripe(stripe, pairs, previous_rows, state_.uses_compared_pairs()), item_rows,
        result);
    previous_ranker_.RankColumn(SelectKnownItems(stripe, pairs, previous, previous_rows),
                                previous.items.rows, *result.mutable_previous_model());
  }

  void SumErrors(const StripeData& stripe, const StripeRows& rows, const Shard& previous,
                 schema::Statistics& result) const {
    const ValueScale scale = GetDefinition(options_.objective).GetValueScale(summary_);
    const std::vector<uint32_t> previous_items = MatchItems(stripe, previous);
    RowScorer scorer(layout_, user_rows_, rows.items);
    RowScorer previous_scorer(previous_layout_, previous_user_rows_, previous.items.rows);
    auto& counts = *result.mutable_user_pair_counts();
    auto& errors = *result.mutable_user_errors();
    auto& previous_errors = *result.mutable_previous_model()->mutable_user_errors();
    // Unlike `counts`, these include the items that the previous model lacks.
    auto& all_counts = *result.mutable_previous_model()->mutable_user_pair_counts();
    for (auto* sums : {&counts, &all_counts, &errors, &previous_errors})
      sums->resize(state_.slots_size(), 0);
    for (const SampledPair& pair :
         ListScoredPairs(JoinPairs(stripe, /*uses_compared_pairs=*/false))) {
      const auto user = static_cast<int>(pair.slot);
      all_counts[user] += pair.is_validation;
      if (!pair.is_validation || previous_items[pair.item] == kNoRow) continue;
      const auto compute_error = [&](double global_bias, double value_scale, double score) {
        const double error = (global_bias + value_scale * score - pair.value) / scale.value_scale;
        return ToFixedPoint(std::min(kMaxSquaredError, error * error));
      };
      ++counts[user];
      errors[user] += compute_error(scale.global_bias, scale.value_scale,
                                    scorer.ComputeScore(pair.slot, pair.item));
      previous_errors[user] +=
          compute_error(state_.previous_global_bias(), previous.header.value_scale,
                        previous_scorer.ComputeScore(pair.slot, previous_items[pair.item]));
    }
  }

  const TrainingOptions options_;
  const DatasetSummary summary_;
  const schema::Comparison state_;
  const RowLayout layout_;
  const RowLayout previous_layout_;
  const Buffer user_rows_;
  const Buffer previous_user_rows_;
  mutable ColumnRanker ranker_;
  mutable ColumnRanker previous_ranker_;
};

}  // namespace

std::unique_ptr<Pass> CreateComparisonPass(const TrainingOptions& options,
                                           const DatasetSummary& summary, const PassSpec& spec) {
  return std::make_unique<ComparisonPass>(options, summary, spec);
}

PassSpec StartComparison(PassSpec gated_pass, const ModelMetadata& previous,
                         const DatasetSummary& summary) {
  schema::Comparison state;
  state.set_previous_rank(previous.options.rank);
  state.set_previous_global_bias(previous.global_bias);
  state.set_uses_compared_pairs(summary.holdout_user_fraction > 0 &&
                                previous.dataset.holdout_user_fraction > 0);
  gated_pass.has_final_rows = gated_pass.is_final;
  gated_pass.is_final = gated_pass.is_refit = false;
  gated_pass.comparison = state.SerializeAsString();
  return gated_pass;
}

PassSpec ContinueComparison(const TrainingOptions& options, const DatasetSummary& summary,
                            const PassSpec& finished, std::string_view statistics) {
  auto state = ParseProto<schema::Comparison>(finished.comparison);
  const auto merged = ParseProto<schema::Statistics>(statistics);
  if (state.slots().empty()) {
    SetScoredUsers(options, summary, merged, state);
  } else if (IsComparedByRanking(options) && !state.users().has_scored_pairs()) {
    SetScoredPairs(merged, *state.mutable_users());
    SetScoredPairs(merged.previous_model(), *state.mutable_previous_users());
  } else {
    AddScores(options, summary, merged, state);
    state.clear_slots();
    state.clear_groups();
    state.clear_users();
    state.clear_previous_users();
  }
  PassSpec next = finished;
  ++next.index;
  (summary.refit ? next.is_refit : next.is_final) = state.slots().empty();
  next.ranks_items = IsComparedByRanking(options) && !state.slots().empty();
  next.comparison = state.SerializeAsString();
  return next;
}

std::optional<ModelComparison> GetComparison(const TrainingOptions& options, const PassSpec& spec) {
  if (spec.comparison.empty()) return std::nullopt;
  return Summarize(options, ParseProto<schema::Comparison>(spec.comparison));
}

}  // namespace dsgd
