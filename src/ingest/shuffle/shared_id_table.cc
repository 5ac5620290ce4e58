#include "ingest/shuffle/shared_id_table.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kIndicesPerReservation = 64;
constexpr size_t kMinSlotCount = 256;
constexpr size_t kMinDenseSlotCount = size_t{1} << 23;
constexpr size_t kMaxSlotCount = size_t{1} << 30;
constexpr size_t kMinTextChunkBytes = 2048;

// Doubling a large table costs more than longer probes for its last, rare ids.
size_t GetCapacity(size_t slot_count) {
  return slot_count / 8 * (slot_count < kMinDenseSlotCount ? 5 : 7);
}

}  // namespace

std::shared_lock<std::shared_mutex> SharedIdTable::LockShared() {
  if (is_growing_) const std::lock_guard wait_for_growth(growth_mutex_);
  return std::shared_lock(slots_mutex_);
}

bool SharedIdTable::TryReserveIndices(Inserter& inserter) {
  uint32_t first = index_limit_;
  do {
    if (first + kIndicesPerReservation > entries_.size()) return false;
  } while (!index_limit_.compare_exchange_weak(first, first + kIndicesPerReservation));
  std::fill_n(&entries_[first], kIndicesPerReservation, Entry{});
  inserter.next_index_ = first;
  inserter.end_index_ = first + kIndicesPerReservation;
  return true;
}

// Only the holder of growth_mutex_ changes the arrays, so it may read them without the shared lock.
void SharedIdTable::ReserveIndices(Inserter& inserter) {
  std::unique_lock lock(growth_mutex_, std::defer_lock);
  while (!lock.try_lock()) {
    ClearPendingPages();
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  while (!TryReserveIndices(inserter)) Grow(std::max(kMinSlotCount, 2 * slots_.size()));
}

void SharedIdTable::Reset(SortedIdTable base) {
  base_ = std::move(base);
  slots_ = {};
  entries_ = {};
  text_chunks_.clear();
  index_limit_ = 0;
  text_bytes_ = filled_text_bytes_ = 0;
}

// The growing thread's exclusive lock waits for the pages that other threads are clearing.
void SharedIdTable::ClearPendingPages() {
  const std::shared_lock slots_lock = LockShared();
  for (std::unique_lock lock(pages_mutex_); !pending_pages_.empty(); lock.lock()) {
    Buffer page = std::move(pending_pages_.back());
    pending_pages_.pop_back();
    lock.unlock();
    std::memset(page.mutable_data(), 0, page.size());
  }
}

void SharedIdTable::Grow(size_t slot_count) {
  if (GetCapacity(slot_count) + base_.GetIndexLimit() > kMaxSlotCount) {
    throw Error(ErrorCode::kInvalidArgument,
                "one worker has over {} users or items, which is its limit; add workers",
                GetIndexLimit());
  }
  // The first touch of the new arrays takes seconds for a large table, so waiting threads share it.
  const auto clear_pages = [this](const Buffer& array) {
    std::unique_lock lock(pages_mutex_);
    for (size_t offset = 0; offset < array.size(); offset += kHugePageBytes) {
      pending_pages_.push_back(
          array.Slice(offset, std::min(kHugePageBytes, array.size() - offset)));
    }
    lock.unlock();
    ClearPendingPages();
  };
  Array<Slot> slots(slot_count, slot_count, clear_pages);
  Array<Entry> entries(GetCapacity(slot_count), entries_.size(), [&](const Buffer& array) {
    clear_pages(array.Slice(0, entries_.GetBuffer().size()));
  });
  is_growing_ = true;
  const std::lock_guard lock(slots_mutex_);
  const size_t mask = slots.size() - 1;
  for (const Slot& slot : slots_) {
    if (slot.tag == 0) continue;
    size_t position = slot.hash & mask;
    while (slots[position].tag != 0) position = (position + 1) & mask;
    slots[position] = slot;
  }
  slots_ = std::move(slots);
  std::copy_n(entries_.data(), index_limit_.load(), entries.data());
  entries_ = std::move(entries);
  is_growing_ = false;
}

double SharedIdTable::ComputeMeanTextBytes() const {
  constexpr uint32_t kMaxSampleSize = 1 << 16;
  size_t byte_count = 0;
  size_t id_count = 0;
  for (uint32_t index = 0; index < GetIndexLimit(); index += GetIndexLimit() / kMaxSampleSize + 1) {
    if (!IsUsed(index)) continue;
    byte_count += GetId(index).text.size();
    ++id_count;
  }
  return static_cast<double>(byte_count) / static_cast<double>(std::max<size_t>(id_count, 1));
}

IdColumn SharedIdTable::CopyIds(std::span<const uint32_t> indices) const {
  // The text is copied whenever it doubles.
  const ReleaseHandle reservation = ReserveProcessMemory(
      indices.size() * (sizeof(uint64_t) + 2 * text_bytes_ / (uint64_t{index_limit_} + 1)));
  IdColumn ids;
  ids.reserve(indices.size());
  VisitIds(indices, [&](size_t /*position*/, const IdView& id) { ids.Append(id); });
  return ids;
}

uint64_t SharedIdTable::CopyText(std::string_view text, Inserter& inserter) {
  if (text.size() >= inserter.free_text_.size()) {
    filled_text_bytes_ += inserter.text_chunk_bytes_ - inserter.free_text_.size();
    inserter.text_chunk_bytes_ = std::max(kMinTextChunkBytes + text.size(),
                                          std::min(2 * inserter.text_chunk_bytes_, kHugePageBytes));
    text_bytes_ += inserter.text_chunk_bytes_;
    const std::lock_guard lock(text_mutex_);
    inserter.free_text_ = text_chunks_.emplace_back(inserter.text_chunk_bytes_);
  }
  const char* const copy = inserter.free_text_.data();
  std::ranges::copy(text, inserter.free_text_.begin());
  inserter.free_text_ = inserter.free_text_.subspan(text.size());
  return std::bit_cast<uint64_t>(copy) << kTextSizeBits | text.size();
}

}  // namespace dsgd::shuffle
