#include "ingest/shuffle/vanished_items.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace dsgd::shuffle {
namespace {

using proto::ingest::Totals;

// About a tenth of such items vanish by chance, but a higher value leaves a group too few of them.
constexpr double kMinExpectedPairCount = 1.5;

auto& GetHeldOutCounts(auto& summary, size_t slice) {
  return slice < summary.groups.size() ? summary.groups[slice].held_out : summary.held_out;
}

}  // namespace

void VanishedItemCounter::VisitSlices(uint32_t slot, const auto& visit) const {
  const auto group_count = static_cast<uint32_t>(expected_pair_ratios_.size() - 1);
  if (groups_.at(slot) < group_count) visit(groups_[slot]);
  if (slot < uniform_user_count_) visit(group_count);
}

VanishedItemCounter::VanishedItemCounter(const SampleCandidates& sample,
                                         const DatasetSummary& summary)
    : uniform_user_count_(summary.sampled_user_count),
      expected_pair_ratios_(summary.groups.size() + 1) {
  std::vector<double> user_counts(expected_pair_ratios_.size());
  std::vector<double> pair_counts(expected_pair_ratios_.size());
  for (uint32_t slot = 0; const auto& user : sample) {
    groups_.push_back(static_cast<GroupIndex>(user.group()));
    VisitSlices(slot++, [&](uint32_t slice) {
      ++user_counts[slice];
      pair_counts[slice] += user.pair_count();
    });
  }
  for (size_t slice = 0; slice < user_counts.size(); ++slice) {
    const HeldOutCounts& counts = GetHeldOutCounts(summary, slice);
    if (counts.user_count == 0) continue;
    const double validation_count = user_counts[slice] *
                                    static_cast<double>(counts.known_pair_count) /
                                    static_cast<double>(counts.user_count);
    expected_pair_ratios_[slice] =
        validation_count / std::max(pair_counts[slice] - validation_count, 1.0);
  }
}

Totals VanishedItemCounter::CountItems(const StripeData& stripe) const {
  struct PairCounts {
    uint32_t training_count = 0;
    uint32_t validation_count = 0;
  };
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, PairCounts> items;  // By slice and item.
  for (const SampledPair& pair : stripe.sampled_pairs.AsSpan<SampledPair>()) {
    VisitSlices(pair.slot, [&](uint32_t slice) {
      PairCounts& counts = items[{slice, pair.item}];
      ++(pair.is_validation != 0 ? counts.validation_count : counts.training_count);
    });
  }
  Totals totals;
  for (const auto& [key, counts] : items) {
    if (counts.training_count * expected_pair_ratios_[key.first] < kMinExpectedPairCount) continue;
    proto::ingest::PopularItemTotals& sums = (*totals.mutable_popular_items())[key.first];
    sums.set_item_count(sums.item_count() + 1);
    sums.set_vanished_count(sums.vanished_count() + (counts.validation_count == 0 ? 1 : 0));
  }
  return totals;
}

void SummarizeVanishedItems(const Totals& totals, DatasetSummary& summary) {
  for (const auto& [slice, sums] : totals.popular_items()) {
    HeldOutCounts& counts = GetHeldOutCounts(summary, slice);
    counts.popular_item_count = sums.item_count();
    counts.vanished_item_count = sums.vanished_count();
  }
}

void MergeVanishedItems(const Totals& totals, Totals& sum) {
  for (const auto& [slice, added] : totals.popular_items()) {
    proto::ingest::PopularItemTotals& sums = (*sum.mutable_popular_items())[slice];
    sums.set_item_count(sums.item_count() + added.item_count());
    sums.set_vanished_count(sums.vanished_count() + added.vanished_count());
  }
}

}  // namespace dsgd::shuffle
