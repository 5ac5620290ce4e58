#include "ingest/shuffle/item_order.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <utility>

#include "ingest/shuffle/item_lists.h"

namespace dsgd::shuffle {
namespace {

// A sort key has the dictionary index in these bits, and above them the hash within its bucket.
constexpr uint64_t kIndexMask = (uint64_t{1} << 30) - 1;

// The items beyond the dictionary's base, after a counting sort by bucket.
struct BucketKeys {
  Array<uint64_t> keys;
  std::vector<size_t> offsets = {0};
};

BucketKeys DistributeKeys(const SharedIdTable& dictionary, const ItemSet& items,
                          uint32_t bucket_count, uint64_t hash_key, Executor& executor) {
  const size_t task_count = executor.GetThreadCount();
  const uint32_t first = dictionary.GetBase().GetIndexLimit();
  const uint64_t count = dictionary.GetIndexLimit() - first;
  std::vector positions(task_count, std::vector<size_t>(bucket_count));
  const auto visit_items = [&](const auto& visit) {
    RunParallelFor(executor, task_count, [&](size_t task) {
      const uint64_t end = first + count * (task + 1) / task_count;
      for (auto item = static_cast<uint32_t>(first + count * task / task_count); item < end;
           ++item) {
        if (!items.Contains(item)) continue;
        const uint64_t hash = dictionary.GetId(item).ComputeHash(hash_key);
        visit(positions[task][ReduceToRange(hash, bucket_count)],
              (GetHashInBucket(hash, bucket_count) & ~kIndexMask) | item);
      }
    });
  };
  visit_items([](size_t& key_count, uint64_t /*key*/) { ++key_count; });
  BucketKeys result;
  for (size_t bucket = 0, position = 0; bucket < bucket_count; ++bucket) {
    for (std::vector<size_t>& counts : positions)
      position += std::exchange(counts[bucket], position);
    result.offsets.push_back(position);
  }
  result.keys = Array<uint64_t>::CreateFilled(result.offsets.back(), 0, executor);
  visit_items([&](size_t& position, uint64_t key) { result.keys[position++] = key; });
  return result;
}

// Writes the indices of `keys` in the order of get_rank(index).
void SortKeys(std::span<uint64_t> keys, const auto& get_rank, uint32_t* items) {
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  for (size_t first = 0, end = 0; first < keys.size(); first = end) {
    for (; end < keys.size() && (keys[end] ^ keys[first]) <= kIndexMask; ++end)
      items[end] = keys[end] & kIndexMask;
    if (end - first > 1) std::ranges::sort(items + first, items + end, {}, get_rank);
  }
}

}  // namespace

ItemOrder OrderItems(const SharedIdTable& dictionary, const ItemSet& items, uint32_t bucket_count,
                     uint64_t hash_key, Executor& executor) {
  BucketKeys added = DistributeKeys(dictionary, items, bucket_count, hash_key, executor);
  const SortedIdTable& base = dictionary.GetBase();
  ItemOrder order = {.buckets = std::vector<std::span<const uint32_t>>(bucket_count)};
  std::vector<size_t> offsets = {0};
  for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
    order.buckets[bucket] = base.GetBucket(bucket, bucket_count);
    offsets.push_back(offsets.back() + order.buckets[bucket].size() + added.offsets[bucket + 1] -
                      added.offsets[bucket]);
  }
  order.storage = Array<uint32_t>::CreateFilled(offsets.back(), 0, executor);
  const auto get_rank = [&](uint32_t item) {
    return std::pair(dictionary.GetId(item).ComputeHash(hash_key), dictionary.GetId(item));
  };
  RunParallelFor(executor, bucket_count, [&](size_t bucket) {
    const std::span keys(added.keys.data() + added.offsets[bucket],
                         added.keys.data() + added.offsets[bucket + 1]);
    std::span<const uint32_t> rest = order.buckets[bucket];
    uint32_t* const start = order.storage.data() + offsets[bucket];
    uint32_t* output = start;
    const auto copy_base_items = [&](size_t count) {
      for (const uint32_t item : rest.first(count)) {
        *output = item;
        output += items.Contains(item) ? 1 : 0;
      }
      rest = rest.subspan(count);
    };
    // The sorted keys are at the end of the bucket's storage, which `output` never overtakes.
    const std::span added_items(start + rest.size(), keys.size());
    SortKeys(keys, get_rank, added_items.data());
    for (const uint32_t item : added_items) {
      if (!rest.empty()) {
        const auto [hash, id] = get_rank(item);
        const uint32_t* const bound = base.FindLowerBound(HashedId::Create(id, hash));
        copy_base_items(std::clamp<ptrdiff_t>(bound - rest.data(), 0, std::ssize(rest)));
      }
      *output++ = item;
    }
    copy_base_items(rest.size());
    order.buckets[bucket] = {start, output};
  });
  return order;
}

}  // namespace dsgd::shuffle
