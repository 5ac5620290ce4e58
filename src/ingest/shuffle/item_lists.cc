#include "ingest/shuffle/item_lists.h"

#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {

MergedItems MergeItemLists(const std::vector<std::string_view>& lists, uint64_t hash_key) {
  IdTable table;
  std::vector<uint64_t> counts;
  MergedItems merged = {.list_offsets = {0}};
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
