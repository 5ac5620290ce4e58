#include "engine/parcel_router.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>
#include <span>
#include <utility>

#include "base/error.h"
#include "model/rows/row_rounding.h"

namespace dsgd {
namespace {

// The indices of a column's rows, grouped by hop.
class RowsByHop {
 public:
  explicit RowsByHop(std::span<const uint8_t> hops) : indices_(hops.size()) {
    for (const uint8_t hop : hops) ++offsets_[hop + 2];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (uint32_t index = 0; index < hops.size(); ++index) {
      indices_[offsets_[hops[index] + 1]++] = index;
    }
  }

  // In ascending order.
  std::span<const uint32_t> GetIndices(uint32_t hop) const {
    return {indices_.data() + offsets_[hop], indices_.data() + offsets_[hop + 1]};
  }

 private:
  std::array<uint32_t, UINT8_MAX + 3> offsets_{};
  std::vector<uint32_t> indices_;
};

// Calls visit(offset in the column, offset in the parcel, size), in bytes, for each maximal range
// of consecutive `indices`.
template <typename Visitor>
void VisitRowRanges(std::span<const uint32_t> indices, size_t row_bytes, const Visitor& visit) {
  for (size_t begin = 0, end = 0; begin < indices.size(); begin = end) {
    while (end < indices.size() && indices[end] - indices[begin] == end - begin) ++end;
    visit(indices[begin] * row_bytes, begin * row_bytes, (end - begin) * row_bytes);
  }
}

Error MakeUnexpectedParcelError(const Parcel& parcel, uint32_t segment) {
  return {ErrorCode::kCorruption,
          "the routes of segment {} contain no parcel of {} bytes from segment {} to segment {} "
          "after sub-epoch {}",
          segment,
          parcel.rows.size(),
          parcel.source,
          parcel.destination,
          parcel.sub_epoch};
}

}  // namespace

ParcelRouter::ParcelRouter(const SegmentData& data, const TrainingOptions& options)
    : data_(data),
      layout_(options.rank),
      encodes_rows_(GetItemPrecision(options, data.summary.user_count, data.summary.item_count) ==
                    ItemPrecision::kCompact),
      inputs_(data.grid.size + 1) {}

void ParcelRouter::StartPass(const Routes& routes, uint32_t first_sub_epoch) {
  routes_ = &routes;
  const size_t hop_bound = GetRemoteHopBound(data_.grid);
  // Sub-epoch 0 trains the home column, which needs no input.
  for (uint32_t sub_epoch = 1; sub_epoch <= data_.grid.size; ++sub_epoch) {
    const uint32_t column = data_.grid.GetColumn(data_.stripes.front().index, sub_epoch);
    const auto counts = routes.arrival_counts.AsSpan<uint32_t>();
    inputs_[sub_epoch].clear();
    for (uint32_t hop = 1; hop < hop_bound; ++hop) {
      const uint32_t row_count = counts[column * hop_bound + hop];
      if (row_count > 0) inputs_[sub_epoch].push_back({.hop = hop, .row_count = row_count});
    }
  }
  AdvanceCompleteSubEpochs(data_.grid.segment_count == 1 ? data_.grid.size + 1
                                                         : std::max(first_sub_epoch, 1U));
}

void ParcelRouter::AddParcel(Parcel parcel) {
  const Grid& grid = data_.grid;
  if (parcel.destination != data_.segment || parcel.source >= grid.segment_count ||
      parcel.sub_epoch >= grid.size) {
    throw MakeUnexpectedParcelError(parcel, data_.segment);
  }
  const uint32_t sub_epoch =
      parcel.sub_epoch + grid.GetSubEpochGap(parcel.source, parcel.destination);
  if (sub_epoch > grid.size) throw MakeUnexpectedParcelError(parcel, data_.segment);
  const uint32_t hop = (data_.segment + grid.segment_count - parcel.source) % grid.segment_count;
  std::vector<ExpectedParcel>& parcels = inputs_[sub_epoch];
  const auto expected = std::ranges::find(parcels, hop, &ExpectedParcel::hop);
  if (expected == parcels.end() || !IsValidSize(parcel.rows.size(), expected->row_count)) {
    throw MakeUnexpectedParcelError(parcel, data_.segment);
  }
  if (sub_epoch < complete_sub_epoch_count_ || !expected->rows.empty()) return;
  expected->rows = std::move(parcel.rows);
  AdvanceCompleteSubEpochs(complete_sub_epoch_count_);
}

std::vector<Parcel> ParcelRouter::GetUnconsumedParcels() const {
  const Grid& grid = data_.grid;
  std::vector<Parcel> parcels;
  for (uint32_t sub_epoch = 0; sub_epoch <= grid.size; ++sub_epoch) {
    for (const ExpectedParcel& expected : inputs_[sub_epoch]) {
      if (expected.rows.empty()) continue;
      const uint32_t source =
          (data_.segment + grid.segment_count - expected.hop) % grid.segment_count;
      parcels.push_back({.source = source,
                         .destination = data_.segment,
                         .sub_epoch = sub_epoch - grid.GetSubEpochGap(source, data_.segment),
                         .rows = expected.rows});
    }
  }
  return parcels;
}

Buffer ParcelRouter::AllocateColumn(uint32_t column) {
  Buffer rows = AllocatePooledBuffer(routes_->GetRowCount(column) * layout_.row_bytes);
  // A snapshot also contains the rows that do not arrive.
  if (routes_ != &data_.routes) std::ranges::fill(rows.AsMutableSpan<std::byte>(), std::byte{0});
  return rows;
}

void ParcelRouter::MergeParcels(uint32_t sub_epoch, std::byte* rows) {
  std::vector<ExpectedParcel>& parcels = inputs_[sub_epoch];
  if (parcels.empty()) return;
  const uint32_t column = data_.grid.GetColumn(data_.stripes.front().index, sub_epoch);
  const RowsByHop arrivals(routes_->GetPreviousHops(column));
  for (ExpectedParcel& parcel : parcels) {
    UnpackRows(std::exchange(parcel.rows, {}), arrivals.GetIndices(parcel.hop), rows);
  }
}

void ParcelRouter::DropParcels(uint32_t sub_epoch) {
  for (ExpectedParcel& parcel : inputs_[sub_epoch]) parcel.rows = {};
}

void ParcelRouter::SplitColumn(uint32_t sub_epoch, const std::byte* rows, RowContent content,
                               std::vector<Parcel>& parcels) {
  const Grid& grid = data_.grid;
  if (grid.segment_count == 1) return;
  const uint32_t column = grid.GetColumn(data_.stripes.back().index, sub_epoch);
  const RowsByHop departures(routes_->GetNextHops(column));
  for (uint32_t hop = 1; hop < GetRemoteHopBound(grid); ++hop) {
    if (departures.GetIndices(hop).empty()) continue;
    parcels.push_back({.source = data_.segment,
                       .destination = (data_.segment + hop) % grid.segment_count,
                       .sub_epoch = sub_epoch,
                       .rows = PackRows(rows, departures.GetIndices(hop), content)});
  }
}

bool ParcelRouter::IsValidSize(size_t size, uint64_t row_count) const {
  if (!encodes_rows_) return size == row_count * layout_.row_bytes;
  return size >= GetMinEncodedBytes(row_count) && size <= GetMaxEncodedBytes(layout_, row_count);
}

Buffer ParcelRouter::PackRows(const std::byte* rows, std::span<const uint32_t> indices,
                              RowContent content) {
  if (encodes_rows_) {
    // A parcel is retained for many sub-epochs, so it gets a buffer of its own size.
    Buffer scratch = AllocatePooledBuffer(GetMaxEncodedBytes(layout_, indices.size()));
    Buffer packed =
        AllocatePooledBuffer(EncodeRows(layout_, rows, indices, scratch.mutable_data(), content));
    std::memcpy(packed.mutable_data(), scratch.data(), packed.size());
    return packed;
  }
  Buffer packed = AllocatePooledBuffer(indices.size() * layout_.row_bytes);
  VisitRowRanges(indices, layout_.row_bytes, [&](size_t offset, size_t packed_offset, size_t size) {
    std::memcpy(packed.mutable_data() + packed_offset, rows + offset, size);
  });
  return packed;
}

void ParcelRouter::UnpackRows(const Buffer& packed, std::span<const uint32_t> indices,
                              std::byte* rows) const {
  if (encodes_rows_) return DecodeRows(layout_, packed.AsSpan<std::byte>(), indices, rows);
  VisitRowRanges(indices, layout_.row_bytes, [&](size_t offset, size_t packed_offset, size_t size) {
    std::memcpy(rows + offset, packed.data() + packed_offset, size);
  });
}

void ParcelRouter::AdvanceCompleteSubEpochs(uint32_t sub_epoch) {
  const auto is_missing = [](const ExpectedParcel& parcel) { return parcel.rows.empty(); };
  while (sub_epoch <= data_.grid.size && std::ranges::none_of(inputs_[sub_epoch], is_missing)) {
    ++sub_epoch;
  }
  complete_sub_epoch_count_ = sub_epoch;
}

}  // namespace dsgd
