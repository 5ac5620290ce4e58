#include "ingest/shuffle/item_lists.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <functional>
#include <span>

#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

constexpr uint64_t kPackedCountLimit = UINT64_MAX / kPackedIdLimit + 1;
constexpr size_t kMaxPackedItemBytes = 17;

// An item's index is its position in the shared ids, or follows those in order of arrival.
class ListMerger {
 public:
  ListMerger(const SharedIds& shared, uint64_t hash_key)
      : shared_(shared), hash_key_(hash_key), hashes_(shared.ids.size()), sums_(shared.ids.size()) {
    for (size_t index = 0; index < hashes_.size(); ++index)
      hashes_[index] = shared.ids[index].ComputeHash(hash_key);
    RequireValid(std::ranges::adjacent_find(hashes_, std::greater_equal()) == hashes_.end(),
                 kIngestSubject, "list of shared ids");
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
    const IdColumn others = other_ids_.TakeIds();
    const size_t shared_count = hashes_.size();
    std::vector<uint32_t> ranks(sums_.size());
    merged_.ids.reserve(sums_.size());
    for (auto* values :
         {&merged_.hashes, &merged_.counts, &merged_.added_counts, &merged_.recencies})
      values->reserve(sums_.size());
    const auto append_item = [&](size_t index, const IdView& id, uint64_t hash) {
      ranks[index] = merged_.ids.size();
      merged_.ids.Append(id);
      merged_.hashes.push_back(hash);
      merged_.counts.push_back(sums_[index].training_code / ListedCounts::kTrainingUnit);
      merged_.is_old.push_back((sums_[index].training_code & ListedCounts::kOldFlag) != 0);
      merged_.recencies.push_back(sums_[index].recency);
      merged_.added_counts.push_back(sums_[index].added_count);
    };
    size_t next = 0;
    for (const uint32_t other : SortIds(others, hash_key_)) {
      const std::pair key(others[other].ComputeHash(hash_key_), others[other]);
      for (; next < shared_count && std::pair(hashes_[next], shared_.ids[next]) < key; ++next)
        append_item(next, shared_.ids[next], hashes_[next]);
      append_item(shared_count + other, key.second, key.first);
    }
    for (; next < shared_count; ++next) append_item(next, shared_.ids[next], hashes_[next]);
    for (const auto [index, count] : added_dislike_counts_)
      merged_.added_dislike_counts[ranks[index]] = count;
    if (others.size() > 0) {
      for (uint32_t& index : merged_.indices) index = ranks[index];
    }
    return std::move(merged_);
  }

 private:
  std::optional<uint32_t> FindSharedItem(const IdView& id, uint64_t hash) const {
    const size_t index = std::ranges::lower_bound(hashes_, hash) - hashes_.begin();
    if (index == hashes_.size() || shared_.ids[index] != id) return std::nullopt;
    return index;
  }

  uint32_t FindListedItem(const IdView& id) const {
    const uint64_t hash = id.ComputeHash(hash_key_);
    if (const auto index = FindSharedItem(id, hash)) return *index;
    const auto index = other_ids_.Find(id, hash);
    RequireValid(index.has_value(), kIngestSubject, "added item");
    return hashes_.size() + *index;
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
    const uint64_t hash = item.id.ComputeHash(hash_key_);
    const std::optional<uint32_t> shared_index = FindSharedItem(item.id, hash);
    const uint32_t index =
        shared_index ? *shared_index : hashes_.size() + other_ids_.Insert(item.id, hash);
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
  std::vector<uint64_t> hashes_;  // Of the shared ids.
  IdTable other_ids_;
  std::vector<ListedCounts> sums_;                                // By index.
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

ItemListWriter::ItemListWriter(size_t shared_item_count)
    : shared_item_count_(shared_item_count),
      shared_bytes_(std::make_unique_for_overwrite<char[]>(
          shared_item_count * 2 * kMaxPackedItemBytes + kPaddingBytes)),
      shared_bits_(shared_bytes_.get()) {
  recencies_.reserve(shared_item_count);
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
  list.AppendUint32(shared_item_count_);
  list.AppendBytes({shared_bytes_.get(), shared_bits_.GetEnd()});
  hwy::VQSort(packed_items_.data(), packed_items_.size(), hwy::SortAscending());
  list.AppendUint32(added_items_.size());
  list.AppendBytes(added_items_.GetBytes());
  list.AppendUint32(packed_items_.size());
  BitWriter bits(list.Reserve(packed_items_.size() * kMaxPackedItemBytes));
  GapCoder ids;
  for (const auto [recency, item] : packed_items_) {
    recencies_.push_back(recency);
    ids.WriteNext(item / kPackedCountLimit, bits);
    bits.WriteNumber(item % kPackedCountLimit, kCountOrder);
  }
  list.Commit(bits.GetEnd());
  list.AppendUint32(other_items_.size());
  list.AppendBytes(other_items_.GetBytes());
  list.AppendUint32(added_dislikes_.size());
  list.AppendBytes(added_dislikes_.GetBytes());
  recencies_.insert(recencies_.end(), other_recencies_.begin(), other_recencies_.end());
  if (std::ranges::all_of(recencies_, std::logical_not())) return;
  bits = BitWriter(list.Reserve(recencies_.size() * kMaxPackedItemBytes));
  for (const uint64_t recency : recencies_) bits.WriteNumber(recency, 0);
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
