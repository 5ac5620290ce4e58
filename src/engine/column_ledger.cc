#include "engine/column_ledger.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "base/validation.h"
#include "engine/column_part.h"

namespace dsgd {
namespace {

constexpr std::string_view kSubject = "the ledger of a column";

int32_t MeasureExtent(const Grid& grid, uint32_t column, uint32_t position, uint32_t end_position) {
  int32_t segment_count = 0;
  uint32_t segment_end = position;
  for (; segment_end < end_position; ++segment_count) {
    segment_end = grid.GetSegmentEnd(column, segment_end);
  }
  return segment_end == end_position ? segment_count
                                     : -static_cast<int32_t>(end_position - position);
}

uint32_t ApplyExtent(const Grid& grid, uint32_t column, uint32_t position, int32_t extent) {
  RequireValid(extent != 0 && int64_t{position} - extent <= grid.size, kSubject, "extent");
  if (extent < 0) return position - extent;
  for (; extent > 0; --extent) {
    RequireValid(position < grid.size, kSubject, "extent");
    position = grid.GetSegmentEnd(column, position);
  }
  return position;
}

}  // namespace

std::vector<int32_t> EncodeColumnLedger(const Grid& grid, uint32_t column,
                                        const ColumnLedger& ledger) {
  std::vector<int32_t> values;
  LedgerVisit previous;
  for (const LedgerVisit& visit : ledger) {
    if (visit.generation != previous.generation) {
      values.insert(values.end(), {0, static_cast<int32_t>(visit.generation), 0});
    }
    const std::array step = {
        MeasureExtent(grid, column, previous.end_position % grid.size, visit.end_position),
        static_cast<int32_t>(visit.node - previous.node)};
    if (!values.empty() && values.end()[-3] > 0 &&
        std::ranges::equal(step, std::span(values).last(2))) {
      ++values.end()[-3];
    } else {
      values.insert(values.end(), {1, step[0], step[1]});
    }
    previous = visit;
  }
  return values;
}

ColumnLedger DecodeColumnLedger(const Grid& grid, uint32_t column, uint32_t node_count,
                                std::span<const int32_t> values) {
  RequireValid(values.size() % 3 == 0, kSubject, "size");
  ColumnLedger ledger;
  LedgerVisit visit;
  uint32_t finished_count = 0;
  for (; !values.empty(); values = values.subspan(3)) {
    if (values[0] == 0) visit.generation = values[1];
    for (int32_t count = 0; count < values[0]; ++count) {
      visit.end_position = ApplyExtent(grid, column, visit.end_position % grid.size, values[1]);
      visit.node += values[2];
      RequireValid(visit.node < node_count, kSubject, "node");
      finished_count += visit.end_position == grid.size ? 1 : 0;
      RequireValid(finished_count <= kMaxColumnPartCount, kSubject, "number of parts");
      ledger.push_back(visit);
    }
  }
  return ledger;
}

}  // namespace dsgd
