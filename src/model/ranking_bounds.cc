#include "model/ranking_bounds.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <ranges>
#include <vector>

#include "model/ranking.h"
#include "model/rows/unpacked_rows.h"
#include "model/sampled_users.h"
#include "scoring/item_bounds.h"

namespace dsgd {
namespace {

using proto::model::PopularItem;

// Scores all popular items for a batch of users at a time. Its loops run over the users, so the
// compiler vectorizes them.
class PopularItemScorer {
 public:
  static constexpr size_t kBatchSize = 32;

  PopularItemScorer(const RowLayout& layout, const proto::model::Statistics& statistics)
      : layout_(layout) {
    std::vector<const PopularItem*> items(statistics.popular_items().pointer_begin(),
                                          statistics.popular_items().pointer_end());
    std::ranges::stable_sort(items, std::greater(), &PopularItem::rating_count);
    std::string rows;
    for (const PopularItem* item : items) {
      items_.push_back({item->rating_count(), item->slots()});
      rows += item->row();
    }
    scores_.resize(PadToLanes(items.size()) * kBatchSize);
    rows.resize(PadToLanes(items.size()) * layout.row_bytes);
    item_rows_ = UnpackRows(layout, std::as_bytes(std::span(rows)));
    for (size_t item = 0; item < items.size(); ++item) {
      item_magnitudes_.Include(ComputeMagnitudes(item_rows_, item));
    }
  }

  // Appends the bounds of the next users, whose `slots` are ascending.
  void AppendBounds(std::span<const uint32_t> slots, std::span<const std::byte> rows,
                    proto::model::SampledUsers& result) {
    const UnpackedRows users = UnpackRows(layout_, rows);
    MultiplyRows(users);
    const std::vector<size_t> popularity_ends = ExcludeTrainingItems(slots);
    const UserFloats last_scores = BoundLastScores();
    for (size_t user = 0; user < slots.size(); ++user) {
      // A ranking sums a score in another order. This covers the rounding up to kMaxRank.
      const ItemBounds magnitudes = ComputeMagnitudes(users, user);
      const float margin = 0x1p-12F * (magnitudes.norm * item_magnitudes_.norm + magnitudes.bias +
                                       item_magnitudes_.bias);
      // std::max also replaces a NaN.
      result.add_min_scores(std::max(kNoScore, last_scores[user] + users.biases[user] - margin));
      const size_t end = popularity_ends[user];
      const uint64_t last_count = end <= items_.size() ? items_[end - 1].rating_count : 0;
      result.add_min_rating_counts(std::nextafter(static_cast<float>(last_count), 0.0F));
    }
  }

 private:
  using UserFloats = std::array<float, kBatchSize>;
  static constexpr float kNoScore = -std::numeric_limits<float>::infinity();

  struct Item {
    uint64_t rating_count;
    std::span<const uint32_t> remaining_slots;
  };

  static ItemBounds ComputeMagnitudes(const UnpackedRows& rows, size_t index) {
    return ItemBounds::Compute(rows.GetView().GetFeatures(index), std::abs(rows.biases[index]));
  }

  void MultiplyRows(const UnpackedRows& users) {
    std::vector<float> transposed(users.rank * kBatchSize);
    for (size_t user = 0; user < users.biases.size(); ++user) {
      for (size_t k = 0; k < users.rank; ++k) {
        transposed[k * kBatchSize + user] = users.features[user * users.rank + k];
      }
    }
    MultiplyMatrices({.row_count = item_rows_.biases.size(),
                      .inner_count = users.rank,
                      .column_count = kBatchSize,
                      .left = item_rows_.features.data(),
                      .right = transposed.data(),
                      .output = scores_.data()});
  }

  // Returns by user the number of items up to the last one of its ranking by popularity.
  std::vector<size_t> ExcludeTrainingItems(std::span<const uint32_t> slots) {
    std::vector<size_t> ends(slots.size(), kRecallCutoff);
    for (size_t item = 0; item < items_.size(); ++item) {
      for (auto& rest = items_[item].remaining_slots; !rest.empty() && rest[0] <= slots.back();
           rest = rest.subspan(1)) {
        const size_t user = std::ranges::lower_bound(slots, rest[0]) - slots.begin();
        if (slots[user] != rest[0]) continue;
        scores_[item * kBatchSize + user] = kNoScore;
        ends[user] += item < ends[user] ? 1 : 0;
      }
    }
    return ends;
  }

  // Ranks only the best item of each group, which is much cheaper and almost as tight.
  UserFloats BoundLastScores() const {
    constexpr size_t kGroupCount = 64;
    UserFloats no_scores;
    no_scores.fill(kNoScore);
    std::vector<UserFloats> best_scores(kRecallCutoff, no_scores);
    for (size_t group = 0; group < kGroupCount; ++group) {
      UserFloats maxima = no_scores;
      for (size_t item = group; item < items_.size(); item += kGroupCount) {
        for (size_t user = 0; user < kBatchSize; ++user) {
          maxima[user] =
              std::max(maxima[user], scores_[item * kBatchSize + user] + item_rows_.biases[item]);
        }
      }
      for (UserFloats& best : best_scores) {
        for (size_t user = 0; user < kBatchSize; ++user) {
          const float previous = best[user];
          const float added = maxima[user];
          best[user] = std::max(previous, added);
          maxima[user] = std::min(previous, added);
        }
      }
    }
    return best_scores.back();
  }

  const RowLayout layout_;
  std::vector<Item> items_;  // By descending rating count.
  UnpackedRows item_rows_;   // Padded with rows of zeros.
  ItemBounds item_magnitudes_{.bias = 0};
  std::vector<float> scores_;  // By item and then by user, without biases.
};

}  // namespace

void AddPopularItems(const RowLayout& layout, uint32_t grid_size, uint32_t user_count,
                     const StripeData& stripe, const Buffer& item_rows,
                     proto::model::Statistics& statistics) {
  constexpr uint32_t kUsersPerItem = 16;  // The items then add little to the users' rows.
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  std::vector<uint32_t> items(
      std::min<size_t>(counts.size(), (user_count - 1) / kUsersPerItem / grid_size + 1));
  const auto get_rank = [&](uint32_t item) { return std::pair(counts[item], item); };
  std::ranges::partial_sort_copy(std::views::iota(0U, static_cast<uint32_t>(counts.size())), items,
                                 std::greater(), get_rank, get_rank);
  std::vector<PopularItem*> added_items(counts.size());
  for (const uint32_t item : items) {
    if (counts[item] == 0) break;  // Only a refit trains it, and its ranking ignores the row.
    PopularItem* const added = added_items[item] = statistics.add_popular_items();
    added->set_key(uint64_t{stripe.index} << 32 | item);
    added->set_row(item_rows.Slice(item * layout.row_bytes, layout.row_bytes).AsText());
    added->set_rating_count(counts[item]);
  }
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= user_count) break;
    PopularItem* const added = added_items.at(pair.item);
    if (added != nullptr && !pair.is_validation) added->add_slots(pair.slot);
  }
}

proto::model::SampledUsers PlanRanking(const RowLayout& layout, const DatasetSummary& summary,
                                       const proto::model::Statistics& statistics) {
  proto::model::SampledUsers users = EncodeSampledUsers(layout, summary, statistics);
  const Buffer rows = DecodeSampledUsers(layout, users);
  const std::span<const uint32_t> slots = statistics.sampled_rows().slots();
  PopularItemScorer scorer(layout, statistics);
  for (size_t first = 0; first < slots.size(); first += PopularItemScorer::kBatchSize) {
    const size_t count = std::min(slots.size() - first, PopularItemScorer::kBatchSize);
    scorer.AppendBounds(
        slots.subspan(first, count),
        rows.AsSpan<std::byte>().subspan(first * layout.row_bytes, count * layout.row_bytes),
        users);
  }
  return users;
}

}  // namespace dsgd
