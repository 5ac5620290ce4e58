#include "model/validation/column_ranker.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>
#include <vector>

#include "base/validation.h"
#include "model/ranking.h"
#include "model/rows/unpacked_rows.h"
#include "model/sampled_users.h"
#include "model/validation/item_tiles.h"
#include "model/validation/top_items.h"
#include "scoring/query_batch.h"

namespace dsgd {

namespace schema = proto::model;

namespace {

// By exponent: the items that precede a pair, up to kRecallCutoff.
using ExponentCounts = std::array<uint8_t, kMaxTrendExponentCount>;

constexpr ExponentCounts kFullCounts = [] {
  ExponentCounts counts{};
  counts.fill(kRecallCutoff);
  return counts;
}();

// Unlike a loop over the values, this order can be vectorized.
float FindMinimum(const ExponentFloats& values) {
  static_assert(kMaxTrendExponentCount == 8);
  std::array<float, 4> halves{};
  for (size_t index = 0; index < halves.size(); ++index)
    halves[index] = std::min(values[index], values[index + halves.size()]);
  return std::min(std::min(halves[0], halves[2]), std::min(halves[1], halves[3]));
}

}  // namespace

// What the scans of all columns share.
struct ColumnRanker::Counters {
  struct Counter {
    ExponentFloats scores{};
    // The bits of ExponentCounts. They are lower bounds of the counts in all results so far, since
    // increments may be lost.
    std::atomic<uint64_t> item_counts = 0;
  };

  Counters(const RowLayout& layout, const schema::SampledUsers& users)
      : rows(UnpackRows(layout, DecodeSampledUsers(layout, users).AsSpan<std::byte>())),
        queries(Similarity::kPrediction, rows.GetView()),
        scales(users.trend_exponents().begin(), users.trend_exponents().end()),
        offsets(users.user_count() + 1),
        counters(users.scored_pairs().size() / sizeof(ScoredPair)),
        top_items(users.listed_user_count() * scales.size()) {
    RequireValid(!scales.empty() && scales.size() <= kMaxTrendExponentCount, "ranking",
                 "number of trend exponents");
    ExponentCounts initial_counts = kFullCounts;
    std::fill_n(initial_counts.begin(), scales.size(), 0);
    const Buffer pairs = ReadScoredPairs(users);
    for (auto counter = counters.begin(); const ScoredPair pair : pairs.AsSpan<ScoredPair>()) {
      ++offsets[pair.slot + 1];
      counter->scores = ListScales(scales, pair.GetTrend());
      for (float& score : counter->scores) score *= pair.score;
      (counter++)->item_counts.store(std::bit_cast<uint64_t>(initial_counts),
                                     std::memory_order_relaxed);
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  }

  const UnpackedRows rows;
  const QueryBatch queries;
  const std::vector<TrendScales> scales;  // By exponent.
  std::vector<uint32_t> offsets;          // By slot, in `counters`.
  std::vector<Counter> counters;          // By pair of SampledUsers::scored_pairs.
  TopItems top_items;
};

// Scans the tiles of one column for the users whose counters or top items they can still change.
class ColumnRanker::Scan {
 public:
  Scan(const ColumnRanker& ranker, const StripeData& stripe, const Buffer& item_rows,
       std::string& item_counts)
      : users_(ranker.users_),
        shared_(*ranker.counters_),
        exponent_count_(shared_.scales.size()),
        stripe_(stripe),
        tiles_(ranker.layout_, stripe, item_rows, shared_.scales),
        item_counts_(item_counts) {
    for (uint32_t slot = 0; slot < users_.user_count(); ++slot) {
      User user = {.slot = slot, .quantization = shared_.queries.GetQuantization(slot)};
      UpdateCounters(0, user);
      if (FindMinimum(user.min_scores) < INFINITY) active_users_.push_back(user);
    }
    auto pair = stripe.sampled_pairs.AsSpan<SampledPair>().begin();
    const auto end = stripe.sampled_pairs.AsSpan<SampledPair>().end();
    for (User& user : active_users_) {
      while (pair != end && pair->slot < user.slot) ++pair;
      const auto first = pair;
      while (pair != end && pair->slot == user.slot) ++pair;
      user.pairs = {first, pair};
    }
    queries_.resize(active_users_.size());
    hits_.resize(active_users_.size());
  }

  void Run() {
    for (size_t tile = 0; tile < tiles_.size() && !active_users_.empty(); ++tile) {
      tiles_.UnpackTile(tile);
      const size_t hit_count =
          ScanTile(tiles_.GetQuantizedTile(), SelectQueries(tiles_.GetBounds(tile)), hits_.data());
      for (const TileHits& hits : std::span(hits_).first(hit_count))
        AddHits(tiles_.GetItems(tile), hits.item_mask, active_users_[hits.query_index]);
    }
  }

 private:
  struct User {
    uint32_t slot;
    Quantization quantization;
    ExponentFloats min_scores{};  // A lower score changes nothing.
    std::span<const SampledPair> pairs;
  };

  // Returns the users who need the tile, and retires those who need no later one either.
  std::span<const TileQuery> SelectQueries(const ItemTiles::Bounds& bounds) {
    uint32_t active_count = 0;
    size_t selected_count = 0;
    for (const User& user : active_users_) {
      const Quantization quantization = user.quantization;
      ExponentFloats min_dots;
      int is_active = 0;
      for (size_t index = 0; index < kMaxTrendExponentCount; ++index) {
        const float score = user.min_scores[index];
        const float low = score * bounds.min_inverse_scales[index];
        const float high = score * bounds.max_inverse_scales[index];
        min_dots[index] = low < high ? low : high;
        is_active |= quantization.norm * bounds.remaining_norms[index] >= score ? -1 : 0;
      }
      if (is_active == 0) continue;
      const float min_dot = FindMinimum(min_dots);
      queries_[selected_count] = {.values = shared_.queries.GetValues(user.slot),
                                  .initial_sum = -kItemValueOffset * quantization.value_sum,
                                  .scale = quantization.scale,
                                  .min_estimate = min_dot - quantization.BoundEstimateError(
                                                                bounds.norm, tiles_.GetErrorNorm()),
                                  .index = active_count};
      selected_count += quantization.norm * bounds.norm < min_dot ? 0 : 1;
      if (&active_users_[active_count++] != &user) active_users_[active_count - 1] = user;
    }
    active_users_.resize(active_count);
    return std::span(queries_).first(selected_count);
  }

  void AddHits(std::span<const ItemTiles::Item> items, uint64_t mask, User& user) {
    const bool is_listed = user.slot < users_.listed_user_count();
    const float* const features = shared_.queries.GetScorer(user.slot).GetFeatures().data();
    mask &= UINT64_MAX >> (kTileItemCount - items.size());
    size_t count = 0;
    for (uint64_t rest = mask; rest != 0; rest &= rest - 1)
      row_pairs_[count++] = {features, tiles_.GetFeatures(std::countr_zero(rest))};
    ComputeDots(std::span(row_pairs_).first(count), shared_.rows.rank, dots_.data());
    size_t score_count = 0;
    for (const float* dot = dots_.data(); mask != 0; mask &= mask - 1, ++dot) {
      const ItemTiles::Item& item = items[std::countr_zero(mask)];
      const auto pair = std::ranges::lower_bound(user.pairs, item.row, {}, &SampledPair::item);
      const bool is_known = pair != user.pairs.end() && pair->item == item.row;
      if (is_known && !pair->is_validation) continue;
      ExponentFloats scores = tiles_.GetScales(std::countr_zero(mask));
      for (float& score : scores) score *= *dot;
      scores_[score_count] = scores;
      for (size_t index = 0; is_listed && index < exponent_count_; ++index) {
        if (!(scores[index] >= user.min_scores[index])) continue;
        shared_.top_items.AddItem(user.slot * exponent_count_ + index, scores[index],
                                  item.row * users_.grid_size() + stripe_.index);
      }
      score_count += is_known ? 0 : 1;
    }
    UpdateCounters(score_count, user);
  }

  // Counts the first `score_count` items of scores_, and sets the user's min_scores.
  void UpdateCounters(size_t score_count, User& user) {
    ExponentFloats min_scores;
    min_scores.fill(INFINITY);
    for (size_t index = 0; user.slot < users_.listed_user_count() && index < exponent_count_;
         ++index) {
      min_scores[index] = shared_.top_items.GetMinScore(user.slot * exponent_count_ + index);
    }
    const size_t end = shared_.offsets[user.slot + 1];
    for (size_t pair_index = shared_.offsets[user.slot]; pair_index < end; ++pair_index) {
      const Counters::Counter& counter = shared_.counters[pair_index];
      uint64_t packed_counts = counter.item_counts.load(std::memory_order_relaxed);
      if (packed_counts == std::bit_cast<uint64_t>(kFullCounts)) continue;
      if (score_count > 0) packed_counts = CountItems(score_count, pair_index, packed_counts);
      const auto counts = std::bit_cast<ExponentCounts>(packed_counts);
      for (size_t index = 0; index < kMaxTrendExponentCount; ++index) {
        const float score = counts[index] < kRecallCutoff ? counter.scores[index] : INFINITY;
        min_scores[index] = score < min_scores[index] ? score : min_scores[index];
      }
    }
    user.min_scores = min_scores;
  }

  // Adds to the shared and the own counts of a pair, and returns the former.
  uint64_t CountItems(size_t score_count, size_t pair_index, uint64_t packed_counts) {
    Counters::Counter& counter = shared_.counters[pair_index];
    std::array<uint32_t, kMaxTrendExponentCount> added_counts{};
    for (const ExponentFloats& scores : std::span(scores_).first(score_count)) {
      for (size_t index = 0; index < kMaxTrendExponentCount; ++index)
        added_counts[index] += scores[index] >= counter.scores[index] ? 1 : 0;
    }
    if (added_counts == decltype(added_counts){}) return packed_counts;
    auto counts = std::bit_cast<ExponentCounts>(packed_counts);
    char* const own_counts = &item_counts_[pair_index * exponent_count_];
    for (size_t index = 0; index < exponent_count_; ++index) {
      const size_t added_count = added_counts[index];
      counts[index] = std::min(counts[index] + added_count, kRecallCutoff);
      own_counts[index] =
          static_cast<char>(std::min(own_counts[index] + added_count, kRecallCutoff));
    }
    packed_counts = std::bit_cast<uint64_t>(counts);
    counter.item_counts.store(packed_counts, std::memory_order_relaxed);
    return packed_counts;
  }

  const schema::SampledUsers& users_;
  Counters& shared_;
  const size_t exponent_count_;
  const StripeData& stripe_;
  ItemTiles tiles_;
  std::string& item_counts_;
  std::vector<User> active_users_;
  // Buffers for one tile.
  std::vector<TileQuery> queries_;
  std::vector<TileHits> hits_;
  std::array<RowPair, kTileItemCount> row_pairs_{};
  std::array<float, kTileItemCount> dots_{};
  std::array<ExponentFloats, kTileItemCount> scores_{};
};

ColumnRanker::ColumnRanker(const RowLayout& layout, const schema::SampledUsers& users)
    : layout_(layout), users_(users) {}

ColumnRanker::~ColumnRanker() = default;

void ColumnRanker::RankColumn(const StripeData& stripe, const Buffer& item_rows,
                              schema::Statistics& result) {
  if (!users_.has_scored_pairs()) {
    std::call_once(decoding_, [&] { user_rows_ = DecodeSampledUsers(layout_, users_); });
    return ScorePairs(stripe, item_rows, result);
  }
  std::call_once(decoding_, [&] { counters_ = std::make_unique<Counters>(layout_, users_); });
  std::string& item_counts = *result.mutable_preceding_item_counts();
  item_counts.resize(users_.scored_pairs().size() / sizeof(ScoredPair) * counters_->scales.size());
  Scan(*this, stripe, item_rows, item_counts).Run();
  counters_->top_items.WriteLists(result);
}

void ColumnRanker::ScorePairs(const StripeData& stripe, const Buffer& item_rows,
                              schema::Statistics& result) const {
  std::vector<float> user(layout_.padded_rank);
  std::vector<float> item(layout_.padded_rank);
  std::vector<ScoredPair> pairs;
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= users_.user_count()) break;
    if (!pair.is_validation) continue;
    UnpackFactors(layout_, user_rows_.data() + pair.slot * layout_.row_bytes, user.data());
    UnpackFactors(layout_, item_rows.data() + pair.item * layout_.row_bytes, item.data());
    const bool is_ranked = stripe.item_rating_counts.AsSpan<uint64_t>()[pair.item] > 0 &&
                           (pair.is_compared || !users_.ranks_only_compared_pairs());
    const Trend trend = GetValidatedTrend(stripe, pair.item);
    pairs.push_back(
        {.score = is_ranked ? ComputeDot(user, item) : -INFINITY,
         .trend_level = trend.level,
         .limit_level = trend.limit_level,
         .is_new_item = !pair.is_compared &&
                        std::ranges::binary_search(stripe.new_items.AsSpan<uint32_t>(), pair.item),
         .is_compared = pair.is_compared != 0,
         .slot = pair.slot});
  }
  result.set_scored_pairs(EncodeScoredPairs(std::move(pairs)));
}

}  // namespace dsgd
