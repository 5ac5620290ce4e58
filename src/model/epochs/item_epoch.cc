#include "model/epochs/item_epoch.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "model/epochs/solved_block.h"
#include "model/schedule/statistics.h"
#include "model/stripe_errors.h"

namespace dsgd {

namespace {

// A packed column has its rows, and then this sum.
using ErrorSum = int64_t;

Buffer JoinColumn(const Buffer& rows, ErrorSum error) {
  Buffer packed = Buffer::Allocate(rows.size() + sizeof(error));
  std::memcpy(std::copy_n(rows.data(), rows.size(), packed.mutable_data()), &error, sizeof(error));
  return packed;
}

std::pair<Buffer, ErrorSum> SplitColumn(const Buffer& packed) {
  Buffer rows = packed.Slice(0, packed.size() - sizeof(ErrorSum));
  ErrorSum error = 0;
  std::memcpy(&error, packed.data() + rows.size(), sizeof(error));
  return {std::move(rows), error};
}

void AddError(ErrorSum error, std::string& statistics) {
  StripeErrors errors = StripeErrors::Read(statistics, 0);
  errors.sums.fixed_point_training = AddFixedPoint(errors.sums.fixed_point_training, error);
  errors.Write(statistics);
}

}  // namespace

ItemEpoch::ItemEpoch(SolverParameters parameters, bool is_refit)
    : parameters_(std::move(parameters)), layout_(parameters_.rank), is_refit_(is_refit) {}

Buffer ItemEpoch::PackColumn(const Buffer& item_rows) const { return JoinColumn(item_rows, 0); }

VisitResult ItemEpoch::RunVisit(uint32_t column, const Buffer& packed,
                                std::span<const VisitedStripe> stripes, Executor& executor) const {
  auto [rows, error] = SplitColumn(packed);
  rows.MakeUnique();
  uint64_t rating_count = 0;
  for (const auto& [stripe, user_rows, item_indices] : stripes) {
    const BlockLoss loss =
        SolveStripeBlock(parameters_, is_refit_, *stripe, column, item_indices,
                         const_cast<std::byte*>(user_rows), rows.mutable_data(), executor);
    error = AddFixedPoint(error, ToFixedPoint(loss.squared_error));
    rating_count += loss.rating_count;
  }
  return {JoinColumn(rows, error), rating_count};
}

void ItemEpoch::UnpackColumn(const Buffer& packed, Buffer& item_rows,
                             std::string& statistics) const {
  const auto [rows, error] = SplitColumn(packed);
  if (rows.size() != item_rows.size()) {
    throw Error(ErrorCode::kCorruption, "a column has {} bytes of rows, expected {}", rows.size(),
                item_rows.size());
  }
  item_rows = Buffer::CopyFrom(rows.data(), rows.size());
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
