#include "engine/wave_planner.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/validation.h"

namespace dsgd {
namespace {

constexpr size_t kAlignment = 64;
// A table that would lack less than this part of a column gets all of it, which saves the
// selection.
constexpr uint64_t kMaxUnusedRowDivisor = 32;

size_t AlignOffset(size_t offset) { return (offset + kAlignment - 1) / kAlignment * kAlignment; }

size_t GetTableRowBytes(const LentSegment& lent) {
  return lent.pass->GetUserEpoch()->GetTableRowBytes();
}

// Returns the rows of `column` that the segment's blocks are numbered in.
uint64_t CountSegmentRows(const SegmentData& data, uint32_t column) {
  return data.grid.segment_count == 1 ? data.GetColumnSize(column)
                                      : data.routes.GetRowCount(column);
}

// Returns the position of the stripe's next column in a wave that starts at `first_column`.
uint32_t GetFirstPosition(const WavePlan::Participant& segment, size_t index,
                          uint32_t first_column) {
  const SegmentData& data = *segment.lent->data;
  const uint32_t column =
      data.grid.GetColumn(data.stripes[index].index, segment.end_sub_epochs[index]);
  return (first_column + data.grid.size - column) % data.grid.size;
}

// Returns, for each position in a wave of any length, the stripes that would run its column.
std::vector<int> CountReadingStripes(const WavePlan::Participant& segment, uint32_t first_column) {
  const uint32_t grid_size = segment.lent->data->grid.size;
  std::vector<int> counts(size_t{2} * grid_size);
  for (size_t index = 0; index < segment.end_sub_epochs.size(); ++index) {
    const uint32_t position = GetFirstPosition(segment, index, first_column);
    ++counts[position];
    --counts[position + grid_size - segment.end_sub_epochs[index]];
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  return counts;
}

// Chooses the rows of `column` for its readers, and adds its storage to `plan`.
void LayOutColumn(WavePlan::Column& column, WavePlan& plan) {
  const LentSegment& first = *plan.participants.front().lent;
  const auto get_data = [&](const WavePlan::Reader& reader) -> const SegmentData& {
    return *plan.participants[reader.participant].lent->data;
  };
  const uint64_t size = column.row_count = first.data->GetColumnSize(column.column);
  column.bitmap.clear();
  if (first.data->grid.segment_count > 1) {
    std::vector<uint64_t> bitmap(CountBitmapWords(size));
    for (const WavePlan::Reader& reader : column.readers) {
      std::ranges::transform(bitmap, get_data(reader).column_items.GetBitmap(column.column),
                             bitmap.begin(), std::bit_or());
    }
    const uint64_t row_count = CountBitmapItems(bitmap);
    if (row_count < size - size / kMaxUnusedRowDivisor) {
      column.row_count = row_count;
      column.bitmap = std::move(bitmap);
    }
  }
  plan.byte_count += column.row_count * GetTableRowBytes(first);
  for (WavePlan::Reader& reader : column.readers) {
    // SelectReferences writes one more.
    const size_t byte_count =
        AlignOffset((CountSegmentRows(get_data(reader), column.column) + 1) * sizeof(uint32_t));
    reader.references_offset = plan.rows_offset;
    plan.rows_offset += byte_count;
    plan.byte_count += byte_count;
  }
}

// Copies the references of `items` from those of `table_items`, which include them or are empty if
// the table has the whole column.
void SelectReferences(ItemBitmap items, ItemBitmap table_items, const uint32_t* references,
                      uint32_t* output) {
  for (size_t index = 0; index < items.size(); ++index) {
    const uint64_t item_word = items[index];
    if (table_items.empty()) {
      for (uint64_t word = item_word; word != 0; word &= word - 1) {
        *output++ = references[index * 64 + std::countr_zero(word)];
      }
      continue;
    }
    for (uint64_t word = table_items[index]; word != 0; word &= word - 1) {
      *output = *references++;
      output += item_word >> std::countr_zero(word) & 1;
    }
  }
}

}  // namespace

Buffer SelectPackedRows(const UserEpoch& epoch, const Buffer& packed, ItemBitmap bitmap) {
  return bitmap.empty() ? packed : epoch.SelectRows(packed, ListBitmapItems(bitmap));
}

void WavePlan::FillColumn(size_t index, const Buffer& packed, ItemTable& table) const {
  const Column& column = columns[index];
  const std::vector<uint32_t> references =
      participants.front().lent->pass->GetUserEpoch()->UnpackRows(packed, column.row_count, table);
  for (const Reader& reader : column.readers) {
    const SegmentData& data = *participants[reader.participant].lent->data;
    auto* const output = reinterpret_cast<uint32_t*>(table.GetBytes() + reader.references_offset);
    const uint64_t row_count = CountSegmentRows(data, column.column);
    if (row_count == column.row_count) {
      std::ranges::copy(references, output);
      continue;
    }
    const ItemBitmap items = data.column_items.GetBitmap(column.column);
    RequireValid(CountBitmapItems(items) == row_count &&
                     CountBitmapItems(items, data.GetColumnSize(column.column)) == row_count,
                 "segment data", "item bitmap");
    SelectReferences(items, column.bitmap, references.data(), output);
  }
}

std::shared_ptr<const Wave> WavePlan::CreateWave(uint32_t index, const Buffer& storage) const {
  Wave wave{.end_sub_epochs = participants[index].end_sub_epochs, .storage = storage};
  for (uint32_t position = 0; position < length; ++position) {
    const Column& column = columns[position % columns.size()];
    WaveColumn& entry = wave.columns.emplace_back(column.column);
    const auto reader = std::ranges::find(column.readers, index, &Reader::participant);
    if (reader == column.readers.end()) continue;
    entry.item_references = {
        reinterpret_cast<const uint32_t*>(storage.data() + reader->references_offset),
        CountSegmentRows(*participants[index].lent->data, column.column)};
  }
  return std::make_shared<Wave>(std::move(wave));
}

bool WavePlanner::SetSegments(const std::vector<std::shared_ptr<const LentSegment>>& segments) {
  std::erase_if(segments_, [&](const auto& entry) {
    return std::ranges::find(segments, entry.second.lent) == segments.end();
  });
  const bool has_new_segment = segments_.size() < segments.size();
  for (const std::shared_ptr<const LentSegment>& lent : segments) {
    WavePlan::Participant& segment = segments_[lent->data->segment];
    if (segment.lent) continue;
    segment.lent = lent;
    for (const LentStripe& stripe : lent->stripes) {
      segment.end_sub_epochs.push_back(stripe.finished_sub_epochs);
    }
  }
  return has_new_segment;
}

uint64_t WavePlanner::EstimateEpochBytes() const {
  if (segments_.empty()) return 0;
  const LentSegment& first = *segments_.begin()->second.lent;
  uint64_t byte_count = ItemTable::kReservedBytes;
  for (uint32_t column = 0; column < first.data->grid.size; ++column) {
    uint64_t row_count = 0;
    for (const auto& [index, segment] : segments_) {
      row_count += CountSegmentRows(*segment.lent->data, column);
    }
    byte_count +=
        std::min<uint64_t>(row_count, first.data->GetColumnSize(column)) * GetTableRowBytes(first) +
        row_count * sizeof(uint32_t) + (segments_.size() + 1) * kAlignment;
  }
  return byte_count;
}

// Returns the next column of a stripe that follows the longest run of columns that are next for
// none.
std::optional<uint32_t> WavePlanner::FindFirstColumn() const {
  std::vector<uint32_t> columns;
  uint32_t grid_size = 0;
  for (const auto& [segment_index, segment] : segments_) {
    const SegmentData& data = *segment.lent->data;
    grid_size = data.grid.size;
    for (size_t index = 0; index < data.stripes.size(); ++index) {
      if (segment.end_sub_epochs[index] == grid_size) continue;
      columns.push_back(
          data.grid.GetColumn(data.stripes[index].index, segment.end_sub_epochs[index]));
    }
  }
  if (columns.empty()) return std::nullopt;
  std::ranges::sort(columns);
  columns.push_back(columns.front() + grid_size);
  return columns[std::ranges::max(
      std::views::iota(size_t{0}, columns.size() - 1), {},
      [&](size_t index) { return columns[index + 1] - columns[index]; })];
}

std::optional<WavePlan> WavePlanner::PlanWave(uint64_t max_bytes) {
  const std::optional<uint32_t> first_column = FindFirstColumn();
  if (!first_column) return std::nullopt;
  WavePlan plan;
  std::vector<std::vector<int>> reading_stripe_counts;
  for (const auto& [index, segment] : segments_) {
    plan.participants.push_back(segment);
    reading_stripe_counts.push_back(CountReadingStripes(segment, *first_column));
  }
  const Grid& grid = plan.participants.front().lent->data->grid;
  // No stripe reads the last position.
  const auto is_read = [&](const std::vector<int>& counts) { return counts[plan.length] > 0; };
  const auto add_readers = [&](WavePlan::Column& column) {
    for (uint32_t index = 0; index < plan.participants.size(); ++index) {
      if (is_read(reading_stripe_counts[index]) &&
          std::ranges::count(column.readers, index, &WavePlan::Reader::participant) == 0) {
        column.readers.push_back({index});
      }
    }
  };
  for (; std::ranges::any_of(reading_stripe_counts, is_read); ++plan.length) {
    if (plan.length >= grid.size) {
      add_readers(plan.columns[plan.length - grid.size]);
      continue;
    }
    WavePlan::Column column{grid.GetColumn(*first_column, plan.length)};
    add_readers(column);
    const std::pair previous_sizes(plan.rows_offset, plan.byte_count);
    LayOutColumn(column, plan);
    if (plan.byte_count > std::min(max_bytes, kMaxItemTableBytes / 2) && plan.length > 0) {
      std::tie(plan.rows_offset, plan.byte_count) = previous_sizes;
      break;
    }
    plan.columns.push_back(std::move(column));
  }
  if (plan.length > grid.size) {
    plan.rows_offset = plan.byte_count = ItemTable::kReservedBytes;
    for (WavePlan::Column& column : plan.columns) LayOutColumn(column, plan);
  }
  for (WavePlan::Participant& segment : plan.participants) {
    for (size_t index = 0; index < segment.end_sub_epochs.size(); ++index) {
      const uint32_t position =
          std::min(plan.length, GetFirstPosition(segment, index, *first_column));
      segment.end_sub_epochs[index] =
          std::min(grid.size, segment.end_sub_epochs[index] + plan.length - position);
    }
    segments_.at(segment.lent->data->segment) = segment;
  }
  return plan;
}

}  // namespace dsgd
