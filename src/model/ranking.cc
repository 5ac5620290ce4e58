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

// Orders by slot, and then best first.
struct CandidateOrder {
  bool operator()(Candidate left, Candidate right) const {
    if (left.slot != right.slot) return left.slot < right.slot;
    return order(ScoredRow{left.score, left.row}, ScoredRow{right.score, right.row});
  }

  RankingOrder order;
};

// Returns the first kRecallCutoff of each slot among the sorted `candidates`.
std::vector<Candidate> SelectBest(const std::vector<Candidate>& candidates) {
  std::vector<Candidate> best;
  best.reserve(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (index < kRecallCutoff || candidates[index - kRecallCutoff].slot != candidates[index].slot) {
      best.push_back(candidates[index]);
    }
  }
  return best;
}

// Calls visit(candidate) for the last candidate of each slot that is complete in `best`.
void VisitLastCandidates(const std::vector<Candidate>& best, const auto& visit) {
  for (size_t index = kRecallCutoff - 1; index < best.size(); ++index) {
    if (best[index + 1 - kRecallCutoff].slot == best[index].slot) visit(best[index]);
  }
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
  VisitLastCandidates(ReadCandidates(ranking), [&](Candidate last) {
    bounds[last.slot] = std::nextafter(static_cast<float>(last.score), kNoBound);
  });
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
  std::ranges::stable_sort(pairs, {}, &SampledPair::slot);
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
  std::vector<Candidate> best;
  std::vector<ItemFilter> filters(queries_.size());
  const uint32_t piece_size = kPieceFactorCount / layout_.padded_rank;
  for (uint32_t first = 0; first < ids.size(); first += piece_size) {
    const size_t end = std::min<size_t>(first + piece_size, ids.size());
    IdColumn piece_ids;
    for (size_t row = first; row < end; ++row) piece_ids.Append(ids[row]);
    const UnpackedRows items(
        layout_, item_rows.AsSpan<std::byte>().subspan(first * layout_.row_bytes,
                                                       (end - first) * layout_.row_bytes));
    const TrainingRows training(stripe, filters.size(), first, end);
    std::unique_lock lock(mutex_);
    for (size_t slot = 0; slot < filters.size(); ++slot) {
      filters[slot] = {training.GetRows(slot), thresholds_[slot]};
    }
    lock.unlock();
    const ItemIndex index(Similarity::kPrediction,
                          {layout_.padded_rank, items.features, items.biases},
                          {item_id_type_, &piece_ids});
    const auto rankings = index.Search(queries_, kRecallCutoff, filters);
    const auto old_count = std::ssize(best);
    for (uint32_t slot = 0; slot < filters.size(); ++slot) {
      for (const auto [score, row] : rankings[slot]) best.push_back({score, first + row, slot, 0});
    }
    std::ranges::inplace_merge(best, best.begin() + old_count, CandidateOrder{order});
    best = SelectBest(best);
    lock.lock();
    VisitLastCandidates(best, [&](Candidate last) {
      thresholds_[last.slot] = std::max(thresholds_[last.slot], last.score);
    });
  }
  return CreateRanking(stripe, filters.size(), order, std::move(best));
}

Ranking RankByPopularity(const StripeData& stripe, const proto::model::SampledUsers& users,
                         IdType item_id_type) {
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const RankingOrder order{item_id_type, &ids};
  const PopularityRanking popularity(stripe.item_rating_counts.AsSpan<uint64_t>(), order);
  const TrainingRows training(stripe, users.user_count(), 0, ids.size());
  std::vector<float> min_counts(users.min_rating_counts().begin(), users.min_rating_counts().end());
  min_counts.resize(users.user_count());
  std::vector<Candidate> best;
  for (uint32_t slot = 0; slot < users.user_count(); ++slot) {
    for (const auto [score, row] :
         popularity.SelectRows(kRecallCutoff, training.GetRows(slot), min_counts[slot])) {
      best.push_back({score, row, slot, 0});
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
  std::vector<Candidate> merged;
  merged.reserve(previous.size() + added.size());
  std::ranges::merge(previous, added, std::back_inserter(merged), CandidateOrder{order});
  WriteCandidates(SelectBest(merged), order, sum);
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
