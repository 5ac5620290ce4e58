#include "ingest/shuffle/segment_items.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

namespace dsgd::shuffle {
namespace {

constexpr size_t kPrefetchDistance = 32;
constexpr uint32_t kFlagMask = ListedCounts::kValidationFlag | ListedCounts::kOldFlag;
// A sort key has the dictionary index in these bits, and above them the hash within its bucket.
constexpr uint64_t kIndexMask = (uint64_t{1} << 30) - 1;

void AddAtomically(uint32_t& counter, uint32_t count) {
  std::atomic_ref(counter).fetch_add(count, std::memory_order_relaxed);
}

// Calls visit(task, first, end) in parallel, for one range of [0, count) per thread.
void VisitRanges(Executor& executor, size_t count, const auto& visit) {
  const size_t task_count = executor.GetThreadCount();
  RunParallelFor(executor, task_count, [&](size_t task) {
    visit(task, count * task / task_count, count * (task + 1) / task_count);
  });
}

}  // namespace

SegmentItems::SegmentItems(const SharedIdTable& dictionary,
                           std::span<const RatingGroup* const> groups, uint32_t bucket_count,
                           uint64_t hash_key, Executor& executor)
    : dictionary_(&dictionary), counts_(dictionary.GetIndexLimit()) {
  CountRatings(groups, executor);
  SortItems(bucket_count, hash_key, executor);
}

// Each task counts in a byte per item of its own: the low byte of the training code. Only carries
// go to the shared counts, so few cache lines move between cores.
void SegmentItems::CountRatings(std::span<const RatingGroup* const> groups, Executor& executor) {
  VisitRanges(executor, counts_.size(), [&](size_t, size_t first, size_t end) {
    std::fill(counts_.data() + first, counts_.data() + end, Counts{});
  });
  size_t pair_count = 0;
  for (const RatingGroup* group : groups) pair_count += group->training.GetRatingCount();
  // The tasks' bytes are at most one per pair.
  std::vector<Array<uint8_t>> task_codes(
      std::min({groups.size(), executor.GetThreadCount(), pair_count / (counts_.size() + 1) + 1}));
  std::atomic<size_t> next_group = 0;
  RunParallelFor(executor, task_codes.size(), [&](size_t task) {
    uint8_t* const codes = (task_codes[task] = Array<uint8_t>::CreateZeroed(counts_.size())).data();
    Counts* const counts = counts_.data();
    const auto count_pairs = [=](std::span<const ItemValue> pairs, uint32_t flag) {
      for (const ItemValue pair : pairs) {
        const uint32_t code = (codes[pair.item] | flag) + ListedCounts::kTrainingUnit;
        codes[pair.item] = static_cast<uint8_t>(code);
        if (code > UINT8_MAX) AddAtomically(counts[pair.item].training_code, UINT8_MAX + 1);
      }
    };
    for (size_t index = next_group++; index < groups.size(); index = next_group++) {
      const RatingGroup& group = *groups[index];
      for (const uint32_t user : group.active_users) {
        const std::span<const ItemValue> added = group.added.GetRatings(user);
        for (const ItemValue pair : added) __builtin_prefetch(&counts[pair.item], 1);
        const std::span<const ItemValue> training = group.training.GetRatings(user);
        count_pairs(training.first(group.traits[user].recent_count), 0);
        count_pairs(training.subspan(group.traits[user].recent_count), ListedCounts::kOldFlag);
        for (const ItemValue pair : group.validation.GetRatings(user))
          codes[pair.item] |= ListedCounts::kValidationFlag;
        for (const ItemValue pair : added) AddAtomically(counts[pair.item].added_count, 1);
      }
    }
  });
  VisitRanges(executor, counts_.size(), [&](size_t, size_t first, size_t end) {
    for (size_t item = first; item < end; ++item) {
      uint32_t sum = counts_[item].training_code;
      for (const Array<uint8_t>& codes : task_codes)
        sum = (sum + (codes[item] & ~kFlagMask)) | (codes[item] & kFlagMask);
      counts_[item].training_code = sum;
    }
  });
}

// A counting sort by bucket, with a task for each range of indices, and then a sort of each bucket.
void SegmentItems::SortItems(uint32_t bucket_count, uint64_t hash_key, Executor& executor) {
  std::vector positions(executor.GetThreadCount(), std::vector<size_t>(bucket_count));
  const auto visit_rated_items = [&](const auto& visit) {
    VisitRanges(executor, counts_.size(), [&](size_t task, size_t first, size_t end) {
      for (auto item = static_cast<uint32_t>(first); item < end; ++item) {
        if (!counts_[item].IsRated()) continue;
        const uint64_t hash = dictionary_->GetId(item).ComputeHash(hash_key);
        visit(positions[task][ReduceToRange(hash, bucket_count)],
              (GetHashInBucket(hash, bucket_count) & ~kIndexMask) | item);
      }
    });
  };
  visit_rated_items([](size_t& count, uint64_t /*key*/) { ++count; });
  order_.offsets = {0};
  for (size_t bucket = 0, position = 0; bucket < bucket_count; ++bucket) {
    for (std::vector<size_t>& counts : positions)
      position += std::exchange(counts[bucket], position);
    order_.offsets.push_back(position);
  }
  Array<uint64_t> keys(order_.offsets.back());
  visit_rated_items([&](size_t& position, uint64_t key) { keys[position++] = key; });
  order_.indices = Array<uint32_t>(keys.size());
  uint32_t* const items = order_.indices.data();
  RunParallelFor(executor, bucket_count, [&](size_t bucket) {
    const size_t bucket_end = order_.offsets[bucket + 1];
    size_t first = order_.offsets[bucket];
    hwy::VQSort(keys.data() + first, bucket_end - first, hwy::SortAscending());
    for (size_t end = first; first < bucket_end; first = end) {
      for (; end < bucket_end && (keys[end] ^ keys[first]) <= kIndexMask; ++end)
        items[end] = keys[end] & kIndexMask;
      if (end - first == 1) continue;
      std::ranges::sort(items + first, items + end, {}, [&](uint32_t item) {
        return std::pair(dictionary_->GetId(item).ComputeHash(hash_key), dictionary_->GetId(item));
      });
    }
  });
}

std::vector<SegmentItems::Counts> SegmentItems::GatherCounts(
    std::span<const uint32_t> items) const {
  std::vector<Counts> counts(items.size());
  for (size_t index = 0; index < items.size(); ++index) {
    __builtin_prefetch(&counts_[items[std::min(index + kPrefetchDistance, items.size() - 1)]]);
    counts[index] = counts_[items[index]];
  }
  return counts;
}

void SegmentItems::WriteList(uint32_t bucket, std::span<const uint32_t> shared_items,
                             ByteWriter& list) const {
  ItemListWriter writer;
  std::vector<uint32_t> other_items;
  const std::span<const uint32_t> items = GetBucket(bucket);
  auto next_item = items.begin();
  for (auto shared_item = shared_items.begin(); const Counts counts : GatherCounts(shared_items)) {
    writer.AppendSharedItem({counts.training_code, counts.added_count});
    if (counts.IsRated()) {
      for (; *next_item != *shared_item; ++next_item) other_items.push_back(*next_item);
      ++next_item;
    }
    ++shared_item;
  }
  other_items.insert(other_items.end(), next_item, items.end());
  const IdColumn ids = dictionary_->CopyIds(other_items);
  for (size_t index = 0; const Counts counts : GatherCounts(other_items))
    writer.AppendItem(ids[index++], {counts.training_code, counts.added_count});
  writer.WriteList(list);
}

}  // namespace dsgd::shuffle
