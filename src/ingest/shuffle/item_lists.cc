#include "ingest/shuffle/item_lists.h"

#include <algorithm>
#include <numeric>

#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

constexpr size_t kPrefetchDistance = 24;
constexpr size_t kMinRecordBytes = 4;

Array<uint32_t> CountItems(const RatingGroup& group, const UserRatings& ratings) {
  auto counts = Array<uint32_t>::CreateZeroed(group.items.size());
  for (const uint32_t user : group.active_users) {
    for (const ItemValue& rating : ratings.GetRatings(user)) ++counts[rating.item];
  }
  return counts;
}

bool HasValidation(const GroupItems& items, size_t item) {
  return items.validation_counts.size() > 0 && items.validation_counts[item] > 0;
}

// Sets group_indices and record_offsets.
void SortItemsByBucket(const IdColumn& ids, uint32_t bucket_count, uint64_t hash_key,
                       GroupItems& items) {
  // Items without a rating go to one more bucket, which is then removed.
  std::vector<uint16_t> buckets(ids.size());
  std::vector<uint32_t> offsets(bucket_count + 3);
  for (size_t item = 0; item < ids.size(); ++item) {
    const bool is_rated = items.training_counts[item] > 0 || HasValidation(items, item);
    buckets[item] =
        is_rated ? ReduceToRange(ids[item].ComputeHash(hash_key), bucket_count) : bucket_count;
    ++offsets[buckets[item] + 2];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  items.group_indices = Array<uint32_t>(ids.size());
  for (size_t item = 0; item < ids.size(); ++item) {
    items.group_indices[offsets[buckets[item] + 1]++] = item;
  }
  offsets.resize(bucket_count + 1);
  items.group_indices.Truncate(offsets.back());
  items.record_offsets = std::move(offsets);
}

}  // namespace

GroupItems ListGroupItems(const RatingGroup& group, uint32_t bucket_count, uint64_t hash_key) {
  GroupItems items;
  items.training_counts = CountItems(group, group.training);
  if (group.validation.entries.size() > 0) {
    items.validation_counts = CountItems(group, group.validation);
  }
  SortItemsByBucket(group.items, bucket_count, hash_key, items);
  items.merged_indices = Array<uint32_t>(items.group_indices.size());
  constexpr size_t kTypicalRecordBytes = 6;
  items.lists.Reserve(items.group_indices.size() * kTypicalRecordBytes);
  items.list_offsets = {0};
  for (uint32_t bucket = 0, record = 0; bucket < bucket_count; ++bucket) {
    for (; record < items.record_offsets[bucket + 1]; ++record) {
      if (record + kPrefetchDistance < items.group_indices.size()) {
        const uint32_t later_item = items.group_indices[record + kPrefetchDistance];
        __builtin_prefetch(&group.items.GetUnsignedIds()[later_item]);
        __builtin_prefetch(&items.training_counts[later_item]);
        if (items.validation_counts.size() > 0)
          __builtin_prefetch(&items.validation_counts[later_item]);
      }
      const uint32_t item = items.group_indices[record];
      AppendListedItem(group.items[item], items.training_counts[item], HasValidation(items, item),
                       items.lists);
    }
    items.list_offsets.push_back(items.lists.size());
  }
  return items;
}

MergedItems MergeItemLists(const std::vector<std::string_view>& lists, uint64_t hash_key) {
  size_t max_list_bytes = 0;
  size_t total_bytes = 0;
  for (const std::string_view list : lists) {
    max_list_bytes = std::max(max_list_bytes, list.size());
    total_bytes += list.size();
  }
  IdTable table(max_list_bytes / 2);
  std::vector<uint64_t> counts;
  MergedItems merged = {.list_offsets = {0}};
  merged.indices.reserve(total_bytes / kMinRecordBytes);
  for (const std::string_view list : lists) {
    for (ByteReader reader(list); !reader.IsAtEnd();) {
      const CountedId item = reader.ReadCountedId();
      const uint32_t index = table.Insert(item.id, item.id.ComputeHash(hash_key));
      if (index == counts.size()) counts.push_back(0);
      counts[index] += item.count / 2;
      merged.has_validation.push_back(item.count % 2 != 0);
      merged.indices.push_back(index);
    }
    merged.list_offsets.push_back(merged.indices.size());
  }
  const IdColumn ids = table.TakeIds();
  std::vector<uint32_t> ranks(ids.size());
  merged.ids.reserve(ids.size());
  merged.counts.reserve(ids.size());
  for (const uint32_t index : SortIds(ids, hash_key)) {
    ranks[index] = merged.ids.size();
    merged.ids.Append(ids[index]);
    merged.counts.push_back(counts[index]);
  }
  for (uint32_t& index : merged.indices) index = ranks[index];
  return merged;
}

}  // namespace dsgd::shuffle
