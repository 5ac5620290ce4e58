#include "ingest/shuffle/pair_merger.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

size_t GetHomeSlot(uint32_t item, ValueKind series, int bit_count) {
  return ((uint64_t{series} << 32 | item) * 0x9e3779b97f4a7c15) >> (64 - bit_count);
}

// Appends at least one part, so that a pair whose sum is 0 remains.
void AppendParts(uint32_t item, ExactSum& sum, GuardedVector<ItemValue>& parts) {
  do {
    parts.push_back({item, sum.ExtractLeadingPart()});
  } while (sum.GetValue() != 0);
}

}  // namespace

PairMerger::PairMerger(Objective objective)
    : needs_weights_(GetTraits(objective).repeated_pairs != RepeatedPairs::kSum) {}

int PairMerger::ResetTable(size_t row_count) {
  // A low load avoids mispredicted probes, as long as the table fits in the cache.
  constexpr size_t kMaxSparseSlotCount = 1 << 15;
  const size_t slot_count =
      std::bit_ceil(std::max(2 * row_count, std::min(32 * row_count, kMaxSparseSlotCount)) + 2);
  if (slots_.size() < slot_count) slots_.resize(slot_count);
  if (next_base_ + row_count > UINT32_MAX) {
    std::ranges::fill(slots_, 0);
    next_base_ = 1;
  }
  base_ = next_base_;
  next_base_ += static_cast<uint32_t>(row_count);
  return std::countr_zero(slot_count);
}

bool PairMerger::AreDistinctTrainingRows(std::span<const LoggedRow> rows) {
  const int bit_count = ResetTable(rows.size());
  const size_t mask = (size_t{1} << bit_count) - 1;
  uint32_t* const slots = slots_.data();
  const uint32_t base = base_;
  const ValueKind max_value_kind = needs_weights_ ? kWholeRow : kLatestRow;
  uint32_t position = base;
  for (const LoggedRow& row : rows) {
    if (row.value_kind > max_value_kind) return false;
    size_t slot = GetHomeSlot(row.item, 0, bit_count);
    for (; slots[slot] >= base; slot = (slot + 1) & mask) {
      if (rows[slots[slot] - base].item == row.item) return false;
    }
    slots[slot] = position++;
  }
  return true;
}

[[gnu::always_inline]] inline void PairMerger::AddRow(const LoggedRow& row, PairSum& sum) const {
  const ValueKind term = row.value_kind & kTermMask;
  sum.age &= term;
  if (term != kWeightSum) sum.value.Add(row.value);
  if (needs_weights_ && term != kValueSum) sum.weight.Add(term == kWholeRow ? 1 : row.value);
}

std::span<PairSum> PairMerger::SumGroupedRows(std::span<const LoggedRow> rows) {
  sums_.clear();
  for (const LoggedRow& row : rows) {
    const ValueKind series = row.value_kind & ~kTermMask;
    auto next = sums_.end();
    while (next != sums_.begin() && next[-1].item == row.item && next[-1].series > series) --next;
    const bool exists =
        next != sums_.begin() && next[-1].item == row.item && next[-1].series == series;
    AddRow(row, exists ? next[-1] : *sums_.emplace(next, row.item, series));
  }
  return sums_;
}

std::span<PairSum> PairMerger::SumRows(std::span<const LoggedRow> rows) {
  const int bit_count = ResetTable(rows.size());
  const size_t mask = (size_t{1} << bit_count) - 1;
  sums_.clear();
  const auto find_sum = [&](uint32_t item, ValueKind series) -> PairSum& {
    size_t slot = GetHomeSlot(item, series, bit_count);
    for (; slots_[slot] >= base_; slot = (slot + 1) & mask) {
      PairSum& sum = sums_[slots_[slot] - base_];
      if (sum.item == item && sum.series == series) return sum;
    }
    slots_[slot] = base_ + static_cast<uint32_t>(sums_.size());
    return sums_.emplace_back(item, series);
  };
  for (const LoggedRow& row : rows) AddRow(row, find_sum(row.item, row.value_kind & ~kTermMask));
  has_several_series_ =
      std::ranges::adjacent_find(sums_, std::not_equal_to(), &PairSum::series) != sums_.end();
  if (has_several_series_) {
    std::ranges::sort(sums_, {},
                      [](const PairSum& sum) { return std::pair(sum.item, sum.series); });
  }
  return sums_;
}

void PairMerger::CompactRows(std::span<const LoggedRow> rows, const RunConsumer& consume) {
  SumRows(rows);
  if (has_several_series_) std::ranges::sort(sums_, {}, &PairSum::series);
  for (size_t index = 0; index < sums_.size(); ++index) {
    const ValueKind series = sums_[index].series;
    AppendTerms(sums_[index]);
    if (index + 1 < sums_.size() && sums_[index + 1].series == series) continue;
    for (ValueKind term = 0; term < terms_.size(); ++term) {
      if (!terms_[term].empty()) consume(series | term, terms_[term]);
      terms_[term].clear();
    }
  }
}

void PairMerger::AppendTerms(PairSum& sum) {
  if (!needs_weights_) return AppendParts(sum.item, sum.value, terms_[sum.age]);
  terms_[kWholeRow].push_back({sum.item, sum.value.ExtractLeadingPart()});
  sum.weight.Add(-1);
  if (sum.value.GetValue() != 0) AppendParts(sum.item, sum.value, terms_[kValueSum]);
  if (sum.weight.GetValue() != 0) AppendParts(sum.item, sum.weight, terms_[kWeightSum]);
}

}  // namespace dsgd::shuffle
