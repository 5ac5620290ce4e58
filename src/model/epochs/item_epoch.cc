#include "model/epochs/item_epoch.h"

#include <cstring>
#include <numeric>
#include <utility>
#include <vector>

#include "base/error.h"
#include "model/epochs/solved_block.h"
#include "model/rows/row_codec.h"
#include "model/schedule/statistics.h"
#include "model/stripe_errors.h"

namespace dsgd {

namespace {

// A packed column has this header, and then its encoded rows.
struct ColumnHeader {
  int64_t error = 0;
  uint64_t row_count = 0;
};

std::vector<uint32_t> ListIndices(size_t count) {
  std::vector<uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

Buffer JoinColumn(const RowLayout& layout, const Buffer& rows, int64_t error) {
  const ColumnHeader header{error, rows.size() / layout.row_bytes};
  Buffer packed = Buffer::Allocate(sizeof(header) + GetMaxEncodedBytes(layout, header.row_count));
  std::memcpy(packed.mutable_data(), &header, sizeof(header));
  const size_t size = EncodeRows(layout, rows.data(), ListIndices(header.row_count),
                                 packed.mutable_data() + sizeof(header));
  return Buffer::CopyFrom(packed.data(), sizeof(header) + size);
}

std::pair<Buffer, int64_t> SplitColumn(const RowLayout& layout, const Buffer& packed) {
  ColumnHeader header;
  std::memcpy(&header, packed.Slice(0, sizeof(header)).data(), sizeof(header));
  if (header.row_count > packed.size()) {
    throw Error(ErrorCode::kCorruption, "{} bytes are not {} item rows", packed.size(),
                header.row_count);
  }
  Buffer rows = Buffer::Allocate(header.row_count * layout.row_bytes);
  DecodeRows(layout, packed.AsSpan<std::byte>().subspan(sizeof(header)),
             ListIndices(header.row_count), rows.mutable_data());
  return {std::move(rows), header.error};
}

void AddError(int64_t error, std::string& statistics) {
  StripeErrors errors = StripeErrors::Read(statistics, 0);
  errors.sums.fixed_point_training = AddFixedPoint(errors.sums.fixed_point_training, error);
  errors.Write(statistics);
}

}  // namespace

ItemEpoch::ItemEpoch(SolverParameters parameters, bool is_refit)
    : parameters_(std::move(parameters)), layout_(parameters_.rank), is_refit_(is_refit) {}

Buffer ItemEpoch::PackColumn(const Buffer& item_rows) const {
  return JoinColumn(layout_, item_rows, 0);
}

VisitResult ItemEpoch::RunVisit(uint32_t column, const Buffer& packed,
                                std::span<const VisitedStripe> stripes, Executor& executor) const {
  auto [rows, error] = SplitColumn(layout_, packed);
  uint64_t rating_count = 0;
  for (const auto& [stripe, user_rows, item_indices] : stripes) {
    const BlockLoss loss =
        SolveStripeBlock(parameters_, is_refit_, *stripe, column, item_indices,
                         const_cast<std::byte*>(user_rows), rows.mutable_data(), executor);
    error = AddFixedPoint(error, ToFixedPoint(loss.squared_error));
    rating_count += loss.rating_count;
  }
  return {JoinColumn(layout_, rows, error), rating_count};
}

void ItemEpoch::UnpackColumn(const Buffer& packed, Buffer& item_rows,
                             std::string& statistics) const {
  auto [rows, error] = SplitColumn(layout_, packed);
  if (rows.size() != item_rows.size()) {
    throw Error(ErrorCode::kCorruption, "a column has {} bytes of rows, expected {}", rows.size(),
                item_rows.size());
  }
  item_rows = std::move(rows);
  AddError(error, statistics);
}

uint64_t ItemEpoch::RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                             std::byte* item_rows, std::string& statistics,
                             Executor& executor) const {
  const BlockLoss loss =
      SolveStripeBlock(parameters_, is_refit_, stripe, column, {}, user_rows, item_rows, executor);
  AddError(ToFixedPoint(loss.squared_error), statistics);
  return loss.rating_count;
}

}  // namespace dsgd
