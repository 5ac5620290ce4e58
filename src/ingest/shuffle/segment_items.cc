#include "ingest/shuffle/segment_items.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "ingest/shuffle/item_lists.h"

namespace dsgd::shuffle {
namespace {

// Each task counts the items below this index, which include the popular ones, in its own array.
constexpr size_t kPrivateCountLimit = 2 << 20;
constexpr size_t kCountPrefetchDistance = 16;

void AddAtomically(uint32_t& counter, uint32_t count) {
  std::atomic_ref(counter).fetch_add(count, std::memory_order_relaxed);
}

}  // namespace

SegmentItems::SegmentItems(const SharedIdTable& dictionary, std::span<const StripeGroups> stripes,
                           uint32_t bucket_count, uint64_t hash_key, Executor& executor)
    : dictionary_(&dictionary),
      training_counts_(Array<uint32_t>::CreateZeroed(dictionary.GetIndexLimit())),
      has_validation_(Array<uint8_t>::CreateZeroed(training_counts_.size())) {
  if (std::ranges::any_of(stripes | std::views::join, [](const RatingGroup& group) {
        return group.added.GetRatingCount() > 0;
      })) {
    added_counts_ = Array<uint32_t>::CreateZeroed(GetIndexLimit());
  }
  const size_t task_count = std::min(stripes.size(), executor.GetThreadCount());
  RunParallelFor(executor, task_count,
                 [&](size_t task) { CountRatings(stripes, task, task_count); });
  SortItems(bucket_count, hash_key, executor);
}

void SegmentItems::CountRatings(std::span<const StripeGroups> stripes, size_t task,
                                size_t task_count) {
  auto counts = Array<uint32_t>::CreateZeroed(std::min(kPrivateCountLimit, GetIndexLimit()));
  // Shared counters are prefetched, and incremented a while later.
  std::vector<uint32_t> pending_items;
  const auto count_pending_items = [&] {
    for (const uint32_t item : pending_items) AddAtomically(training_counts_[item], 1);
    pending_items.clear();
  };
  for (size_t stripe = task; stripe < stripes.size(); stripe += task_count) {
    for (const RatingGroup& group : stripes[stripe]) {
      for (const uint32_t user : group.active_users) {
        for (const ItemValue rating : group.training.GetRatings(user)) {
          if (rating.item < kPrivateCountLimit) {
            ++counts[rating.item];
          } else {
            __builtin_prefetch(&training_counts_[rating.item], 1);
            pending_items.push_back(rating.item);
          }
        }
        if (pending_items.size() >= 4 * kCountPrefetchDistance) count_pending_items();
        for (const ItemValue rating : group.added.GetRatings(user)) {
          AddAtomically(added_counts_[rating.item], 1);
        }
        for (const ItemValue rating : group.validation.GetRatings(user)) {
          const std::atomic_ref flag(has_validation_[rating.item]);
          if (flag.load(std::memory_order_relaxed) == 0) flag.store(1, std::memory_order_relaxed);
        }
      }
    }
  }
  count_pending_items();
  for (size_t item = 0; item < counts.size(); ++item) {
    if (counts[item] > 0) AddAtomically(training_counts_[item], counts[item]);
  }
}

// A counting sort by bucket, with a task for each range of indices, and then a sort of each bucket.
void SegmentItems::SortItems(uint32_t bucket_count, uint64_t hash_key, Executor& executor) {
  const size_t task_count = executor.GetThreadCount();
  const auto visit_rated_items = [&](size_t task, const auto& visit) {
    const auto end = static_cast<uint32_t>(GetIndexLimit() * (task + 1) / task_count);
    for (auto item = static_cast<uint32_t>(GetIndexLimit() * task / task_count); item < end;
         ++item) {
      if (training_counts_[item] == 0 && has_validation_[item] == 0 && GetAddedCount(item) == 0)
        continue;
      visit(item, ReduceToRange(dictionary_->GetId(item).ComputeHash(hash_key), bucket_count));
    }
  };
  std::vector positions(task_count, std::vector<size_t>(bucket_count));
  RunParallelFor(executor, task_count, [&](size_t task) {
    visit_rated_items(task, [&](uint32_t, size_t bucket) { ++positions[task][bucket]; });
  });
  bucket_offsets_ = {0};
  for (size_t bucket = 0, position = 0; bucket < bucket_count; ++bucket) {
    for (std::vector<size_t>& counts : positions)
      position += std::exchange(counts[bucket], position);
    bucket_offsets_.push_back(position);
  }
  order_ = Array<uint32_t>(bucket_offsets_.back());
  RunParallelFor(executor, task_count, [&](size_t task) {
    visit_rated_items(
        task, [&](uint32_t item, size_t bucket) { order_[positions[task][bucket]++] = item; });
  });
  RunParallelFor(executor, bucket_count, [&](size_t bucket) {
    std::vector<uint32_t> sorted = SortIds(CopyIds(bucket), hash_key);
    for (uint32_t& item : sorted) item = GetBucket(bucket)[item];
    std::ranges::copy(sorted, order_.data() + bucket_offsets_[bucket]);
  });
}

void SegmentItems::WriteList(uint32_t bucket, ByteWriter& list) const {
  const std::span<const uint32_t> items = GetBucket(bucket);
  const IdColumn ids = CopyIds(bucket);
  ItemListWriter writer;
  for (size_t index = 0; index < items.size(); ++index) {
    if (index + kCountPrefetchDistance < items.size()) {
      __builtin_prefetch(&training_counts_[items[index + kCountPrefetchDistance]]);
      __builtin_prefetch(&has_validation_[items[index + kCountPrefetchDistance]]);
    }
    const uint32_t item = items[index];
    writer.AppendItem(ids[index], training_counts_[item], has_validation_[item] != 0);
    if (GetAddedCount(item) > 0) writer.AppendAddedPairs(ids[index], GetAddedCount(item));
  }
  writer.WriteList(list);
}

}  // namespace dsgd::shuffle
