#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace dsgd {

// Lists of item indices, by user.
struct UserItems {
  // visit_pairs(visit) calls visit(user, item) for every pair. It is called twice.
  template <typename PairVisitor>
  static UserItems GroupPairs(size_t user_count, const PairVisitor& visit_pairs) {
    UserItems result{.offsets = std::vector<size_t>(user_count + 1)};
    visit_pairs([&](size_t user, uint32_t) { ++result.offsets[user]; });
    std::partial_sum(result.offsets.begin(), result.offsets.end(), result.offsets.begin());
    result.items.resize(result.offsets.back());
    visit_pairs([&](size_t user, uint32_t item) { result.items[--result.offsets[user]] = item; });
    return result;
  }

  std::span<const uint32_t> GetItems(size_t user) const {
    return {items.data() + offsets[user], items.data() + offsets[user + 1]};
  }

  std::vector<size_t> offsets;
  std::vector<uint32_t> items;
};

}  // namespace dsgd
