#include "ingest/shuffle/rated_items.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

namespace dsgd::shuffle {
namespace {

constexpr size_t kPrefetchDistance = 48;

// Counts pairs in the codes of their items, up to `max_code`.
template <typename Code>
class CodeCounter {
 public:
  CodeCounter(Code* codes, Code max_code) : codes_(codes), max_code_(max_code) {}

  void AddPairs(std::span<const ItemValue> pairs) {
    while (!pairs.empty()) {
      const size_t count = std::min(pairs.size(), kCapacity - size_);
      std::ranges::transform(pairs.first(count), &items_[size_], &ItemValue::item);
      pairs = pairs.subspan(count);
      size_ += count;
      if (size_ == kCapacity) Flush();
    }
  }

  void Flush() {
    Code* const codes = codes_;
    const Code max_code = max_code_;
    std::array<uint32_t, kCapacity> raised_items;
    size_t raised_count = 0;
    for (size_t index = 0, size = std::exchange(size_, 0); index < size; ++index) {
      __builtin_prefetch(&codes[items_[index + kPrefetchDistance]]);
      raised_items[raised_count] = items_[index];
      raised_count +=
          std::atomic_ref(codes[items_[index]]).load(std::memory_order_relaxed) < max_code ? 1 : 0;
    }
    for (const uint32_t item : std::span(raised_items).first(raised_count))
      __builtin_prefetch(&codes[item], 1);
    for (const uint32_t item : std::span(raised_items).first(raised_count)) {
      const std::atomic_ref code(codes[item]);
      Code current = code.load(std::memory_order_relaxed);
      while (!code.compare_exchange_weak(
          current,
          static_cast<Code>(
              std::min<uint32_t>(std::max<Code>(current, 1) + 1, std::max(current, max_code))),
          std::memory_order_relaxed)) {
      }
    }
  }

 private:
  static constexpr size_t kCapacity = 1024;

  Code* const codes_;
  const Code max_code_;
  size_t size_ = 0;
  std::array<uint32_t, kCapacity + kPrefetchDistance> items_ = {};
};

template <typename Code>
Array<Code> CountCodes(uint32_t index_limit, std::span<const RatingGroup> groups, Code max_code,
                       Executor& executor) {
  constexpr size_t kPartsPerGroup = 4;
  auto codes = Array<Code>::CreateFilled(index_limit, 0, executor);
  RunParallelFor(executor, groups.size() * kPartsPerGroup, [&](size_t task) {
    const RatingGroup& group = groups[task / kPartsPerGroup];
    CodeCounter<Code> counted(codes.data(), max_code);
    CodeCounter<Code> uncounted(codes.data(), 1);
    const size_t user_count = group.active_users.size();
    const size_t part = task % kPartsPerGroup;
    for (size_t index = user_count * part / kPartsPerGroup;
         index < user_count * (part + 1) / kPartsPerGroup; ++index) {
      const uint32_t user = group.active_users[index];
      counted.AddPairs(group.training.GetRatings(user));
      counted.AddPairs(group.added.GetRatings(user));
      uncounted.AddPairs(group.validation.GetRatings(user));
    }
    counted.Flush();
    uncounted.Flush();
  });
  return codes;
}

}  // namespace

RatedItems::RatedItems(uint32_t index_limit, std::span<const RatingGroup> groups,
                       uint64_t max_pair_count, Executor& executor) {
  // A worker has below 2^29 users.
  const uint32_t max_code = std::min<uint64_t>(max_pair_count, 1 << 30) + 1;
  if (max_code <= UINT8_MAX) {
    codes_ = CountCodes<uint8_t>(index_limit, groups, max_code, executor);
  } else {
    codes_ = CountCodes<uint32_t>(index_limit, groups, max_code, executor);
  }
  items_ = std::visit(
      [&](const auto& codes) {
        return SelectItems(executor, index_limit, [&](uint32_t item) { return codes[item] != 0; });
      },
      codes_);
}

std::vector<ListedCounts> RatedItems::GatherCounts(std::span<const uint32_t> items) const {
  std::vector<ListedCounts> counts(items.size());
  const auto gather = [&](const auto& codes) {
    for (size_t index = 0; index < items.size(); ++index) {
      __builtin_prefetch(&codes[items[std::min(index + kPrefetchDistance, items.size() - 1)]]);
      const uint64_t code = codes[items[index]];
      counts[index].training_code = code > 1 ? (code - 1) * ListedCounts::kTrainingUnit
                                             : code * ListedCounts::kValidationFlag;
    }
  };
  std::visit(gather, codes_);
  return counts;
}

}  // namespace dsgd::shuffle
