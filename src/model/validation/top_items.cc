#include "model/validation/top_items.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <functional>
#include <span>
#include <utility>

#include "base/validation.h"

namespace dsgd {
namespace {

constexpr uint32_t kSignBit = 1U << 31;

// Keys are ordered like their scores.
uint64_t EncodeKey(float score, uint32_t item) {
  const auto bits = std::bit_cast<uint32_t>(score);
  return uint64_t{(bits & kSignBit) != 0 ? ~bits : bits | kSignBit} << 32 | item;
}

float DecodeScore(uint64_t key) {
  const auto bits = static_cast<uint32_t>(key >> 32);
  return std::bit_cast<float>((bits & kSignBit) != 0 ? bits ^ kSignBit : ~bits);
}

}  // namespace

float TopItems::GetMinScore(size_t list) const {
  const uint64_t key =
      std::atomic_ref(keys_[(list + 1) * kNdcgCutoff - 1]).load(std::memory_order_relaxed);
  return key == 0 ? -INFINITY : DecodeScore(key);
}

void TopItems::AddItem(size_t list, float score, uint32_t item) {
  if (!(score >= GetMinScore(list))) return;
  uint64_t key = EncodeKey(score, item);
  const std::lock_guard lock(mutexes_[list % mutexes_.size()]);
  for (uint64_t& kept : std::span(keys_).subspan(list * kNdcgCutoff, kNdcgCutoff)) {
    const uint64_t previous = kept;
    std::atomic_ref(kept).store(std::max(previous, key), std::memory_order_relaxed);
    key = std::min(previous, key);
  }
}

void TopItems::WriteLists(proto::model::Statistics& statistics) const {
  auto& keys = *statistics.mutable_top_items();
  keys.Reserve(static_cast<int>(keys_.size()));
  for (size_t list = 0; list < keys_.size() / kNdcgCutoff; ++list) {
    const std::lock_guard lock(mutexes_[list % mutexes_.size()]);
    const auto kept = std::span(keys_).subspan(list * kNdcgCutoff, kNdcgCutoff);
    keys.Add(kept.begin(), kept.end());
  }
}

void MergeTopItems(const proto::model::Statistics& addend, proto::model::Statistics& sum) {
  const std::span<const uint64_t> added = addend.top_items();
  if (added.empty()) return;
  auto& keys = *sum.mutable_top_items();
  RequireValid(added.size() % kNdcgCutoff == 0, "ranking", "number of top items");
  keys.resize(std::max(keys.size(), addend.top_items_size()), 0);
  for (size_t first = 0; first < added.size(); first += kNdcgCutoff) {
    const std::span list(keys.mutable_data() + first, kNdcgCutoff);
    std::array<uint64_t, 2 * kNdcgCutoff> merged{};
    std::ranges::set_union(list, added.subspan(first, kNdcgCutoff), merged.begin(), std::greater());
    std::copy_n(merged.begin(), kNdcgCutoff, list.begin());
  }
}

size_t CountRecommendedItems(const proto::model::Statistics& statistics, int exponent_index,
                             int exponent_count) {
  std::vector<uint32_t> items;
  for (size_t index = 0; const uint64_t key : statistics.top_items()) {
    if (std::cmp_equal(index++ / kNdcgCutoff % exponent_count, exponent_index) && key != 0)
      items.push_back(static_cast<uint32_t>(key));
  }
  std::ranges::sort(items);
  return items.size() - std::ranges::unique(items).size();
}

}  // namespace dsgd
