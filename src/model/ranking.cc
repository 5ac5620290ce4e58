#include "model/ranking.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/validation.h"
#include "model/sampled_users.h"
#include "model/validation/top_items.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

constexpr std::string_view kRankingSubject = "ranking";

// The groups add at most twice the uniform sample.
static_assert(3 * kRankedUserCount <= 1 << ScoredPair::kSlotBits);

uint64_t GetBits(ScoredPair pair) { return std::bit_cast<uint64_t>(pair); }

constexpr int kRelevanceCount = 3;

bool IsRelevant(ScoredPair pair, Relevance relevance) {
  if (relevance == Relevance::kNewItems) return pair.is_new_item != 0;
  return (pair.is_compared != 0) == (relevance == Relevance::kComparedPairs);
}

void MergeScoredPairs(std::string_view addend, std::string& sum) {
  const Buffer added = Buffer::CopyFrom(addend);
  const Buffer previous = Buffer::CopyFrom(sum);
  std::vector<ScoredPair> pairs((added.size() + previous.size()) / sizeof(ScoredPair));
  std::ranges::merge(added.AsSpan<ScoredPair>(), previous.AsSpan<ScoredPair>(), pairs.begin(), {},
                     GetBits, GetBits);
  sum = Buffer::FromVector(std::move(pairs)).AsText();
}

void AddItemCounts(std::string_view addend, std::string& sum) {
  sum.resize(std::max(sum.size(), addend.size()));
  std::ranges::transform(addend, sum, sum.begin(), [](uint8_t left, uint8_t right) {
    return static_cast<char>(std::min<int>(left + right, kRecallCutoff));
  });
}

struct CandidatePair {
  uint32_t pair_index;
  float score;  // With the trend.
};

// Calls visit(pair_index, rank) for the best kRecallCutoff pairs of each user and kind, in order.
// It considers only the pairs for which is_included(pair_index) is true.
void VisitBestPairs(std::span<const ScoredPair> pairs, double exponent, const auto& is_included,
                    const auto& visit) {
  const TrendScales scales(exponent);
  std::vector<CandidatePair> group;
  // The pairs of one user and kind are adjacent.
  for (uint32_t index = 0; index < pairs.size(); ++index) {
    const ScoredPair pair = pairs[index];
    if (is_included(index) && std::isfinite(pair.score))
      group.push_back({index, pair.score * scales.GetScale(pair.GetTrend())});
    if (group.empty() || (index + 1 < pairs.size() && pairs[index + 1].slot == pair.slot &&
                          pairs[index + 1].is_compared == pair.is_compared)) {
      continue;
    }
    std::ranges::sort(group, {}, [](const CandidatePair& candidate) {
      return std::pair(-candidate.score, candidate.pair_index);
    });
    for (size_t rank = 0; rank < std::min(group.size(), kRecallCutoff); ++rank)
      visit(group[rank].pair_index, rank);
    group.clear();
  }
}

}  // namespace

std::string EncodeScoredPairs(std::vector<ScoredPair> pairs) {
  std::ranges::sort(pairs, {}, GetBits);
  return std::string(Buffer::FromVector(std::move(pairs)).AsText());
}

void MergeRankings(const schema::Statistics& addend, schema::Statistics& sum) {
  if (!addend.scored_pairs().empty())
    MergeScoredPairs(addend.scored_pairs(), *sum.mutable_scored_pairs());
  if (!addend.preceding_item_counts().empty())
    AddItemCounts(addend.preceding_item_counts(), *sum.mutable_preceding_item_counts());
  MergeTopItems(addend, sum);
}

Buffer ReadScoredPairs(const schema::SampledUsers& users) {
  Buffer buffer = Buffer::CopyFrom(users.scored_pairs());
  for (uint32_t min_slot = 0; const ScoredPair pair : buffer.AsSpan<ScoredPair>()) {
    RequireValid(pair.slot >= min_slot && pair.slot < users.user_count(), kRankingSubject,
                 "slot of a scored pair");
    min_slot = pair.slot;
  }
  return buffer;
}

void SetScoredPairs(const schema::Statistics& statistics, schema::SampledUsers& users) {
  users.set_scored_pairs(statistics.scored_pairs());
  const Buffer buffer = ReadScoredPairs(users);
  const auto pairs = buffer.AsSpan<ScoredPair>();
  std::vector<bool> is_candidate(pairs.size());
  for (const double exponent : users.trend_exponents()) {
    VisitBestPairs(
        pairs, exponent, [](uint32_t) { return true; },
        [&](uint32_t index, size_t) { is_candidate[index] = true; });
  }
  std::vector<uint32_t> counts(size_t{users.user_count()} * kRelevanceCount);
  std::vector<ScoredPair> candidates;
  for (size_t index = 0; const ScoredPair pair : pairs) {
    if (is_candidate[index++]) candidates.push_back(pair);
    for (int relevance = 0; relevance < kRelevanceCount; ++relevance) {
      counts.at(pair.slot * kRelevanceCount + relevance) +=
          IsRelevant(pair, static_cast<Relevance>(relevance)) ? 1 : 0;
    }
  }
  users.mutable_relevant_counts()->Assign(counts.begin(), counts.end());
  users.set_scored_pairs(Buffer::FromVector(std::move(candidates)).AsText());
}

std::vector<RankingHits> ListHits(const schema::SampledUsers& users,
                                  const schema::Statistics& statistics, Relevance relevance,
                                  int exponent_index) {
  const Buffer buffer = ReadScoredPairs(users);
  const auto pairs = buffer.AsSpan<ScoredPair>();
  const std::string& counts = statistics.preceding_item_counts();
  const size_t exponent_count = users.trend_exponents_size();
  RequireValid(counts.size() == pairs.size() * exponent_count, kRankingSubject, "number of counts");
  std::vector<RankingHits> slots(users.user_count());
  const auto get_count = [&](uint32_t index) -> size_t {
    return static_cast<uint8_t>(counts[index * exponent_count + exponent_index]);
  };
  // The items that precede a pair also precede all later ones, so most pairs need no sorting.
  VisitBestPairs(
      pairs, users.trend_exponents().at(exponent_index),
      [&](uint32_t index) { return get_count(index) < kRecallCutoff; },
      [&](uint32_t index, size_t rank) {
        const size_t position = rank + get_count(index);
        if (position < kRecallCutoff && IsRelevant(pairs[index], relevance))
          slots[pairs[index].slot].positions.push_back(position);
      });
  for (int index = static_cast<int>(relevance); RankingHits& hits : slots)
    hits.relevant_count = users.relevant_counts().at(std::exchange(index, index + kRelevanceCount));
  return slots;
}

std::vector<float> ComputeUserNdcgs(std::span<const RankingHits> slots) {
  std::vector<float> ndcgs;
  for (const RankingHits& hits : slots)
    ndcgs.push_back(static_cast<float>(hits.ComputeNdcg(kNdcgCutoff)));
  return ndcgs;
}

schema::RankingMetrics ComputeRankingMetrics(std::span<const RankingHits> slots,
                                             uint32_t max_user_count) {
  double ndcg_sum = 0;
  double recall_sum = 0;
  double user_count = 0;
  for (const RankingHits& hits : slots | std::views::take(max_user_count)) {
    ndcg_sum += hits.ComputeNdcg(kNdcgCutoff);
    recall_sum += hits.ComputeRecall(kRecallCutoff);
    user_count += hits.relevant_count > 0 ? 1 : 0;
  }
  schema::RankingMetrics metrics;
  metrics.set_ndcg_at_10(ndcg_sum / std::max(user_count, 1.0));
  metrics.set_recall_at_20(recall_sum / std::max(user_count, 1.0));
  return metrics;
}

}  // namespace dsgd
