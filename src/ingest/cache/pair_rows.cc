#include "ingest/cache/pair_rows.h"

#include <algorithm>
#include <utility>

namespace dsgd::shuffle {
namespace {

void MoveRows(size_t first, size_t end, size_t distance, PairRows& pairs) {
  const auto move_values = [&](auto& values) {
    std::copy_backward(values.data() + first, values.data() + end, values.data() + end + distance);
  };
  move_values(pairs.partitions);
  if (!pairs.has_details) return;
  move_values(pairs.times);
  move_values(pairs.values);
}

}  // namespace

size_t RowInserter::FindCandidates(std::span<const RecordedRow> rows, const PairRows& pairs) {
  if (pairs.pair_count == 0) return 0;
  for (const RecordedRow& row : rows) filter_[GetFilterIndex(row.item)] = 1;
  const uint32_t* const items = pairs.items.data();
  uint32_t* candidate = candidates_.data();
  for (uint32_t pair = 0, count = pairs.pair_count; pair < count; ++pair) {
    *candidate = pair;
    candidate += filter_[GetFilterIndex(items[pair])];
  }
  for (const RecordedRow& row : rows) filter_[GetFilterIndex(row.item)] = 0;
  return candidate - candidates_.data();
}

void RowInserter::InsertRows(std::span<const RecordedRow> rows, PairRows& pairs) {
  if (rows.empty()) return;
  const size_t old_pair_count = pairs.pair_count;
  pairs.Reserve(pairs.GetRowCount() + rows.size());
  if (const size_t size = old_pair_count + rows.size(); keys_.size() < size) {
    keys_.resize(size);
    for (auto* values : {&candidates_, &groups_, &cursors_}) values->resize(size);
  }
  const size_t candidate_count = FindCandidates(rows, pairs);
  uint32_t* const items = pairs.items.data();
  uint32_t* const offsets = pairs.offsets.data();
  uint32_t* const cursors = cursors_.data();
  Key* key = keys_.data();
  for (size_t group = 0; group < candidate_count; ++group) *key++ = {items[candidates_[group]]};
  for (const RecordedRow& row : rows) *key++ = {row.item};
  std::fill_n(cursors, key - keys_.data(), 0);
  uint32_t* key_group = groups_.data();
  const size_t group_count =
      index_.IndexRows(std::span<const Key>(keys_.data(), key), [&](Key, uint32_t group) {
        *key_group++ = group;
        ++cursors[group];
      });
  RequireValid(candidate_count == 0 || groups_[candidate_count - 1] == candidate_count - 1,
               kIngestSubject, "set of a record's items");

  // The old rows move back, from the last candidate on, which leaves a gap after each candidate.
  uint32_t distance = 0;
  for (size_t group = 0; group < candidate_count; ++group) distance += --cursors[group];
  uint32_t end_row = offsets[old_pair_count];
  for (size_t group = candidate_count, end_pair = old_pair_count + 1; group-- > 0;) {
    const size_t next_pair = candidates_[group] + 1;
    const uint32_t next_row = offsets[next_pair];
    MoveRows(next_row, std::exchange(end_row, next_row), distance, pairs);
    for (size_t pair = next_pair; pair < end_pair; ++pair) offsets[pair] += distance;
    end_pair = next_pair;
    distance -= cursors[group];
    cursors[group] = next_row + distance;
  }
  for (size_t group = candidate_count; group < group_count; ++group) {
    const size_t pair = pairs.pair_count++;
    offsets[pair + 1] = offsets[pair] + std::exchange(cursors[group], offsets[pair]);
  }

  key_group = groups_.data() + candidate_count;
  for (const RecordedRow& row : rows) {
    const uint32_t group = *key_group++;
    // The element after the last pair takes the items of the candidates.
    items[group < candidate_count ? pairs.pair_count : old_pair_count + group - candidate_count] =
        row.item;
    const uint32_t position = cursors[group]++;
    pairs.partitions[position] = row.partition;
    if (!pairs.has_details) continue;
    pairs.times[position] = row.time;
    pairs.values[position] = row.value;
  }
}

}  // namespace dsgd::shuffle
