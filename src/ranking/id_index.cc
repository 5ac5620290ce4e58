#include "ranking/id_index.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "base/error.h"
#include "scoring/tasks.h"

namespace dsgd {
namespace {

constexpr size_t kIdBlockSize = 128;

}  // namespace

IdColumn ConcatenateIds(std::vector<IdColumn> columns) {
  IdColumn result;
  for (IdColumn& column : columns) {
    const IdColumn ids = std::move(column);
    for (size_t row = 0; row < ids.size(); ++row) result.Append(ids[row]);
  }
  return result;
}

IdIndex::IdIndex(const IdColumn& ids, Executor* executor) : ids_(ids) {
  if (ids.size() >= kNoRow) {
    throw Error(ErrorCode::kResourceExhausted, "cannot index {} ids; the limit is {}", ids.size(),
                kNoRow - 1);
  }
  storage_ = Buffer::Allocate((2 * ids.size() + 1) * sizeof(uint64_t));
  slots_ = storage_.AsMutableSpan<uint64_t>();
  RunInTasks(executor, slots_.size(), size_t{1} << 18,
             [&](size_t slot) { slots_[slot] = kFreeSlot; });
  RunInTasks(executor, CountGroups(ids.size(), kIdBlockSize), 256, [&](size_t block) {
    const size_t first = block * kIdBlockSize;
    std::array<uint64_t, kIdBlockSize> storage;
    const auto hashes = std::span(storage).first(std::min(kIdBlockSize, ids.size() - first));
    HashIds(ids, first, hashes);
    for (size_t row = first; const uint64_t hash : hashes) {
      const uint64_t slot = hash << 32 | row++;
      for (size_t position = GetFirstPosition(hash);; position = GetNextPosition(position)) {
        uint64_t expected = kFreeSlot;
        if (std::atomic_ref(slots_[position])
                .compare_exchange_strong(expected, slot, std::memory_order_relaxed))
          break;
      }
    }
  });
}

void IdIndex::HashIds(const IdColumn& ids, size_t first, std::span<uint64_t> hashes) const {
  for (uint64_t& hash : hashes) {
    hash = ids[first++].ComputeHash(MixBits(1));
    __builtin_prefetch(&slots_[GetFirstPosition(hash)]);
  }
}

uint32_t IdIndex::FindCandidate(uint64_t hash, size_t& position) const {
  while (true) {
    const uint64_t slot = slots_[std::exchange(position, GetNextPosition(position))];
    if (slot == kFreeSlot || slot >> 32 == static_cast<uint32_t>(hash))
      return static_cast<uint32_t>(slot);
  }
}

// A lookup misses the cache for the slot, the id and its text. Each loop overlaps a block's misses.
std::vector<uint32_t> IdIndex::FindRows(const IdColumn& ids, size_t first, size_t count) const {
  std::vector<uint32_t> result(count);
  std::array<uint64_t, kIdBlockSize> hashes;
  std::array<size_t, kIdBlockSize> positions;
  for (size_t offset = 0; offset < count; offset += kIdBlockSize) {
    const auto rows = std::span(result).subspan(offset, std::min(kIdBlockSize, count - offset));
    HashIds(ids, first + offset, std::span(hashes).first(rows.size()));
    for (size_t index = 0; index < rows.size(); ++index) {
      positions[index] = GetFirstPosition(hashes[index]);
      rows[index] = FindCandidate(hashes[index], positions[index]);
      if (rows[index] != kNoRow) __builtin_prefetch(&ids_.GetUnsignedIds()[rows[index]]);
    }
    for (const uint32_t row : ids_.GetTextBytes() > 0 ? rows : rows.first(0)) {
      if (row != kNoRow) __builtin_prefetch(ids_[row].text.data());
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      while (rows[index] != kNoRow && ids_[rows[index]] != ids[first + offset + index])
        rows[index] = FindCandidate(hashes[index], positions[index]);
    }
  }
  return result;
}

}  // namespace dsgd
