#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace dsgd {

// Lists of values by a dense key, such as the items of each user.
template <typename Value>
struct GroupedValues {
  // A counting sort. visit_values(visit) calls visit(key, value) for every value. It is called
  // twice.
  template <typename ValueVisitor>
  static GroupedValues Create(size_t key_count, const ValueVisitor& visit_values) {
    GroupedValues result{.offsets = std::vector<size_t>(key_count + 1)};
    visit_values([&](size_t key, Value) { ++result.offsets[key]; });
    std::partial_sum(result.offsets.begin(), result.offsets.end(), result.offsets.begin());
    result.values.resize(result.offsets.back());
    visit_values([&](size_t key, Value value) { result.values[--result.offsets[key]] = value; });
    return result;
  }

  std::span<const Value> GetGroup(size_t key) const {
    return {values.data() + offsets[key], values.data() + offsets[key + 1]};
  }

  std::vector<size_t> offsets;
  std::vector<Value> values;
};

using UserItems = GroupedValues<uint32_t>;  // Item indices, by user.

}  // namespace dsgd
