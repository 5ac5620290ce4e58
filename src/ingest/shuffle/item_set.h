// A set of dictionary indices of items, as a bitmap.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/executor.h"

namespace dsgd::shuffle {

class ItemSet {
 public:
  explicit ItemSet(uint32_t index_limit = 0) : words_(index_limit / 64 + 1) {}

  // Threads may insert at once if their indices differ in index / 64.
  void Insert(uint32_t index) { words_[index / 64] |= uint64_t{1} << index % 64; }
  // `other` has the same limit.
  void InsertAll(const ItemSet& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] |= other.words_[index];
  }
  bool Contains(uint32_t index) const { return (words_[index / 64] >> index % 64 & 1) != 0; }
  std::span<uint64_t> GetWords() { return words_; }
  std::span<const uint64_t> GetWords() const { return words_; }

 private:
  std::vector<uint64_t> words_;
};

// Returns the indices below `index_limit` for which `is_selected` is true.
ItemSet SelectItems(Executor& executor, uint32_t index_limit, const auto& is_selected) {
  constexpr uint32_t kIndicesPerTask = 1 << 16;
  ItemSet items(index_limit);
  RunParallelFor(executor, index_limit / kIndicesPerTask + 1, [&](size_t task) {
    const size_t task_end = std::min<size_t>((task + 1) * kIndicesPerTask, index_limit);
    for (size_t first = task * kIndicesPerTask; first < task_end; first += 64) {
      uint64_t word = 0;
      for (size_t index = std::min(first + 64, task_end); index-- > first;)
        word = 2 * word + (is_selected(index) ? 1 : 0);
      items.GetWords()[first / 64] = word;
    }
  });
  return items;
}

// Returns the union of what insert_items(part, items) inserts for each part below `part_count`.
ItemSet CollectItems(Executor& executor, uint32_t index_limit, size_t part_count,
                     const auto& insert_items) {
  ItemSet result(index_limit);
  std::mutex mutex;
  std::atomic<size_t> next_part = 0;
  RunParallelFor(executor, std::min(part_count, executor.GetThreadCount()), [&](size_t) {
    ItemSet items(index_limit);
    for (size_t part = next_part++; part < part_count; part = next_part++)
      insert_items(part, items);
    const std::lock_guard lock(mutex);
    result.InsertAll(items);
  });
  return result;
}

}  // namespace dsgd::shuffle
