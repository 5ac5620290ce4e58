#include "ingest/shuffle/item_counts.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <numeric>
#include <ranges>
#include <tuple>
#include <vector>

#include "model/trends/item_trend.h"

namespace dsgd::shuffle {
namespace {

// An entry is an item's position in its partition, and below it a PairKind.
enum PairKind : uint8_t {
  kOldPair,
  kRecentDislike,
  kRecentPair,
  kLatestPair,
  kValidationPair,
  kAddedPair,
};
constexpr uint32_t kPairKindBits = 3;

struct CountIncrement {
  uint32_t flags = 0;
  ItemCounts::Counts counts = {};
};

constexpr std::array<CountIncrement, 1 << kPairKindBits> kCountIncrements = {{
    {ListedCounts::kOldFlag, {ListedCounts::kTrainingUnit, 0, 0}},
    {0, {ListedCounts::kTrainingUnit, 0, 0}},
    {0, {ListedCounts::kTrainingUnit, 0, kRecentPairWeight}},
    {0, {ListedCounts::kTrainingUnit, 0, kLatestPairWeight}},
    {ListedCounts::kValidationFlag, {}},
    {0, {0, 1, 0}},
}};

// More partitions would make the sort slower.
constexpr uint32_t kMaxPartitionBits = 10;
constexpr uint32_t kItemsPerPartition = 1 << 15;
// The pairs of a slice stay in the cache between its two passes.
constexpr size_t kPairsPerSlice = 1 << 17;
constexpr size_t kMinSlicesPerThread = 4;

}  // namespace

// Consecutive active users of one group.
struct ItemCounts::Slice {
  const RatingGroup* group = nullptr;
  std::span<const uint32_t> users;
  size_t pair_count = 0;
  size_t first_entry = 0;         // In the entries of its batch.
  std::vector<uint32_t> offsets;  // By partition, from first_entry.
  std::vector<uint32_t> disliked_items;
};

ItemCounts::ItemCounts(uint32_t index_limit, std::span<const RatingGroup* const> groups,
                       Executor& executor)
    : index_limit_(index_limit),
      layout_{std::clamp<uint32_t>(std::bit_width(index_limit / kItemsPerPartition),
                                   kPairKindBits + 1, kMaxPartitionBits)},
      partition_size_(size_t{layout_.GetPosition(index_limit) / kRunLength + 1} * kRunLength),
      counts_(Array<Counts>::CreateFilled(partition_size_ * layout_.GetPartitionCount(), {},
                                          executor)) {
  std::vector<std::vector<Slice>> group_slices(groups.size());
  RunParallelFor(executor, groups.size(), [&](size_t index) {
    const RatingGroup& group = *groups[index];
    for (std::span users(group.active_users); !users.empty();) {
      size_t user_count = 0;
      size_t pair_count = 0;
      for (; user_count < users.size() && pair_count < kPairsPerSlice; ++user_count) {
        pair_count += group.CountUserPairs(users[user_count]) +
                      group.validation.GetRatings(users[user_count]).size();
      }
      group_slices[index].push_back({&group, users.first(user_count), pair_count});
      users = users.subspan(user_count);
    }
  });
  std::vector<Slice> slices;
  std::ranges::move(group_slices | std::views::join, std::back_inserter(slices));

  // Each batch loads all counters, so it has several pairs for each cache line of those.
  const size_t pairs_per_batch =
      std::max<size_t>(executor.GetThreadCount() * kMinSlicesPerThread * kPairsPerSlice,
                       index_limit + index_limit / 2);
  std::vector<size_t> batch_ends;
  size_t entry_count = 0;
  for (size_t index = 0, end_entry = 0; index < slices.size(); ++index) {
    slices[index].first_entry = end_entry;
    end_entry += slices[index].pair_count;
    entry_count = std::max(entry_count, end_entry);
    if (end_entry < pairs_per_batch && index + 1 < slices.size()) continue;
    batch_ends.push_back(index + 1);
    end_entry = 0;
  }

  auto entries = Array<uint32_t>::CreateFilled(entry_count, 0, executor);
  for (size_t first = 0; const size_t end : batch_ends) {
    const std::span batch(slices.data() + std::exchange(first, end), slices.data() + end);
    RunParallelFor(executor, batch.size(),
                   [&](size_t index) { SortSlice(batch[index], entries.data()); });
    RunParallelFor(executor, layout_.GetPartitionCount(),
                   [&](size_t partition) { AddPartition(partition, batch, entries.data()); });
    for (Slice& slice : batch) {
      for (const uint32_t item : slice.disliked_items) ++added_dislike_counts_[item];
      slice = {};
    }
  }
}

ItemSet ItemCounts::FindRatedItems(Executor& executor) const {
  return SelectItems(executor, index_limit_, [&](uint32_t item) {
    __builtin_prefetch(&GetCounts(std::min(item + 16 * kRunLength, index_limit_)));
    return GetCounts(item).IsRated();
  });
}

std::vector<ListedCounts> ItemCounts::GatherCounts(std::span<const uint32_t> items) const {
  constexpr size_t kPrefetchDistance = 32;
  std::vector<ListedCounts> counts(items.size());
  for (size_t index = 0; index < items.size(); ++index) {
    const Counts& later = GetCounts(items[std::min(index + kPrefetchDistance, items.size() - 1)]);
    __builtin_prefetch(&later.training_code);
    __builtin_prefetch(&later.recency);
    counts[index] = GetCounts(items[index]).Widen();
  }
  return counts;
}

void ItemCounts::SortSlice(Slice& slice, uint32_t* entries) const {
  const RatingGroup& group = *slice.group;
  const PartitionLayout layout = layout_;
  // While the entries are distributed, offsets[partition + 1] is the partition's write position.
  slice.offsets.resize(layout.GetPartitionCount() + 2);
  uint32_t* const cursors = slice.offsets.data() + 1;
  for (const UserRatings* ratings : {&group.training, &group.validation, &group.added}) {
    for (const uint32_t user : slice.users) {
      for (const ItemValue pair : ratings->GetRatings(user))
        ++cursors[layout.GetPartition(pair.item) + 1];
    }
  }
  std::partial_sum(slice.offsets.begin(), slice.offsets.end(), slice.offsets.begin());
  // The order of the writes is random, so this loads their cache lines in sequence.
  uint32_t* const output = entries + slice.first_entry;
  std::fill_n(output, slice.pair_count, 0);
  const auto add_entry = [=](uint32_t item, uint32_t kind) {
    output[cursors[layout.GetPartition(item)]++] = layout.GetPosition(item) << kPairKindBits | kind;
  };
  for (const uint32_t user : slice.users) {
    const uint32_t recent_count = group.traits[user].recent_count;
    const uint32_t latest_count = group.traits[user].latest_count;
    for (uint32_t index = 0; const ItemValue pair : group.training.GetRatings(user)) {
      const uint32_t is_recent = index < recent_count ? 1 : 0;
      const uint32_t is_latest = index++ < latest_count ? 1 : 0;
      // Only a positive pair raises a trend.
      add_entry(pair.item, is_recent + (is_recent + is_latest) * (pair.value > 0 ? 1 : 0));
    }
    for (const ItemValue pair : group.validation.GetRatings(user))
      add_entry(pair.item, kValidationPair);
    for (const ItemValue pair : group.added.GetRatings(user)) {
      add_entry(pair.item, kAddedPair);
      if (!(pair.value > 0)) slice.disliked_items.push_back(pair.item);
    }
  }
}

void ItemCounts::AddPartition(uint32_t partition, std::span<const Slice> slices,
                              const uint32_t* entries) {
  constexpr size_t kPrefetchedSliceCount = 3;
  constexpr size_t kEntriesPerCacheLine = 16;
  const auto get_entries = [&](size_t index) {
    const Slice& slice = slices[std::min(index, slices.size() - 1)];
    return std::span(entries + slice.first_entry + slice.offsets[partition],
                     entries + slice.first_entry + slice.offsets[partition + 1]);
  };
  Counts* const counts = &counts_[partition * partition_size_];
  // Loads in sequence are faster than the random ones. A burst of prefetches would be dropped.
  for (size_t position = 0; position < partition_size_; position += 64 / sizeof(Counts))
    std::ignore = std::atomic_ref(counts[position].recency).load(std::memory_order_relaxed);
  for (size_t index = 0; index < slices.size(); ++index) {
    __builtin_prefetch(
        &slices[std::min(index + 2 * kPrefetchedSliceCount, slices.size() - 1)].offsets[partition]);
    const std::span later = get_entries(index + kPrefetchedSliceCount);
    for (size_t position = 0; position < later.size(); position += kEntriesPerCacheLine)
      __builtin_prefetch(&later[position]);
    for (const uint32_t entry : get_entries(index)) {
      const CountIncrement& increment = kCountIncrements[entry % kCountIncrements.size()];
      Counts& sum = counts[entry >> kPairKindBits];
      sum.training_code = (sum.training_code | increment.flags) + increment.counts.training_code;
      sum.added_count += increment.counts.added_count;
      sum.recency += increment.counts.recency;
    }
  }
}

}  // namespace dsgd::shuffle
