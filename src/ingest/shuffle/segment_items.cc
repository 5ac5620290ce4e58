#include "ingest/shuffle/segment_items.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <iterator>
#include <mutex>
#include <ranges>
#include <utility>

#include "model/trends/item_trend.h"

namespace dsgd::shuffle {
namespace {

constexpr size_t kPrefetchDistance = 32;
constexpr uint32_t kFlagMask = ListedCounts::kValidationFlag | ListedCounts::kOldFlag;

// Only such pairs raise a trend.
bool IsPositive(ItemValue pair) { return pair.value > 0; }

void AddAtomically(uint32_t& counter, uint32_t count) {
  std::atomic_ref(counter).fetch_add(count, std::memory_order_relaxed);
}

// Calls visit(first, end) in parallel for ranges of [0, count) that start at multiples of 64.
void VisitRanges(Executor& executor, size_t count, const auto& visit) {
  constexpr size_t kRangeSize = 1 << 18;
  RunParallelFor(executor, count / kRangeSize + 1, [&](size_t range) {
    visit(range * kRangeSize, std::min(count, (range + 1) * kRangeSize));
  });
}

}  // namespace

ItemSet FindRatedItems(const SharedIdTable& dictionary, std::span<const RatingGroup> groups,
                       Executor& executor) {
  return CollectItems(
      executor, dictionary.GetIndexLimit(), groups.size(), [&](size_t index, ItemSet& items) {
        const RatingGroup& group = groups[index];
        for (const UserRatings* ratings : {&group.training, &group.validation, &group.added}) {
          for (const uint32_t user : group.active_users) {
            for (const ItemValue pair : ratings->GetRatings(user)) items.Insert(pair.item);
          }
        }
      });
}

SegmentItems::SegmentItems(const SharedIdTable& dictionary,
                           std::span<const RatingGroup* const> groups, uint32_t bucket_count,
                           uint64_t hash_key, Executor& executor)
    : dictionary_(&dictionary), counts_(dictionary.GetIndexLimit()) {
  order_ = OrderItems(dictionary, CountRatings(groups, executor), bucket_count, hash_key, executor);
}

// Each task counts in a byte per item of its own: the low byte of the field. Only carries go to the
// shared counts, so few cache lines move between cores.
void SegmentItems::SumField(std::span<const RatingGroup* const> groups, uint32_t Counts::* field,
                            uint32_t flag_mask, Executor& executor, const auto& count_user) {
  size_t pair_count = 0;
  for (const RatingGroup* group : groups) pair_count += group->training.GetRatingCount();
  // The tasks' bytes are at most one per pair.
  std::vector<Array<uint8_t>> task_codes(
      std::min({groups.size(), executor.GetThreadCount(), pair_count / (counts_.size() + 1) + 1}));
  std::atomic<size_t> next_group = 0;
  RunParallelFor(executor, task_codes.size(), [&](size_t task) {
    uint8_t* const codes = (task_codes[task] = Array<uint8_t>::CreateZeroed(counts_.size())).data();
    Counts* const counts = counts_.data();
    // Each addition waits in a queue while its byte is prefetched. The first ones add nothing.
    struct Addition {
      uint32_t item = 0;
      uint16_t addend = 0;
      uint16_t flag = 0;
    };
    std::array<Addition, 2 * kPrefetchDistance> queue;
    size_t position = 0;
    const auto apply = [=](Addition addition) {
      const uint32_t code = (codes[addition.item] | addition.flag) + addition.addend;
      codes[addition.item] = static_cast<uint8_t>(code);
      if (code > UINT8_MAX) AddAtomically(counts[addition.item].*field, UINT8_MAX + 1);
    };
    const auto add_pairs = [&, codes](auto&& pairs, uint16_t addend, uint16_t flag) {
      size_t next = position;
      for (const ItemValue pair : pairs) {
        __builtin_prefetch(&codes[pair.item], 1);
        apply(std::exchange(queue[next++ % queue.size()], {pair.item, addend, flag}));
      }
      position = next;
    };
    for (size_t index = next_group++; index < groups.size(); index = next_group++) {
      for (const uint32_t user : groups[index]->active_users)
        count_user(*groups[index], user, add_pairs);
    }
    if (position > 0) std::ranges::for_each(queue, apply);
  });
  VisitRanges(executor, counts_.size(), [&](size_t first, size_t end) {
    for (size_t item = first; item < end; ++item) {
      uint32_t sum = counts_[item].*field;
      for (const Array<uint8_t>& codes : task_codes)
        sum = (sum + (codes[item] & ~flag_mask)) | (codes[item] & flag_mask);
      counts_[item].*field = sum;
    }
  });
}

ItemSet SegmentItems::CountRatings(std::span<const RatingGroup* const> groups, Executor& executor) {
  VisitRanges(executor, counts_.size(), [&](size_t first, size_t end) {
    std::fill(counts_.data() + first, counts_.data() + end, Counts{});
  });
  Counts* const counts = counts_.data();
  std::atomic<bool> has_recent_pairs = false;
  std::mutex dislikes_mutex;
  SumField(groups, &Counts::training_code, kFlagMask, executor,
           [&](const RatingGroup& group, uint32_t user, const auto& add_pairs) {
             const std::span<const ItemValue> added = group.added.GetRatings(user);
             for (const ItemValue pair : added) __builtin_prefetch(&counts[pair.item], 1);
             const std::span<const ItemValue> training = group.training.GetRatings(user);
             const uint32_t recent_count = group.traits[user].recent_count;
             if (recent_count > 0 && !has_recent_pairs) has_recent_pairs = true;
             add_pairs(training.first(recent_count), ListedCounts::kTrainingUnit, 0);
             add_pairs(training.subspan(recent_count), ListedCounts::kTrainingUnit,
                       ListedCounts::kOldFlag);
             add_pairs(group.validation.GetRatings(user), 0, ListedCounts::kValidationFlag);
             for (const ItemValue pair : added) {
               AddAtomically(counts[pair.item].added_count, 1);
               if (IsPositive(pair)) continue;
               const std::scoped_lock lock(dislikes_mutex);
               ++added_dislike_counts_[pair.item];
             }
           });
  ItemSet rated_items(counts_.size());
  VisitRanges(executor, counts_.size(), [&](size_t first, size_t end) {
    for (size_t item = first; item < end; ++item) {
      if (counts_[item].IsRated()) rated_items.Insert(item);
    }
  });
  if (!has_recent_pairs) return rated_items;
  SumField(groups, &Counts::recency, /*flag_mask=*/0, executor,
           [](const RatingGroup& group, uint32_t user, const auto& add_pairs) {
             const UserTraits& traits = group.traits[user];
             const auto recent = group.training.GetRatings(user).first(traits.recent_count);
             const auto positive =
                 std::views::filter([](ItemValue pair) { return IsPositive(pair); });
             add_pairs(recent.first(traits.latest_count) | positive, kLatestPairWeight, 0);
             add_pairs(recent.subspan(traits.latest_count) | positive, kRecentPairWeight, 0);
           });
  return rated_items;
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
    writer.AppendSharedItem(counts.Widen());
    if (counts.IsRated()) {
      for (; *next_item != *shared_item; ++next_item) other_items.push_back(*next_item);
      ++next_item;
    }
    ++shared_item;
  }
  other_items.insert(other_items.end(), next_item, items.end());
  const IdColumn ids = dictionary_->CopyIds(other_items);
  for (size_t index = 0; const Counts counts : GatherCounts(other_items))
    writer.AppendItem(ids[index++], counts.Widen());
  std::vector<uint32_t> disliked_items;
  std::ranges::copy_if(items, std::back_inserter(disliked_items),
                       [&](uint32_t item) { return added_dislike_counts_.contains(item); });
  const IdColumn disliked_ids = dictionary_->CopyIds(disliked_items);
  for (size_t index = 0; const uint32_t item : disliked_items)
    writer.AppendAddedDislikes(disliked_ids[index++], added_dislike_counts_.at(item));
  writer.WriteList(list);
}

}  // namespace dsgd::shuffle
