#include "engine/parcel_router.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "base/error.h"

namespace dsgd {
namespace {

template <typename T>
using HopTable = std::array<T, UINT8_MAX + 1>;

// Calls visit(hop, row_count) for each hop of `hops` that leaves the segment, in ascending order.
template <typename Visitor>
void VisitRemoteHops(std::span<const uint8_t> hops, uint32_t segment_count, const Visitor& visit) {
  HopTable<uint64_t> row_counts{};
  for (const uint8_t hop : hops) ++row_counts[hop];
  for (uint32_t hop = 1; hop < std::min(segment_count, kMaxHopCount + 1); ++hop) {
    if (row_counts[hop] > 0) visit(hop, row_counts[hop]);
  }
}

// Calls visit(hop, offset, size) for each maximal byte range of rows with the same hop.
template <typename Visitor>
void VisitRowRanges(std::span<const uint8_t> hops, size_t row_bytes, const Visitor& visit) {
  for (size_t begin = 0, end = 0; begin < hops.size(); begin = end) {
    while (end < hops.size() && hops[end] == hops[begin]) ++end;
    visit(hops[begin], begin * row_bytes, (end - begin) * row_bytes);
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
          parcel.step};
}

}  // namespace

ParcelRouter::ParcelRouter(const SegmentData& data, size_t row_bytes)
    : data_(data), row_bytes_(row_bytes), inputs_(data.grid.size + 1) {}

void ParcelRouter::StartPass(uint32_t first_step) {
  // Sub-epoch 0 trains the home column, which needs no input.
  AdvanceCompleteSteps(data_.grid.segment_count == 1 ? data_.grid.size + 1
                                                     : std::max(first_step, 1U));
}

void ParcelRouter::AddParcel(Parcel parcel) {
  const Grid& grid = data_.grid;
  if (parcel.destination != data_.segment || parcel.source >= grid.segment_count ||
      parcel.step >= grid.size) {
    throw MakeUnexpectedParcelError(parcel, data_.segment);
  }
  const uint32_t step = parcel.step + grid.GetStepGap(parcel.source, parcel.destination);
  if (step > grid.size) throw MakeUnexpectedParcelError(parcel, data_.segment);
  const uint32_t hop = (data_.segment + grid.segment_count - parcel.source) % grid.segment_count;
  std::vector<ExpectedParcel>& parcels = GetExpectedParcels(step);
  const auto expected = std::ranges::find(parcels, hop, &ExpectedParcel::hop);
  if (expected == parcels.end() || expected->row_count * row_bytes_ != parcel.rows.size()) {
    throw MakeUnexpectedParcelError(parcel, data_.segment);
  }
  if (step < complete_step_count_ || !expected->rows.empty()) return;
  expected->rows = std::move(parcel.rows);
  AdvanceCompleteSteps(complete_step_count_);
}

std::vector<Parcel> ParcelRouter::GetUnconsumedParcels() const {
  const Grid& grid = data_.grid;
  std::vector<Parcel> parcels;
  for (uint32_t step = 0; step <= grid.size; ++step) {
    for (const ExpectedParcel& expected : inputs_[step].parcels) {
      if (expected.rows.empty()) continue;
      const uint32_t source =
          (data_.segment + grid.segment_count - expected.hop) % grid.segment_count;
      parcels.push_back({.source = source,
                         .destination = data_.segment,
                         .step = step - grid.GetStepGap(source, data_.segment),
                         .rows = expected.rows});
    }
  }
  return parcels;
}

Buffer ParcelRouter::AllocateColumn(uint32_t column) {
  return pool_.Allocate(data_.routes.GetRowCount(column) * row_bytes_);
}

void ParcelRouter::MergeParcels(uint32_t step, std::byte* rows) {
  std::vector<ExpectedParcel>& parcels = inputs_[step].parcels;
  if (parcels.empty()) return;
  HopTable<const std::byte*> cursors{};
  for (const ExpectedParcel& parcel : parcels) cursors[parcel.hop] = parcel.rows.data();
  const uint32_t column = data_.grid.GetColumn(data_.stripes.front().index, step);
  VisitRowRanges(data_.routes.GetPreviousHops(column), row_bytes_,
                 [&](uint8_t hop, size_t offset, size_t size) {
                   if (cursors[hop] == nullptr) return;
                   std::memcpy(rows + offset, cursors[hop], size);
                   cursors[hop] += size;
                 });
  for (ExpectedParcel& parcel : parcels) parcel.rows = {};
}

void ParcelRouter::SplitColumn(uint32_t step, const std::byte* rows, std::vector<Parcel>& parcels) {
  const Grid& grid = data_.grid;
  if (grid.segment_count == 1) return;
  const auto hops = data_.routes.GetNextHops(grid.GetColumn(data_.stripes.back().index, step));
  HopTable<std::byte*> cursors{};
  VisitRemoteHops(hops, grid.segment_count, [&](uint32_t hop, uint64_t row_count) {
    parcels.push_back({.source = data_.segment,
                       .destination = (data_.segment + hop) % grid.segment_count,
                       .step = step,
                       .rows = pool_.Allocate(row_count * row_bytes_)});
    cursors[hop] = parcels.back().rows.mutable_data();
  });
  VisitRowRanges(hops, row_bytes_, [&](uint8_t hop, size_t offset, size_t size) {
    if (cursors[hop] == nullptr) return;
    std::memcpy(cursors[hop], rows + offset, size);
    cursors[hop] += size;
  });
}

std::vector<ParcelRouter::ExpectedParcel>& ParcelRouter::GetExpectedParcels(uint32_t step) {
  StepInput& input = inputs_[step];
  if (!input.is_counted) {
    input.is_counted = true;
    const uint32_t column = data_.grid.GetColumn(data_.stripes.front().index, step);
    VisitRemoteHops(data_.routes.GetPreviousHops(column), data_.grid.segment_count,
                    [&](uint32_t hop, uint64_t row_count) {
                      input.parcels.push_back({.hop = hop, .row_count = row_count});
                    });
  }
  return input.parcels;
}

void ParcelRouter::AdvanceCompleteSteps(uint32_t step) {
  const auto is_missing = [](const ExpectedParcel& parcel) { return parcel.rows.empty(); };
  while (step <= data_.grid.size && std::ranges::none_of(GetExpectedParcels(step), is_missing)) {
    ++step;
  }
  complete_step_count_ = step;
}

}  // namespace dsgd
