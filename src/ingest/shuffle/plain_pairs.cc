#include "ingest/shuffle/plain_pairs.h"

#include <algorithm>
#include <cmath>

namespace dsgd::shuffle {
namespace {

ValueKind FindTrainingSeries(std::span<const LoggedRow> rows) {
  for (const LoggedRow& row : rows) {
    const ValueKind series = row.value_kind & ~kTermMask;
    if (series == kTrainingSeries ||
        (series & (kDecayedSeries | kValidationSeries | kRatingSeries)) == kDecayedSeries) {
      return series;
    }
  }
  return kTrainingSeries;
}

}  // namespace

PlainPairSummer::Result PlainPairSummer::SumRows(std::span<const LoggedRow> rows) {
  if (pairs_.size() < rows.size()) {
    pairs_.resize(rows.size());
    row_pairs_.resize(rows.size());
    other_rows_.resize(rows.size());
  }
  const ValueKind series = FindTrainingSeries(rows);
  PlainPair* const pairs = pairs_.data();
  uint32_t* row_pair = row_pairs_.data();
  std::fill_n(pairs, rows.size(), PlainPair());
  const uint32_t pair_count = index_.IndexRows(rows, [&](const LoggedRow& row, uint32_t index) {
    *row_pair++ = index;
    PlainPair& pair = pairs[index];
    const double value = row.value;
    const double sum = pair.sum + value;
    // As in ExactSum::Add.
    if (sum - pair.sum != value || sum - value != pair.sum) [[unlikely]] {
      pair.is_excluded = 1;
    }
    pair.sum = sum;
    pair.item = row.item;
    pair.inverted_age |= ~row.value_kind & kTermMask;
    pair.is_excluded |= ((row.value_kind & ~kTermMask) != series ? 1 : 0) | (row.item & 1);
  });
  // The bits of magnitudes are ordered like their values.
  uint64_t largest_bits = 0;
  uint32_t largest = 0;
  for (uint32_t index = 0; index < pair_count; ++index) {
    const uint64_t bits = std::bit_cast<uint64_t>(std::abs(pairs[index].sum)) &
                          (uint64_t{pairs[index].is_excluded} - 1);
    largest = bits > largest_bits ? index : largest;
    largest_bits = std::max(largest_bits, bits);
  }
  if (pair_count > 0) pairs[largest].is_excluded = 1;
  LoggedRow* other_row = other_rows_.data();
  for (size_t row = 0; row < rows.size(); ++row) {
    *other_row = rows[row];
    other_row += pairs[row_pairs_[row]].is_excluded;
  }
  PlainPair* plain_pair = pairs;
  for (uint32_t index = 0; index < pair_count; ++index) {
    const PlainPair pair = pairs[index];
    *plain_pair = pair;
    plain_pair += 1 - pair.is_excluded;
  }
  return {{series, {pairs, plain_pair}}, {other_rows_.data(), other_row}};
}

}  // namespace dsgd::shuffle
