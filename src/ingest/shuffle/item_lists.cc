#include "ingest/shuffle/item_lists.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "ingest/shuffle/bit_stream.h"
#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

// A listed count is training_count << 2 | is_old << 1 | has_validation.
constexpr uint64_t kPackedCountLimit = UINT64_MAX / kPackedIdLimit + 1;
constexpr uint32_t kCountOrder = 3;
constexpr size_t kMaxPackedItemBytes = 17;

}  // namespace

void ItemListWriter::AppendItem(const IdView& id, uint64_t training_count, bool has_validation,
                                bool is_old) {
  const uint64_t count = training_count * 4 + (is_old ? 2 : 0) + (has_validation ? 1 : 0);
  if (id.kind == IdKind::kUnsigned && id.bits < kPackedIdLimit && count < kPackedCountLimit) {
    packed_items_.push_back(id.bits * kPackedCountLimit + count);
  } else {
    other_items_.AppendCountedId(id, count);
  }
}

void ItemListWriter::WriteList(ByteWriter& list) {
  hwy::VQSort(packed_items_.data(), packed_items_.size(), hwy::SortAscending());
  list.AppendUint32(added_items_.size());
  list.AppendBytes(added_items_.GetBytes());
  list.AppendUint32(packed_items_.size());
  BitWriter bits(list.Reserve(packed_items_.size() * kMaxPackedItemBytes + other_items_.size()));
  GapCoder ids;
  for (const uint64_t item : packed_items_) {
    ids.WriteNext(item / kPackedCountLimit, bits);
    bits.WriteNumber(item % kPackedCountLimit, kCountOrder);
  }
  list.Commit(std::ranges::copy(other_items_.GetBytes(), bits.GetEnd()).out);
}

MergedItems MergeItemLists(const std::vector<std::string_view>& lists, uint64_t hash_key) {
  IdTable table;
  std::vector<uint64_t> counts;  // training_count << 1 | is_old
  MergedItems merged = {.list_offsets = {0}};
  const auto add_item = [&](const CountedId& item) __attribute__((always_inline)) {
    const uint32_t index = table.Insert(item.id, item.id.ComputeHash(hash_key));
    if (index == counts.size()) counts.push_back(0);
    counts[index] = (counts[index] + item.count / 4 * 2) | (item.count / 2 % 2);
    merged.has_validation.push_back(item.count % 2 != 0);
    merged.indices.push_back(index);
  };
  std::vector<std::string_view> added_lists;
  for (const std::string_view list : lists) {
    ByteReader reader(list);
    if (const uint32_t size = reader.ReadUint32(); size > 0)
      added_lists.push_back(reader.ReadBytes(size));
    const uint32_t packed_count = reader.ReadUint32();
    BitReader bits(reader.GetRemainingBytes());
    GapCoder ids;
    for (uint32_t item = 0; item < packed_count; ++item) {
      add_item({IdView::FromUnsigned(ids.ReadNext(bits)), bits.ReadNumber(kCountOrder)});
    }
    reader.ReadBytes(bits.GetReadByteCount());
    while (!reader.IsAtEnd()) add_item(reader.ReadCountedId());
    merged.list_offsets.push_back(merged.indices.size());
  }
  std::vector<uint64_t> added_counts(added_lists.empty() ? 0 : counts.size());
  for (const std::string_view list : added_lists) {
    for (ByteReader reader(list); !reader.IsAtEnd();) {
      const CountedId item = reader.ReadCountedId();
      const auto index = table.Find(item.id, item.id.ComputeHash(hash_key));
      RequireValid(index.has_value(), kIngestSubject, "added item");
      added_counts[*index] += item.count;
    }
  }
  const IdColumn ids = table.TakeIds();
  std::vector<uint32_t> ranks(ids.size());
  merged.ids.reserve(ids.size());
  merged.counts.reserve(ids.size());
  for (const uint32_t index : SortIds(ids, hash_key)) {
    ranks[index] = merged.ids.size();
    merged.ids.Append(ids[index]);
    merged.counts.push_back(counts[index] / 2);
    merged.is_old.push_back(counts[index] % 2 != 0);
    if (!added_counts.empty()) merged.added_counts.push_back(added_counts[index]);
  }
  for (uint32_t& index : merged.indices) index = ranks[index];
  return merged;
}

}  // namespace dsgd::shuffle
