#include "model/ranking.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "model/sampled_users.h"
#include "scoring/item_index.h"

namespace dsgd {
namespace {

using proto::model::Ranking;

// A column is searched in pieces of this many factors, which bounds the memory of a thread.
constexpr size_t kPieceFactorCount = size_t{1} << 19;

struct Candidate {
  double score;
  uint32_t row;  // In the ids of its ranking.
  uint32_t slot : 29;
  uint32_t is_relevant : 1 = 0;
  uint32_t is_relevant_and_new : 1 = 0;
  uint32_t is_compared : 1 = 0;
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

// The training items of each slot among the rows [first, end) of a column, counted from `first`.
class TrainingRows {
 public:
  TrainingRows(const StripeData& stripe, size_t slot_count, uint32_t first, size_t end)
      : offsets_(slot_count + 1) {
    for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
      if (pair.slot >= slot_count) break;
      if (pair.is_validation || pair.item < first || pair.item >= end) continue;
      rows_.push_back(pair.item - first);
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
  auto& new_item_counts = *ranking.mutable_new_item_counts();
  new_item_counts.resize(relevant_counts.size(), 0);
  auto& compared_counts = *ranking.mutable_compared_counts();
  const auto get_slot = [](const Candidate& candidate) -> uint32_t { return candidate.slot; };
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    if (pair.slot >= slot_count) break;
    if (!pair.is_validation) continue;
    if (pair.is_compared) compared_counts.resize(relevant_counts.size(), 0);
    ++(pair.is_compared ? compared_counts : relevant_counts)[static_cast<int>(pair.slot)];
    const bool is_new = !pair.is_compared &&
                        std::ranges::binary_search(stripe.new_items.AsSpan<uint32_t>(), pair.item);
    new_item_counts[static_cast<int>(pair.slot)] += is_new ? 1 : 0;
    for (Candidate& candidate : std::ranges::equal_range(best, pair.slot, {}, get_slot)) {
      if (candidate.row != pair.item) continue;
      candidate.is_relevant = !pair.is_compared;
      candidate.is_compared = pair.is_compared;
      candidate.is_relevant_and_new = is_new;
    }
  }
  WriteCandidates(std::move(best), order, ranking);
  return ranking;
}

void AddCounts(const google::protobuf::RepeatedField<uint64_t>& added,
               google::protobuf::RepeatedField<uint64_t>& counts) {
  counts.resize(std::max(counts.size(), added.size()), 0);
  for (int slot = 0; slot < added.size(); ++slot) counts[slot] += added[slot];
}

}  // namespace

ScoreRanker::ScoreRanker(const RowLayout& layout, const proto::model::SampledUsers& users,
                         IdType item_id_type)
    : layout_(layout),
      item_id_type_(item_id_type),
      users_(UnpackRows(layout, DecodeSampledUsers(layout, users).AsSpan<std::byte>())),
      queries_(Similarity::kPrediction, users_.GetView()),
      thresholds_(users.min_scores().begin(), users.min_scores().end()) {
  thresholds_.resize(queries_.size(), kLowestScore);
}

Ranking ScoreRanker::RankColumn(const StripeData& stripe, const Buffer& item_rows,
                                std::span<const uint64_t> rating_counts) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const RankingOrder order{item_id_type_, &ids};
  std::vector<Candidate> best;
  std::vector<ItemFilter> filters(queries_.size());
  const uint32_t piece_size = kPieceFactorCount / layout_.padded_rank;
  for (uint32_t first = 0; first < ids.size(); first += piece_size) {
    const size_t end = std::min<size_t>(first + piece_size, ids.size());
    IdColumn piece_ids;
    for (size_t row = first; row < end; ++row) piece_ids.Append(ids[row]);
    UnpackedRows items =
        UnpackRows(layout_, item_rows.AsSpan<std::byte>().subspan(
                                first * layout_.row_bytes, (end - first) * layout_.row_bytes));
    for (size_t row = first; row < std::min(end, rating_counts.size()); ++row) {
      if (rating_counts[row] == 0)
        std::fill_n(&items.features[(row - first) * items.rank], items.rank, 0.0F);
    }
    const TrainingRows training(stripe, filters.size(), first, end);
    std::unique_lock lock(mutex_);
    for (size_t slot = 0; slot < filters.size(); ++slot) {
      filters[slot] = {training.GetRows(slot), thresholds_[slot]};
    }
    lock.unlock();
    const ItemIndex index(Similarity::kPrediction, items.GetView(), {item_id_type_, &piece_ids});
    const auto rankings = index.Search(queries_, kRecallCutoff, filters);
    std::vector<Candidate> added;
    for (uint32_t slot = 0; slot < filters.size(); ++slot) {
      for (const auto [score, row] : rankings[slot]) added.push_back({score, first + row, slot});
    }
    best = MergeCandidates(best, added, order);
    lock.lock();
    for (size_t index = kRecallCutoff - 1; index < best.size(); ++index) {
      const Candidate last = best[index];
      if (best[index + 1 - kRecallCutoff].slot != last.slot) continue;
      thresholds_[last.slot] = std::max(thresholds_[last.slot], last.score);
    }
  }
  return CreateRanking(stripe, filters.size(), order, std::move(best));
}

Ranking RankByPopularity(const StripeData& stripe, const proto::model::SampledUsers& users,
                         IdType item_id_type) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const RankingOrder order{item_id_type, &ids};
  const TrainingRows training(stripe, users.user_count(), 0, ids.size());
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
  AddCounts(addend.relevant_counts(), *sum.mutable_relevant_counts());
  AddCounts(addend.new_item_counts(), *sum.mutable_new_item_counts());
  AddCounts(addend.compared_counts(), *sum.mutable_compared_counts());
}

std::vector<RankingHits> ListHits(const Ranking& ranking, Relevance relevance) {
  const bool needs_new_items = relevance == Relevance::kNewItems;
  const bool needs_compared = relevance == Relevance::kComparedPairs;
  std::vector<RankingHits> slots;
  const std::vector<Candidate> candidates = ReadCandidates(ranking);
  auto candidate = candidates.begin();
  for (const uint64_t relevant_count : needs_compared    ? ranking.compared_counts()
                                       : needs_new_items ? ranking.new_item_counts()
                                                         : ranking.relevant_counts()) {
    RankingHits hits{.relevant_count = relevant_count};
    for (size_t position = 0; candidate != candidates.end() && candidate->slot == slots.size();
         ++candidate) {
      if (needs_compared ? candidate->is_relevant : candidate->is_compared) continue;
      if (needs_new_items ? candidate->is_relevant_and_new
                          : candidate->is_relevant || candidate->is_compared)
        hits.positions.push_back(position);
      ++position;
    }
    slots.push_back(std::move(hits));
  }
  return slots;
}

size_t CountRecommendedItems(const Ranking& ranking, uint32_t user_count) {
  const std::vector<Candidate> candidates = ReadCandidates(ranking);
  std::vector<bool> is_recommended(candidates.size());  // Every stored id is in use.
  for (size_t index = 0; index < candidates.size() && candidates[index].slot < user_count;
       ++index) {
    if (index < kNdcgCutoff || candidates[index - kNdcgCutoff].slot != candidates[index].slot)
      is_recommended.at(candidates[index].row) = true;
  }
  return std::ranges::count(is_recommended, true);
}

std::vector<float> ComputeUserNdcgs(const Ranking& ranking) {
  std::vector<float> ndcgs;
  for (const RankingHits& hits : ListHits(ranking, Relevance::kAllItems)) {
    ndcgs.push_back(static_cast<float>(hits.ComputeNdcg(kNdcgCutoff)));
  }
  return ndcgs;
}

proto::model::RankingMetrics ComputeRankingMetrics(const Ranking& ranking,
                                                   uint32_t max_user_count) {
  const std::vector<RankingHits> slots = ListHits(ranking, Relevance::kAllItems);
  double ndcg_sum = 0;
  double recall_sum = 0;
  double user_count = 0;
  for (const RankingHits& hits : slots | std::views::take(max_user_count)) {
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
