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

// What the scans of all columns share.
struct ColumnRanker::Counters {
  // A candidate pair at one exponent.
  struct Counter {
    float score = 0;
    uint16_t pair_offset = 0;  // From the user's entry in first_pair_indices.
    uint8_t exponent_index = 0;
    // A lower bound of the preceding items in all results so far. Increments may be lost.
    std::atomic<uint8_t> item_count = 0;
  };

  Counters(const RowLayout& layout, const schema::SampledUsers& users)
      : rows(UnpackRows(layout, DecodeSampledUsers(layout, users).AsSpan<std::byte>())),
        queries(Similarity::kPrediction, rows.GetView()),
        scales(users.trend_exponents().begin(), users.trend_exponents().end()),
        offsets(users.user_count() + 2),
        first_pair_indices(users.user_count(), UINT32_MAX),
        top_items(users.listed_user_count() * scales.size()) {
    RequireValid(scales.size() <= kMaxTrendExponentCount, "ranking", "number of trend exponents");
    // The candidates are listed twice, since they take more memory than the counters.
    for (int index = 0; index < users.trend_exponents_size(); ++index) {
      for (const CandidatePair& pair : ListCandidatePairs(users, index)) {
        ++offsets[pair.slot + 2];
        first_pair_indices[pair.slot] = std::min(first_pair_indices[pair.slot], pair.pair_index);
      }
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    counters = std::vector<Counter>(offsets.back());
    for (int index = 0; index < users.trend_exponents_size(); ++index) {
      for (const CandidatePair& pair : ListCandidatePairs(users, index)) {
        Counter& counter = counters[offsets[pair.slot + 1]++];
        counter.score = pair.score;
        counter.pair_offset = pair.pair_index - first_pair_indices[pair.slot];
        counter.exponent_index = index;
      }
    }
  }

  std::span<Counter> GetCounters(uint32_t slot) {
    return std::span(counters).subspan(offsets[slot], offsets[slot + 1] - offsets[slot]);
  }

  const UnpackedRows rows;
  const QueryBatch queries;
  const std::vector<TrendScales> scales;     // By exponent.
  std::vector<uint32_t> offsets;             // By slot, in `counters`.
  std::vector<uint32_t> first_pair_indices;  // By slot. SetScoredPairs has kept only candidates.
  std::vector<Counter> counters;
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
      if (std::ranges::min(user.min_scores) < INFINITY) active_users_.push_back(user);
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
      float min_dot = INFINITY;
      bool is_active = false;
      for (size_t index = 0; index < exponent_count_; ++index) {
        const float score = user.min_scores[index];
        min_dot = std::min({min_dot, score * bounds.min_inverse_scales[index],
                            score * bounds.max_inverse_scales[index]});
        is_active |= quantization.norm * bounds.remaining_norms[index] >= score;
      }
      if (!is_active) continue;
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
      for (size_t index = 0; index < exponent_count_; ++index) {
        const float score = *dot * shared_.scales[index].GetScale(item.trend_level);
        scores_[index][score_count] = score;
        if (!is_listed) continue;
        shared_.top_items.AddItem(user.slot * exponent_count_ + index, score,
                                  item.row * users_.grid_size() + stripe_.index);
      }
      score_count += is_known ? 0 : 1;
    }
    UpdateCounters(score_count, user);
  }

  // Counts the first `score_count` items of scores_, and sets the user's min_scores.
  void UpdateCounters(size_t score_count, User& user) {
    user.min_scores.fill(INFINITY);
    for (size_t index = 0; user.slot < users_.listed_user_count() && index < exponent_count_;
         ++index) {
      user.min_scores[index] = shared_.top_items.GetMinScore(user.slot * exponent_count_ + index);
    }
    for (Counters::Counter& counter : shared_.GetCounters(user.slot)) {
      const size_t previous_count = counter.item_count.load(std::memory_order_relaxed);
      if (previous_count >= kRecallCutoff) continue;
      const size_t added_count =
          std::ranges::count_if(std::span(scores_[counter.exponent_index]).first(score_count),
                                [&](float score) { return score >= counter.score; });
      if (added_count > 0) {
        counter.item_count.store(previous_count + added_count, std::memory_order_relaxed);
        const size_t pair_index = shared_.first_pair_indices[user.slot] + counter.pair_offset;
        char& own_count = item_counts_[pair_index * exponent_count_ + counter.exponent_index];
        own_count = static_cast<char>(std::min(own_count + added_count, kRecallCutoff));
      }
      float& min_score = user.min_scores[counter.exponent_index];
      if (previous_count + added_count < kRecallCutoff)
        min_score = std::min(min_score, counter.score);
    }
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
  std::array<std::array<float, kTileItemCount>, kMaxTrendExponentCount> scores_{};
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
    pairs.push_back(
        {.score = is_ranked ? ComputeDot(user, item) : -INFINITY,
         .trend_level = GetValidatedLevel(stripe, pair.item),
         .is_new_item = !pair.is_compared &&
                        std::ranges::binary_search(stripe.new_items.AsSpan<uint32_t>(), pair.item),
         .is_compared = pair.is_compared != 0,
         .slot = pair.slot});
  }
  result.set_scored_pairs(EncodeScoredPairs(std::move(pairs)));
}

}  // namespace dsgd
