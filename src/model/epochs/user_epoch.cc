#include "model/epochs/user_epoch.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "model/epochs/solved_block.h"
#include "model/stripe_errors.h"

namespace dsgd {

UserEpoch::UserEpoch(SolverParameters parameters, bool is_refit)
    : parameters_(std::move(parameters)), layout_(parameters_.rank), is_refit_(is_refit) {}

Buffer UserEpoch::PackColumn(const Buffer& item_rows) const { return item_rows; }

Buffer UserEpoch::SelectRows(const Buffer& packed, std::span<const uint32_t> item_indices) const {
  Buffer selected = Buffer::Allocate(item_indices.size() * layout_.row_bytes);
  std::byte* output = selected.mutable_data();
  for (const uint32_t item : item_indices) {
    const Buffer row = packed.Slice(item * layout_.row_bytes, layout_.row_bytes);
    output = std::copy_n(row.data(), row.size(), output);
  }
  return selected;
}

size_t UserEpoch::GetTableRowBytes() const { return layout_.row_bytes; }

void UserEpoch::UnpackRows(const Buffer& packed, size_t row_count, std::byte* table) const {
  if (packed.size() != row_count * layout_.row_bytes) {
    throw Error(ErrorCode::kCorruption, "{} bytes are not {} item rows", packed.size(), row_count);
  }
  std::copy_n(packed.data(), packed.size(), table);
}

uint64_t UserEpoch::RunWave(const StripeData& stripe, std::span<const WaveColumn> columns,
                            std::byte* user_rows, std::string& statistics,
                            Executor& executor) const {
  StripeErrors errors = StripeErrors::Read(statistics, 0);
  uint64_t rating_count = 0;
  for (const auto& [column, table, row_indices] : columns) {
    const BlockLoss loss = SolveStripeBlock(parameters_, is_refit_, stripe, column, row_indices,
                                            user_rows, const_cast<std::byte*>(table), executor);
    errors.sums.training += loss.squared_error;
    rating_count += loss.rating_count;
  }
  errors.Write(statistics);
  return rating_count;
}

uint64_t UserEpoch::RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                             std::byte* item_rows, std::string& statistics,
                             Executor& executor) const {
  const WaveColumn wave{.column = column, .table = item_rows};
  return RunWave(stripe, {&wave, 1}, user_rows, statistics, executor);
}

}  // namespace dsgd
