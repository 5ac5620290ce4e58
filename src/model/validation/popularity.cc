#include "model/validation/popularity.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "model/ranking.h"
#include "scoring/top_k.h"

namespace dsgd {
namespace {

using proto::model::PopularItem;
using proto::model::Ranking;

struct Candidate {
  double score;
  uint32_t row;  // In the ids of its ranking.
  uint32_t slot : 31;
  uint32_t is_relevant : 1 = 0;
};

std::vector<Candidate> ReadCandidates(const Ranking& ranking) {
  std::vector<Candidate> candidates(ranking.candidates().size() / sizeof(Candidate));
  std::copy_n(ranking.candidates().data(), candidates.size() * sizeof(Candidate),
              reinterpret_cast<char*>(candidates.data()));
  return candidates;
}

// Appends the ids of `ranking` to `ids`, and returns its candidates with rows of `ids`.
std::vector<Candidate> ReadCandidates(const Ranking& ranking, IdColumn& ids) {
  std::vector<Candidate> candidates = ReadCandidates(ranking);
  if (candidates.empty()) return candidates;
  const IdColumn own_ids = IdColumn::Decode(Buffer::CopyFrom(ranking.item_ids()));
  for (Candidate& candidate : candidates) {
    if (candidate.row >= own_ids.size()) {
      throw Error(ErrorCode::kCorruption, "a ranking has row {}, but only {} ids", candidate.row,
                  own_ids.size());
    }
    candidate.row += static_cast<uint32_t>(ids.size());
  }
  for (size_t row = 0; row < own_ids.size(); ++row) ids.Append(own_ids[row]);
  return candidates;
}

// Stores only the ids in use, in the order of their first use.
void WriteCandidates(std::vector<Candidate> candidates, RankingOrder order, Ranking& ranking) {
  IdColumn ids;
  std::vector<uint32_t> new_rows(order.row_ids->size(), UINT32_MAX);
  for (Candidate& candidate : candidates) {
    if (new_rows[candidate.row] == UINT32_MAX) {
      new_rows[candidate.row] = static_cast<uint32_t>(ids.size());
      ids.Append((*order.row_ids)[candidate.row]);
    }
    candidate.row = new_rows[candidate.row];
  }
  ranking.set_candidates(Buffer::FromVector(std::move(candidates)).AsText());
  ranking.set_item_ids(ids.Encode().AsText());
  ranking.set_item_id_type(static_cast<uint32_t>(order.id_type));
}

// Returns the first kRecallCutoff of each slot. All are sorted by slot, and then best first.
std::vector<Candidate> MergeCandidates(std::span<const Candidate> left,
                                       std::span<const Candidate> right, RankingOrder order) {
  const auto is_before = [&](const Candidate& first, const Candidate& second) {
    if (first.slot != second.slot) return first.slot < second.slot;
    return order(ScoredRow{first.score, first.row}, ScoredRow{second.score, second.row});
  };
  std::vector<Candidate> best;
  best.reserve(left.size() + right.size());
  while (!left.empty() || !right.empty()) {
    auto& source = left.empty() || (!right.empty() && is_before(right[0], left[0])) ? right : left;
    if (best.size() < kRecallCutoff || best[best.size() - kRecallCutoff].slot != source[0].slot) {
      best.push_back(source[0]);
    }
    source = source.subspan(1);
  }
  return best;
}

// The training items of each slot in a column.
class TrainingRows {
 public:
  TrainingRows(const StripeData& stripe, size_t slot_count) : offsets_(slot_count + 1) {
    for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
      if (pair.slot >= slot_count) break;
      if (pair.is_validation) continue;
      rows_.push_back(pair.item);
      ++offsets_[pair.slot + 1];
    }
    std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin());
  }

  std::span<const uint32_t> GetRows(size_t slot) const {
    return std::span(rows_).subspan(offsets_[slot], offsets_[slot + 1] - offsets_[slot]);
  }

 private:
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> rows_;
};

// Adds the stripe's validation pairs to its `best` candidates.
Ranking CreateRanking(const StripeData& stripe, size_t slot_count, RankingOrder order,
                      std::vector<Candidate> best) {
  Ranking ranking;
  auto& relevant_counts = *ranking.mutable_relevant_counts();
  relevant_counts.resize(static_cast<int>(slot_count), 0);
  const auto get_slot = [](const Candidate& candidate) -> uint32_t { return candidate.slot; };
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= slot_count) break;
    if (!pair.is_validation) continue;
    ++relevant_counts[static_cast<int>(pair.slot)];
    for (Candidate& candidate : std::ranges::equal_range(best, pair.slot, {}, get_slot)) {
      if (candidate.row == pair.item) candidate.is_relevant = 1;
    }
  }
  WriteCandidates(std::move(best), order, ranking);
  return ranking;
}

}  // namespace

void AddPopularItems(uint32_t grid_size, uint32_t user_count, const StripeData& stripe,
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
    PopularItem* const added = added_items[item] = statistics.add_popular_items();
    added->set_key(uint64_t{stripe.index} << 32 | item);
    added->set_rating_count(counts[item]);
  }
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= user_count) break;
    PopularItem* const added = added_items.at(pair.item);
    if (added != nullptr && !pair.is_validation) added->add_slots(pair.slot);
  }
}

void BoundRatingCounts(const proto::model::Statistics& statistics,
                       proto::model::SampledUsers& users) {
  std::vector<const PopularItem*> items(statistics.popular_items().pointer_begin(),
                                        statistics.popular_items().pointer_end());
  std::ranges::sort(items, std::greater(), &PopularItem::rating_count);
  // By slot: the number of items up to the last one of its ranking.
  std::vector<size_t> ends(users.user_count(), kRecallCutoff);
  for (size_t index = 0; index < items.size(); ++index) {
    for (const uint32_t slot : items[index]->slots())
      ends.at(slot) += index < ends.at(slot) ? 1 : 0;
  }
  for (const size_t end : ends) {
    const uint64_t last_count = end <= items.size() ? items[end - 1]->rating_count() : 0;
    users.add_min_rating_counts(std::nextafter(static_cast<float>(last_count), 0.0F));
  }
}

Ranking RankByPopularity(const StripeData& stripe, const proto::model::SampledUsers& users,
                         IdType item_id_type) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const RankingOrder order{item_id_type, &ids};
  const TrainingRows training(stripe, users.user_count());
  size_t max_excluded_count = 0;
  for (uint32_t slot = 0; slot < users.user_count(); ++slot)
    max_excluded_count = std::max(max_excluded_count, training.GetRows(slot).size());
  const PopularityRanking popularity(stripe.item_rating_counts.AsSpan<uint64_t>(), order,
                                     kRecallCutoff + max_excluded_count);
  std::vector<float> min_counts(users.min_rating_counts().begin(), users.min_rating_counts().end());
  min_counts.resize(users.user_count());
  std::vector<Candidate> best;
  for (uint32_t slot = 0; slot < users.user_count(); ++slot) {
    for (const auto [score, row] :
         popularity.SelectRows(kRecallCutoff, training.GetRows(slot), min_counts[slot])) {
      best.push_back({score, row, slot});
    }
  }
  return CreateRanking(stripe, users.user_count(), order, std::move(best));
}

void MergeRanking(const Ranking& addend, Ranking& sum) {
  IdColumn ids;
  const std::vector<Candidate> previous = ReadCandidates(sum, ids);
  const std::vector<Candidate> added = ReadCandidates(addend, ids);
  // A ranking that was never written has no type.
  const RankingOrder order{static_cast<IdType>(std::max(sum.item_id_type(), addend.item_id_type())),
                           &ids};
  WriteCandidates(MergeCandidates(previous, added, order), order, sum);
  auto& counts = *sum.mutable_relevant_counts();
  counts.resize(std::max(counts.size(), addend.relevant_counts_size()), 0);
  std::ranges::transform(addend.relevant_counts(), counts, counts.begin(), std::plus());
}

std::vector<RankingHits> ListPopularityHits(const Ranking& ranking) {
  std::vector<RankingHits> slots;
  const std::vector<Candidate> candidates = ReadCandidates(ranking);
  auto candidate = candidates.begin();
  for (const uint64_t relevant_count : ranking.relevant_counts()) {
    RankingHits hits{.relevant_count = relevant_count};
    for (size_t position = 0; candidate != candidates.end() && candidate->slot == slots.size();
         ++candidate, ++position) {
      if (candidate->is_relevant) hits.positions.push_back(position);
    }
    slots.push_back(std::move(hits));
  }
  return slots;
}

}  // namespace dsgd
