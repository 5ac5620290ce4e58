#include "client/test_set.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "io/input_source.h"
#include "model/objectives/objective.h"
#include "ranking/grouped_values.h"

namespace dsgd {

TestSet::TestSet(std::vector<std::vector<TestRow>> row_groups, size_t user_count,
                 Objective objective) {
  auto grouped = GroupedValues<TestRow>::Create(user_count, [&](const auto& visit) {
    for (const TestRow& row : std::views::join(row_groups)) visit(row.user, row);
  });
  offsets_ = std::move(grouped.offsets);
  rows_ = std::move(grouped.values);
  size_t kept_count = 0;
  for (size_t user = 0; user < user_count; ++user) {
    const std::span rows(rows_.data() + offsets_[user], rows_.data() + offsets_[user + 1]);
    std::ranges::sort(rows, {}, [](const TestRow& row) { return std::pair(row.item, row.value); });
    offsets_[user] = kept_count;
    for (size_t first = 0, end = 0; first < rows.size(); first = end) {
      double value_sum = 0;
      double rating_sum = 0;
      for (; end < rows.size() && rows[end].item == rows[first].item; ++end) {
        (rows[end].is_rating ? rating_sum : value_sum) += rows[end].value;
      }
      const double sum = CombinePlaysAndRatings(value_sum, rating_sum);
      if (!GetDefinition(objective).IsEvaluatedValue(sum)) continue;
      for (const TestRow& row : rows.subspan(first, end - first)) rows_[kept_count++] = row;
    }
  }
  offsets_.back() = kept_count;
  rows_.resize(kept_count);
}

void TestSet::MarkTrainingPair(uint32_t user, uint32_t item) {
  const std::span rows(rows_.data() + offsets_[user], rows_.data() + offsets_[user + 1]);
  for (TestRow& row : std::ranges::equal_range(rows, item, {}, &TestRow::item)) {
    std::atomic_ref(row.is_training_pair).store(true, std::memory_order_relaxed);
  }
}

uint64_t TestSet::CountTrainingPairs() const {
  uint64_t pair_count = 0;
  for (size_t index = 0; index < rows_.size(); ++index) {
    const TestRow& row = rows_[index];
    const bool is_repeat =
        index > 0 && rows_[index - 1].user == row.user && rows_[index - 1].item == row.item;
    pair_count += row.is_training_pair && !is_repeat ? 1 : 0;
  }
  return pair_count;
}

}  // namespace dsgd
