#include "ingest/shuffle/id_table.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"

namespace dsgd::shuffle {

IdTable::IdTable(size_t expected_count)
    : slots_(Array<Slot>::CreateZeroed(std::bit_ceil(expected_count / 5 * 8 + 16))),
      mask_(slots_.size() - 1) {
  ids_.reserve(expected_count);
}

IdColumn IdTable::TakeIds() {
  slots_ = {};
  return std::move(ids_);
}

uint32_t IdTable::InsertNew(const HashedId& id, Slot& slot) {
  const auto index = static_cast<uint32_t>(ids_.size());
  ids_.Append(id.GetId());
  slot = {ids_.GetWord(index), static_cast<uint32_t>(id.hash),
          index << kKindBits | GetKindTag(id.kind)};
  if (index >= mask_ / 8 * 5) Grow();
  return index;
}

void IdTable::Grow() {
  if (size() >= size_t{1} << (31 - kKindBits)) {
    throw Error(ErrorCode::kInvalidArgument,
                "a stripe or column has over {} ids; increase grid_size", size());
  }
  const Array<Slot> old_slots = std::exchange(slots_, Array<Slot>::CreateZeroed(2 * slots_.size()));
  mask_ = slots_.size() - 1;
  for (const Slot& slot : old_slots) {
    if (slot.tag == 0) continue;
    size_t position = slot.hash & mask_;
    while (slots_[position].tag != 0) position = (position + 1) & mask_;
    slots_[position] = slot;
  }
}

IdTable IndexIds(const IdColumn& ids, uint64_t hash_key) {
  IdTable table(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    table.Insert(ids[index], ids[index].ComputeHash(hash_key));
  }
  return table;
}

std::vector<uint32_t> SortIds(const IdColumn& ids, uint64_t hash_key) {
  // The index replaces the low bits of the hash. The rare ties in the other bits are sorted again.
  const uint64_t index_mask = std::bit_ceil(ids.size()) - 1;
  std::vector<uint64_t> keys(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    keys[index] = (ids[index].ComputeHash(hash_key) & ~index_mask) | index;
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  std::vector<uint32_t> order(ids.size());
  for (size_t first = 0, end = 0; first < keys.size(); first = end) {
    for (; end < keys.size() && (keys[end] ^ keys[first]) <= index_mask; ++end) {
      order[end] = keys[end] & index_mask;
    }
    if (end - first == 1) continue;
    std::ranges::sort(order.data() + first, order.data() + end, {}, [&](uint32_t index) {
      return std::pair(ids[index].ComputeHash(hash_key), ids[index]);
    });
  }
  return order;
}

std::vector<HashedId> SortHashedIds(const IdColumn& ids, uint64_t hash_key) {
  std::vector<HashedId> sorted;
  const ReleaseHandle reservation =
      ReserveProcessMemory(ids.size() * (sizeof(HashedId) + sizeof(uint64_t)));
  sorted.reserve(ids.size());
  for (const uint32_t index : SortIds(ids, hash_key))
    sorted.push_back(HashedId::Create(ids[index], 0, index));
  for (HashedId& id : sorted) id.hash = id.GetId().ComputeHash(hash_key);
  return sorted;
}

}  // namespace dsgd::shuffle
