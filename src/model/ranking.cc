#include "model/ranking.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <numeric>
#include <tuple>
#include <vector>

#include "base/id.h"
#include "model/row_math.h"

namespace dsgd {
namespace {

constexpr size_t kRecallCutoff = 20;
// 1 / log2(position + 2), for the positions of NDCG@10.
constexpr std::array kDiscounts = {1.0,
                                   0.6309297535714575,
                                   0.5,
                                   0.43067655807339306,
                                   0.38685280723454163,
                                   0.3562071871080222,
                                   1.0 / 3,
                                   0.31546487678572877,
                                   0.3010299956639812,
                                   0.2890648263178879};

struct Candidate {
  uint32_t slot : 31;
  uint32_t is_relevant : 1;
  float score;
  uint64_t item_key;  // Orders equal scores: the integer id, or the hash of a text id.
};

// Orders by slot, then best first.
bool IsBefore(const Candidate& left, const Candidate& right) {
  const auto get_key = [](const Candidate& candidate) {
    return std::make_tuple(+candidate.slot, -candidate.score, candidate.item_key,
                           +candidate.is_relevant);
  };
  return get_key(left) < get_key(right);
}

std::vector<Candidate> ReadCandidates(const proto::model::Ranking& ranking) {
  std::vector<Candidate> candidates(ranking.candidates().size() / sizeof(Candidate));
  std::copy_n(ranking.candidates().data(), candidates.size() * sizeof(Candidate),
              reinterpret_cast<char*>(candidates.data()));
  return candidates;
}

void AppendCandidate(const Candidate& candidate, proto::model::Ranking& ranking) {
  ranking.mutable_candidates()->append(reinterpret_cast<const char*>(&candidate),
                                       sizeof(candidate));
}

// Keeps the best kRecallCutoff items of one column for each slot.
class ColumnRanker {
 public:
  ColumnRanker(const StripeData& stripe, size_t slot_count)
      : item_ids_(IdColumn::Decode(stripe.item_ids)),
        pairs_(slot_count),
        heaps_(slot_count),
        thresholds_(slot_count, -std::numeric_limits<float>::infinity()) {
    const auto pairs = stripe.sampled_pairs.AsSpan<SampledPair>();
    for (size_t slot = 0; slot < slot_count; ++slot) {
      pairs_[slot] = std::ranges::equal_range(pairs, slot, {}, &SampledPair::slot);
    }
  }

  // Returns false if `score` is too low for the slot's best items.
  bool Offer(uint32_t slot, uint32_t item, float score) {
    if (!(score >= thresholds_[slot])) return false;
    Insert(slot, item, score);
    return true;
  }

  proto::model::Ranking TakeRanking() {
    proto::model::Ranking ranking;
    for (size_t slot = 0; slot < heaps_.size(); ++slot) {
      std::ranges::sort_heap(heaps_[slot], IsBefore);
      for (const Candidate& candidate : heaps_[slot]) AppendCandidate(candidate, ranking);
      ranking.add_relevant_counts(std::ranges::count_if(pairs_[slot], &SampledPair::is_validation));
    }
    return ranking;
  }

 private:
  void Insert(uint32_t slot, uint32_t item, float score) {
    const auto pairs = std::ranges::equal_range(pairs_[slot], item, {}, &SampledPair::item);
    if (!std::ranges::all_of(pairs, &SampledPair::is_validation)) return;
    const IdView id = item_ids_[item];
    std::vector<Candidate>& heap = heaps_[slot];
    heap.push_back(
        {slot, !pairs.empty(), score, id.kind == IdKind::kText ? id.ComputeHash(0) : id.bits});
    std::ranges::push_heap(heap, IsBefore);
    if (heap.size() > kRecallCutoff) {
      std::ranges::pop_heap(heap, IsBefore);
      heap.pop_back();
      thresholds_[slot] = heap.front().score;
    }
  }

  IdColumn item_ids_;
  std::vector<std::span<const SampledPair>> pairs_;
  std::vector<std::vector<Candidate>> heaps_;  // The worst candidate is at the front.
  std::vector<float> thresholds_;
};

}  // namespace

proto::model::Ranking RankByScore(const RowLayout& layout, const StripeData& stripe,
                                  const Buffer& item_rows, std::string_view sampled_user_rows) {
  constexpr size_t kTileItems = 64;
  const size_t slot_count = sampled_user_rows.size() / layout.row_bytes;
  const size_t padded_slot_count = PadToLanes(slot_count);
  std::vector<float> users(padded_slot_count * layout.padded_rank);
  UnpackFactors(layout, reinterpret_cast<const std::byte*>(sampled_user_rows.data()), slot_count,
                users.data());
  std::vector<float> items(kTileItems * layout.padded_rank);
  std::vector<float> transposed_items(items.size());
  std::vector<float> scores(padded_slot_count * kTileItems);
  ColumnRanker ranker(stripe, slot_count);
  for (size_t first = 0; first < stripe.GetItemCount(); first += kTileItems) {
    const size_t count = std::min(kTileItems, stripe.GetItemCount() - first);
    UnpackFactors(layout, item_rows.data() + first * layout.row_bytes, count, items.data());
    for (size_t item = 0; item < count; ++item) {
      for (size_t k = 0; k < layout.padded_rank; ++k) {
        transposed_items[k * kTileItems + item] = items[item * layout.padded_rank + k];
      }
    }
    MultiplyMatrices({.row_count = padded_slot_count,
                      .inner_count = layout.padded_rank,
                      .column_count = kTileItems,
                      .left = users.data(),
                      .right = transposed_items.data(),
                      .output = scores.data()});
    for (size_t slot = 0; slot < slot_count; ++slot) {
      for (size_t item = 0; item < count; ++item) {
        ranker.Offer(slot, first + item, scores[slot * kTileItems + item]);
      }
    }
  }
  return ranker.TakeRanking();
}

proto::model::Ranking RankByPopularity(const StripeData& stripe, uint32_t slot_count) {
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  std::vector<uint32_t> items(counts.size());
  std::iota(items.begin(), items.end(), 0);
  std::ranges::stable_sort(items, std::greater(), [&](uint32_t item) { return counts[item]; });
  ColumnRanker ranker(stripe, slot_count);
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    for (const uint32_t item : items) {
      if (!ranker.Offer(slot, item, static_cast<float>(counts[item]))) break;
    }
  }
  return ranker.TakeRanking();
}

void MergeRanking(const proto::model::Ranking& addend, proto::model::Ranking& sum) {
  std::vector<Candidate> merged;
  std::ranges::merge(ReadCandidates(sum), ReadCandidates(addend), std::back_inserter(merged),
                     IsBefore);
  sum.clear_candidates();
  for (size_t index = 0; index < merged.size(); ++index) {
    if (index < kRecallCutoff || merged[index - kRecallCutoff].slot != merged[index].slot) {
      AppendCandidate(merged[index], sum);
    }
  }
  auto& counts = *sum.mutable_relevant_counts();
  counts.resize(std::max(counts.size(), addend.relevant_counts_size()), 0);
  for (int slot = 0; slot < addend.relevant_counts_size(); ++slot) {
    counts[slot] += addend.relevant_counts(slot);
  }
}

proto::model::RankingMetrics ComputeRankingMetrics(const proto::model::Ranking& ranking) {
  const std::vector<Candidate> candidates = ReadCandidates(ranking);
  auto candidate = candidates.begin();
  double ndcg_sum = 0;
  double recall_sum = 0;
  double user_count = 0;
  for (int slot = 0; slot < ranking.relevant_counts_size(); ++slot) {
    double gain = 0;
    double hit_count = 0;
    for (size_t position = 0; candidate != candidates.end() && candidate->slot == slot;
         ++position, ++candidate) {
      hit_count += candidate->is_relevant;
      if (candidate->is_relevant && position < kDiscounts.size()) gain += kDiscounts[position];
    }
    const uint64_t relevant_count = ranking.relevant_counts(slot);
    if (relevant_count == 0) continue;
    const size_t ideal_count = std::min<size_t>(relevant_count, kDiscounts.size());
    ndcg_sum += gain / std::accumulate(kDiscounts.begin(), kDiscounts.begin() + ideal_count, 0.0);
    recall_sum += hit_count / static_cast<double>(relevant_count);
    ++user_count;
  }
  proto::model::RankingMetrics metrics;
  metrics.set_ndcg_at_10(ndcg_sum / std::max(user_count, 1.0));
  metrics.set_recall_at_20(recall_sum / std::max(user_count, 1.0));
  return metrics;
}

}  // namespace dsgd
