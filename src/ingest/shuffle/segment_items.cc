#include "ingest/shuffle/segment_items.h"

namespace dsgd::shuffle {

void AppendListedItems(
    std::span<const uint32_t> items, std::span<const uint32_t> shared_items,
    const std::function<std::vector<ListedCounts>(std::span<const uint32_t>)>& gather_counts,
    const SharedIdTable& dictionary, ItemListWriter& writer) {
  std::vector<uint32_t> other_items;
  auto next_item = items.begin();
  for (auto shared_item = shared_items.begin();
       const ListedCounts& counts : gather_counts(shared_items)) {
    writer.AppendSharedItem(counts);
    if ((counts.training_code | counts.added_count) != 0) {
      for (; *next_item != *shared_item; ++next_item) other_items.push_back(*next_item);
      ++next_item;
    }
    ++shared_item;
  }
  other_items.insert(other_items.end(), next_item, items.end());
  const std::vector<ListedCounts> counts = gather_counts(other_items);
  dictionary.VisitIds(
      other_items, [&](size_t index, const IdView& id) { writer.AppendItem(id, counts[index]); });
}

SegmentItems::SegmentItems(const SharedIdTable& dictionary,
                           std::span<const RatingGroup* const> groups, uint32_t bucket_count,
                           uint64_t hash_key, Executor& executor)
    : dictionary_(&dictionary), counts_(dictionary.GetIndexLimit(), groups, executor) {
  order_ =
      OrderItems(dictionary, counts_.FindRatedItems(executor), bucket_count, hash_key, executor);
}

void SegmentItems::WriteList(uint32_t bucket, std::span<const uint32_t> shared_items,
                             ByteWriter& list) const {
  ItemListWriter writer(shared_items.size());
  const std::span<const uint32_t> items = GetBucket(bucket);
  AppendListedItems(items, shared_items, std::bind_front(&ItemCounts::GatherCounts, &counts_),
                    *dictionary_, writer);
  if (const auto& dislikes = counts_.GetAddedDislikeCounts(); !dislikes.empty()) {
    for (const uint32_t item : items) {
      if (const auto entry = dislikes.find(item); entry != dislikes.end())
        writer.AppendAddedDislikes(dictionary_->GetId(item), entry->second);
    }
  }
  writer.WriteList(list);
}

}  // namespace dsgd::shuffle
