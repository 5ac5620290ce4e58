#include "ingest/shuffle/item_lists.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <functional>
#include <span>

#include "ingest/shuffle/bit_stream.h"
#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

constexpr uint64_t kPackedCountLimit = UINT64_MAX / kPackedIdLimit + 1;
constexpr uint32_t kCountOrder = 3;
constexpr size_t kMaxPackedItemBytes = 17;

class ListMerger {
 public:
  ListMerger(const SharedIds& shared, uint64_t hash_key)
      : shared_(shared),
        hash_key_(hash_key),
        table_(IndexIds(shared.ids, hash_key)),
        sums_(shared.ids.size()) {
    RequireValid(table_.size() == sums_.size(), kIngestSubject, "list of shared ids");
  }

  void AddList(uint32_t source, std::string_view list) {
    ByteReader reader(list);
    ReadSharedItems(source, reader);
    ByteReader added_items(reader.ReadBytes(reader.ReadUint32()));
    const uint32_t packed_count = reader.ReadUint32();
    BitReader bits(reader.GetRemainingBytes());
    GapCoder ids;
    for (uint32_t item = 0; item < packed_count; ++item) {
      AddItem({IdView::FromUnsigned(ids.ReadNext(bits)), bits.ReadNumber(kCountOrder)});
    }
    reader.ReadBytes(bits.GetReadByteCount());
    for (ByteReader others(reader.ReadBytes(reader.ReadUint32())); !others.IsAtEnd();)
      AddItem(others.ReadCountedId());
    for (ByteReader dislikes(reader.ReadBytes(reader.ReadUint32())); !dislikes.IsAtEnd();) {
      const CountedId item = dislikes.ReadCountedId();
      added_dislike_counts_[FindListedItem(item.id)] += item.count;
    }
    if (!reader.IsAtEnd()) {
      BitReader recencies(reader.GetRemainingBytes());
      for (const uint32_t index : std::span(merged_.indices).subspan(merged_.list_offsets.back()))
        sums_[index].recency += recencies.ReadNumber(0);
      reader.ReadBytes(recencies.GetReadByteCount());
      RequireValid(reader.IsAtEnd(), kIngestSubject, "number of recencies");
    }
    while (!added_items.IsAtEnd()) {
      const CountedId item = added_items.ReadCountedId();
      sums_[FindListedItem(item.id)].added_count += item.count;
    }
    merged_.list_offsets.push_back(merged_.indices.size());
  }

  MergedItems Finish() {
    const IdColumn ids = table_.TakeIds();
    std::vector<uint32_t> ranks(ids.size());
    merged_.ids.reserve(ids.size());
    merged_.counts.reserve(ids.size());
    merged_.added_counts.reserve(ids.size());
    for (const uint32_t index : SortIds(ids, hash_key_)) {
      ranks[index] = merged_.ids.size();
      merged_.ids.Append(ids[index]);
      merged_.counts.push_back(sums_[index].training_code / ListedCounts::kTrainingUnit);
      merged_.is_old.push_back((sums_[index].training_code & ListedCounts::kOldFlag) != 0);
      merged_.recencies.push_back(sums_[index].recency);
      merged_.added_counts.push_back(sums_[index].added_count);
    }
    for (const auto [index, count] : added_dislike_counts_)
      merged_.added_dislike_counts[ranks[index]] = count;
    for (uint32_t& index : merged_.indices) index = ranks[index];
    return std::move(merged_);
  }

 private:
  uint32_t FindListedItem(const IdView& id) const {
    const auto index = table_.Find(id, id.ComputeHash(hash_key_));
    RequireValid(index.has_value(), kIngestSubject, "added item");
    return *index;
  }

  void ReadSharedItems(uint32_t source, ByteReader& reader) {
    uint32_t remaining_count = reader.ReadUint32();
    if (remaining_count == 0) return;
    const auto bitmap = shared_.bitmaps.find(source);
    RequireValid(bitmap != shared_.bitmaps.end(), kIngestSubject, "source of shared items");
    BitReader bits(reader.GetRemainingBytes());
    VisitSetBits(bitmap->second, [&](uint32_t index) {
      --remaining_count;
      const uint64_t code = bits.ReadNumber(kCountOrder + 1);
      if (code % 2 != 0) sums_[index].added_count += bits.ReadNumber(0);
      if (code != 0) AddRecord(index, code / 2);
    });
    RequireValid(remaining_count == 0, kIngestSubject, "number of shared items");
    reader.ReadBytes(bits.GetReadByteCount());
  }

  [[gnu::always_inline]] void AddItem(const CountedId& item) {
    const uint32_t index = table_.Insert(item.id, item.id.ComputeHash(hash_key_));
    if (index == sums_.size()) sums_.emplace_back();
    AddRecord(index, item.count);
  }

  [[gnu::always_inline]] void AddRecord(uint32_t index, uint64_t training_code) {
    const uint64_t flags = training_code % ListedCounts::kTrainingUnit;
    sums_[index].training_code = (sums_[index].training_code + training_code - flags) | flags;
    merged_.has_validation.push_back(flags & ListedCounts::kValidationFlag);
    merged_.indices.push_back(index);
  }

  const SharedIds& shared_;
  const uint64_t hash_key_;
  IdTable table_;
  std::vector<ListedCounts> sums_;                                // By index in table_.
  absl::flat_hash_map<uint32_t, uint64_t> added_dislike_counts_;  // Likewise.
  MergedItems merged_ = {.list_offsets = {0}};
};

}  // namespace

std::map<uint32_t, std::string_view> IndexPiecesBySource(const Pieces& pieces,
                                                         uint32_t source_count) {
  std::map<uint32_t, std::string_view> contents;
  for (const Buffer& piece : pieces) {
    ByteReader reader(piece.AsText());
    const uint32_t source = reader.ReadUint32();
    RequireValid(
        source < source_count && contents.emplace(source, reader.GetRemainingBytes()).second,
        kIngestSubject, "source of a list");
  }
  return contents;
}

void ItemListWriter::AppendItem(const IdView& id, ListedCounts counts) {
  const uint64_t code = counts.training_code;
  if (id.kind == IdKind::kUnsigned && id.bits < kPackedIdLimit && code < kPackedCountLimit) {
    packed_items_.push_back({.value = counts.recency, .key = id.bits * kPackedCountLimit + code});
  } else {
    other_items_.AppendCountedId(id, code);
    other_recencies_.push_back(counts.recency);
  }
  if (counts.added_count > 0) added_items_.AppendCountedId(id, counts.added_count);
}

void ItemListWriter::WriteList(ByteWriter& list) {
  list.AppendUint32(shared_items_.size());
  BitWriter bits(list.Reserve(shared_items_.size() * 2 * kMaxPackedItemBytes));
  std::vector<uint64_t> recencies;
  for (const auto [training_code, added_count, recency] : shared_items_) {
    if (training_code > 0 || added_count > 0) recencies.push_back(recency);
    bits.WriteNumber(2 * training_code + (added_count > 0 ? 1 : 0), kCountOrder + 1);
    if (added_count > 0) bits.WriteNumber(added_count, 0);
  }
  list.Commit(bits.GetEnd());
  hwy::VQSort(packed_items_.data(), packed_items_.size(), hwy::SortAscending());
  list.AppendUint32(added_items_.size());
  list.AppendBytes(added_items_.GetBytes());
  list.AppendUint32(packed_items_.size());
  bits = BitWriter(list.Reserve(packed_items_.size() * kMaxPackedItemBytes));
  GapCoder ids;
  for (const auto [recency, item] : packed_items_) {
    recencies.push_back(recency);
    ids.WriteNext(item / kPackedCountLimit, bits);
    bits.WriteNumber(item % kPackedCountLimit, kCountOrder);
  }
  list.Commit(bits.GetEnd());
  list.AppendUint32(other_items_.size());
  list.AppendBytes(other_items_.GetBytes());
  list.AppendUint32(added_dislikes_.size());
  list.AppendBytes(added_dislikes_.GetBytes());
  recencies.insert(recencies.end(), other_recencies_.begin(), other_recencies_.end());
  if (std::ranges::all_of(recencies, std::logical_not())) return;
  bits = BitWriter(list.Reserve(recencies.size() * kMaxPackedItemBytes));
  for (const uint64_t recency : recencies) bits.WriteNumber(recency, 0);
  list.Commit(bits.GetEnd());
}

ItemBucket MergeItemLists(const std::map<uint32_t, std::string_view>& lists,
                          const SharedIds& shared, uint64_t hash_key) {
  ListMerger merger(shared, hash_key);
  ItemBucket bucket;
  for (const auto [source, list] : lists) {
    bucket.segments.push_back(source);
    merger.AddList(source, list);
  }
  bucket.items = merger.Finish();
  return bucket;
}

}  // namespace dsgd::shuffle
