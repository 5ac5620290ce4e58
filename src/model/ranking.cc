#include "model/ranking.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <limits>
#include <map>
#include <numeric>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "base/error.h"
#include "model/rows/row_math.h"
#include "model/sampled_users.h"
#include "scoring/item_index.h"
#include "scoring/metrics.h"

namespace dsgd {
namespace {

using proto::model::Ranking;

constexpr size_t kNdcgCutoff = 10;
constexpr size_t kRecallCutoff = 20;
// A column is searched in pieces of this many factors, which bounds the memory of a thread.
constexpr size_t kPieceFactorCount = size_t{1} << 19;

struct Candidate {
  double score;
  uint32_t row;  // In the ids of its ranking.
  uint32_t slot : 31;
  uint32_t is_relevant : 1;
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

// A sampled user's items in one column, in ascending order.
struct SlotItems {
  std::vector<uint32_t> training;
  std::vector<uint32_t> validation;
};

std::vector<SlotItems> GroupSampledPairs(const StripeData& stripe, size_t slot_count) {
  std::vector<SlotItems> slots(slot_count);
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= slot_count) break;
    SlotItems& items = slots[pair.slot];
    (pair.is_validation != 0 ? items.validation : items.training).push_back(pair.item);
  }
  return slots;
}

// select_rows(slot) returns the slot's best rows, best first.
template <typename SelectRows>
Ranking CreateRanking(const std::vector<SlotItems>& slots, RankingOrder order,
                      const SelectRows& select_rows) {
  Ranking ranking;
  std::vector<Candidate> candidates;
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    const std::vector<uint32_t>& relevant_rows = slots[slot].validation;
    ranking.add_relevant_counts(relevant_rows.size());
    for (const auto [score, row] : select_rows(slot)) {
      candidates.push_back({score, row, slot, std::ranges::binary_search(relevant_rows, row)});
    }
  }
  WriteCandidates(std::move(candidates), order, ranking);
  return ranking;
}

std::vector<RankingHits> ListHits(const Ranking& ranking) {
  std::vector<RankingHits> slots;
  const std::vector<Candidate> candidates = ReadCandidates(ranking);
  auto candidate = candidates.begin();
  for (const uint64_t relevant_count : ranking.relevant_counts()) {
    RankingHits hits{.relevant_count = relevant_count};
    for (size_t position = 0; candidate != candidates.end() && candidate->slot == slots.size();
         ++position, ++candidate) {
      if (candidate->is_relevant) hits.positions.push_back(position);
    }
    slots.push_back(std::move(hits));
  }
  return slots;
}

// Returns by slot a float below the last score of a complete ranking.
google::protobuf::RepeatedField<float> ListLowerBounds(const Ranking& ranking) {
  constexpr float kNoBound = -std::numeric_limits<float>::infinity();
  google::protobuf::RepeatedField<float> bounds;
  bounds.resize(ranking.relevant_counts_size(), kNoBound);
  const std::vector<Candidate> candidates = ReadCandidates(ranking);
  for (size_t first = 0; first + kRecallCutoff <= candidates.size(); ++first) {
    const Candidate& last = candidates[first + kRecallCutoff - 1];
    if (last.slot != candidates[first].slot) continue;
    bounds[last.slot] = std::nextafter(static_cast<float>(last.score), kNoBound);
  }
  return bounds;
}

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
  std::map<uint32_t, proto::model::PopularItem*> added_items;
  for (const uint32_t item : items) {
    proto::model::PopularItem* const added = added_items[item] = statistics.add_popular_items();
    added->set_key(uint64_t{stripe.index} << 32 | item);
    added->set_row(item_rows.Slice(item * layout.row_bytes, layout.row_bytes).AsText());
    added->set_rating_count(counts[item]);
  }
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= user_count) break;
    const auto added = added_items.find(pair.item);
    if (added != added_items.end() && !pair.is_validation) added->second->add_slots(pair.slot);
  }
}

proto::model::SampledUsers PlanRanking(const RowLayout& layout, const DatasetSummary& summary,
                                       const proto::model::Statistics& statistics) {
  proto::model::SampledUsers users = EncodeSampledUsers(layout, summary, statistics);
  std::unordered_map<uint32_t, uint32_t> user_indices;
  for (const proto::model::SampledRow& sampled : statistics.sampled_rows()) {
    user_indices.emplace(sampled.slot(), user_indices.size());
  }
  std::string rows;
  std::vector<uint64_t> counts;
  std::vector<SampledPair> pairs;
  for (const proto::model::PopularItem& item : statistics.popular_items()) {
    for (const uint32_t slot : item.slots()) {
      const auto user = user_indices.find(slot);
      if (user == user_indices.end()) continue;
      pairs.push_back({user->second, static_cast<uint32_t>(counts.size()), 0});
    }
    rows += item.row();
    counts.push_back(item.rating_count());
  }
  std::vector<uint64_t> ids(counts.size());
  std::iota(ids.begin(), ids.end(), 0);
  const StripeData column{.item_ids = IdColumn(std::move(ids)).Encode(),
                          .item_rating_counts = Buffer::FromVector(std::move(counts)),
                          .sampled_pairs = Buffer::FromVector(std::move(pairs))};
  *users.mutable_min_scores() = ListLowerBounds(
      ScoreRanker(layout, users, IdType::kInt64).RankColumn(column, Buffer::CopyFrom(rows)));
  *users.mutable_min_rating_counts() =
      ListLowerBounds(RankByPopularity(column, users, IdType::kInt64));
  return users;
}

ScoreRanker::UnpackedRows::UnpackedRows(const RowLayout& layout, std::span<const std::byte> rows)
    : biases(rows.size() / layout.row_bytes), features(biases.size() * layout.padded_rank) {
  for (size_t index = 0; index < biases.size(); ++index) {
    const std::byte* row = &rows[index * layout.row_bytes];
    biases[index] = layout.GetState(row).bias;
    UnpackFactors(layout, row, &features[index * layout.padded_rank]);
  }
}

ScoreRanker::ScoreRanker(const RowLayout& layout, const proto::model::SampledUsers& users,
                         IdType item_id_type)
    : layout_(layout),
      item_id_type_(item_id_type),
      users_(layout, DecodeSampledUsers(layout, users).AsSpan<std::byte>()),
      queries_(Similarity::kPrediction, {layout.padded_rank, users_.features, users_.biases}),
      thresholds_(users.min_scores().begin(), users.min_scores().end()) {
  thresholds_.resize(queries_.size(), kLowestScore);
}

Ranking ScoreRanker::RankColumn(const StripeData& stripe, const Buffer& item_rows) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const RankingOrder order{item_id_type_, &ids};
  const std::vector<SlotItems> slots = GroupSampledPairs(stripe, queries_.size());
  std::vector<TopEntries<ScoredRow>> best_rows;
  best_rows.reserve(slots.size());
  std::unique_lock lock(mutex_);
  for (const double threshold : thresholds_)
    best_rows.emplace_back(kRecallCutoff, order, threshold);
  lock.unlock();

  std::vector<std::vector<uint32_t>> excluded_rows(slots.size());
  std::vector<ItemFilter> filters(slots.size());
  const uint32_t piece_size = kPieceFactorCount / layout_.padded_rank;
  for (uint32_t first = 0; first < ids.size(); first += piece_size) {
    const size_t end = std::min<size_t>(first + piece_size, ids.size());
    IdColumn piece_ids;
    for (size_t row = first; row < end; ++row) piece_ids.Append(ids[row]);
    const UnpackedRows items(
        layout_, item_rows.AsSpan<std::byte>().subspan(first * layout_.row_bytes,
                                                       (end - first) * layout_.row_bytes));
    for (size_t slot = 0; slot < slots.size(); ++slot) {
      const std::vector<uint32_t>& rows = slots[slot].training;
      excluded_rows[slot].assign(std::ranges::lower_bound(rows, first),
                                 std::ranges::lower_bound(rows, end));
      for (uint32_t& row : excluded_rows[slot]) row -= first;
      filters[slot] = {excluded_rows[slot], best_rows[slot].GetThreshold()};
    }
    const ItemIndex index(Similarity::kPrediction,
                          {layout_.padded_rank, items.features, items.biases},
                          {item_id_type_, &piece_ids});
    const auto rankings = index.Search(queries_, kRecallCutoff, filters);
    for (size_t slot = 0; slot < slots.size(); ++slot) {
      for (const auto [score, row] : rankings[slot]) best_rows[slot].Add({score, first + row});
    }
  }

  lock.lock();
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    thresholds_[slot] = std::max(thresholds_[slot], best_rows[slot].GetThreshold());
  }
  lock.unlock();
  return CreateRanking(slots, order,
                       [&](uint32_t slot) { return std::move(best_rows[slot]).TakeSorted(); });
}

Ranking RankByPopularity(const StripeData& stripe, const proto::model::SampledUsers& users,
                         IdType item_id_type) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const RankingOrder order{item_id_type, &ids};
  const PopularityRanking popularity(stripe.item_rating_counts.AsSpan<uint64_t>(), order);
  const std::vector<SlotItems> slots = GroupSampledPairs(stripe, users.user_count());
  return CreateRanking(slots, order, [&](uint32_t slot) {
    std::vector<ScoredRow> rows = popularity.SelectRows(kRecallCutoff, slots[slot].training);
    if (std::cmp_less(slot, users.min_rating_counts_size())) {
      const float min_count = users.min_rating_counts(static_cast<int>(slot));
      std::erase_if(rows, [&](ScoredRow row) { return row.score < min_count; });
    }
    return rows;
  });
}

void MergeRanking(const Ranking& addend, Ranking& sum) {
  IdColumn ids;
  const std::vector<Candidate> previous = ReadCandidates(sum, ids);
  const std::vector<Candidate> added = ReadCandidates(addend, ids);
  // A ranking that was never written has no type.
  const RankingOrder order{static_cast<IdType>(std::max(sum.item_id_type(), addend.item_id_type())),
                           &ids};
  std::vector<Candidate> merged;
  merged.reserve(previous.size() + added.size());
  std::ranges::merge(
      previous, added, std::back_inserter(merged), [&](Candidate left, Candidate right) {
        if (left.slot != right.slot) return left.slot < right.slot;
        return order(ScoredRow{left.score, left.row}, ScoredRow{right.score, right.row});
      });
  std::vector<Candidate> kept;
  for (size_t index = 0; index < merged.size(); ++index) {
    if (index < kRecallCutoff || merged[index - kRecallCutoff].slot != merged[index].slot) {
      kept.push_back(merged[index]);
    }
  }
  WriteCandidates(std::move(kept), order, sum);
  auto& counts = *sum.mutable_relevant_counts();
  counts.resize(std::max(counts.size(), addend.relevant_counts_size()), 0);
  for (int slot = 0; slot < addend.relevant_counts_size(); ++slot) {
    counts[slot] += addend.relevant_counts(slot);
  }
}

std::vector<float> ComputeUserNdcgs(const Ranking& ranking) {
  std::vector<float> ndcgs;
  for (const RankingHits& hits : ListHits(ranking)) {
    ndcgs.push_back(static_cast<float>(hits.ComputeNdcg(kNdcgCutoff)));
  }
  return ndcgs;
}

proto::model::RankingMetrics ComputeRankingMetrics(const Ranking& ranking) {
  double ndcg_sum = 0;
  double recall_sum = 0;
  double user_count = 0;
  for (const RankingHits& hits : ListHits(ranking)) {
    ndcg_sum += hits.ComputeNdcg(kNdcgCutoff);
    recall_sum += hits.ComputeRecall(kRecallCutoff);
    user_count += hits.relevant_count > 0 ? 1 : 0;
  }
  proto::model::RankingMetrics metrics;
  metrics.set_ndcg_at_10(ndcg_sum / std::max(user_count, 1.0));
  metrics.set_recall_at_20(recall_sum / std::max(user_count, 1.0));
  return metrics;
}

}  // namespace dsgd
