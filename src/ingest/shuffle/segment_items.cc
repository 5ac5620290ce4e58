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

// One task's additions to counts that all tasks share.
class ItemCounter {
 public:
  explicit ItemCounter(Array<uint32_t>& shared_counts)
      : shared_counts_(shared_counts),
        counts_(Array<uint32_t>::CreateZeroed(std::min(kPrivateCountLimit, shared_counts.size()))) {
  }

  void AddRatings(std::span<const ItemValue> ratings) {
    for (const ItemValue rating : ratings) {
      if (rating.item < kPrivateCountLimit) {
        ++counts_[rating.item];
      } else {
        __builtin_prefetch(&shared_counts_[rating.item], 1);
        pending_items_.push_back(rating.item);
      }
    }
    if (pending_items_.size() >= 4 * kCountPrefetchDistance) CountPendingItems();
  }

  void Finish() {
    CountPendingItems();
    for (size_t item = 0; item < counts_.size(); ++item) {
      if (counts_[item] > 0) AddAtomically(shared_counts_[item], counts_[item]);
    }
  }

 private:
  void CountPendingItems() {
    for (const uint32_t item : pending_items_) AddAtomically(shared_counts_[item], 1);
    pending_items_.clear();
  }

  Array<uint32_t>& shared_counts_;
  Array<uint32_t> counts_;
  std::vector<uint32_t> pending_items_;  // Their shared counters are being prefetched.
};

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
  if (std::ranges::any_of(stripes | std::views::join, [](const RatingGroup& group) {
        return std::ranges::any_of(group.traits,
                                   [](UserTraits traits) { return traits.recent_count > 0; });
      })) {
    recent_counts_ = Array<uint32_t>::CreateZeroed(GetIndexLimit());
  }
  const size_t task_count = std::min(stripes.size(), executor.GetThreadCount());
  RunParallelFor(executor, task_count,
                 [&](size_t task) { CountRatings(stripes, task, task_count); });
  SortItems(bucket_count, hash_key, executor);
}

void SegmentItems::CountRatings(std::span<const StripeGroups> stripes, size_t task,
                                size_t task_count) {
  ItemCounter training(training_counts_);
  ItemCounter recent(recent_counts_);
  for (size_t stripe = task; stripe < stripes.size(); stripe += task_count) {
    for (const RatingGroup& group : stripes[stripe]) {
      for (const uint32_t user : group.active_users) {
        training.AddRatings(group.training.GetRatings(user));
        recent.AddRatings(group.training.GetRatings(user).first(group.traits[user].recent_count));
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
  training.Finish();
  recent.Finish();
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
    const uint32_t recent_count = item < recent_counts_.size() ? recent_counts_[item] : 0;
    writer.AppendItem(ids[index], training_counts_[item], has_validation_[item] != 0,
                      recent_count < training_counts_[item]);
    if (GetAddedCount(item) > 0) writer.AppendAddedPairs(ids[index], GetAddedCount(item));
  }
  writer.WriteList(list);
}

}  // namespace dsgd::shuffle
