#include "model/epochs/user_epoch.h"

#include <utility>
#include <vector>

#include "model/epochs/users/item_sketch.h"
#include "model/epochs/users/play_queue.h"
#include "model/refit.h"
#include "model/stripe_errors.h"

namespace dsgd {
namespace {

void VisitBlock(const StripeData& stripe, uint32_t column, bool is_refit, const auto& visit) {
  if (is_refit) return visit(MergeRefitBlock(stripe, column));
  visit(stripe.training.DecodeBlock(column));
}

}  // namespace

UserEpoch::UserEpoch(SolverParameters parameters, uint32_t grid_size, bool is_refit)
    : parameters_(std::move(parameters)),
      layout_(parameters_.rank),
      grid_size_(grid_size),
      is_refit_(is_refit) {}

Buffer UserEpoch::PackColumn(const Buffer& item_rows) const {
  const auto rows = item_rows.AsSpan<std::byte>();
  return HasSketchedItems(parameters_) ? PackSketches(parameters_, rows)
                                       : PackItems(parameters_, rows);
}

Buffer UserEpoch::SelectRows(const Buffer& packed, std::span<const uint32_t> item_indices) const {
  return HasSketchedItems(parameters_) ? SelectPackedSketches(packed, item_indices)
                                       : SelectPackedItems(parameters_, packed, item_indices);
}

size_t UserEpoch::GetTableRowBytes() const {
  return HasSketchedItems(parameters_) ? 0 : GetItemTableRowBytes(parameters_);
}

std::vector<uint32_t> UserEpoch::UnpackRows(const Buffer& packed, size_t row_count,
                                            ItemTable& table) const {
  return HasSketchedItems(parameters_) ? UnpackSketches(parameters_, packed, row_count)
                                       : table.AddPackedItems(parameters_, packed, row_count);
}

uint64_t UserEpoch::RunWave(const StripeData& stripe, std::span<const WaveColumn> columns,
                            const std::byte* table, std::byte* user_rows, std::string& statistics,
                            Executor& executor) const {
  if (columns.empty()) return 0;
  size_t max_play_count = 0;
  for (const WaveColumn& column : columns) {
    max_play_count += stripe.training.GetRatingCount(column.column);
    if (is_refit_) max_play_count += stripe.refit.GetRatingCount(column.column);
  }
  const std::span users(user_rows, stripe.GetUserCount() * layout_.row_bytes);
  PlayQueue queue(parameters_, table, users, max_play_count, executor);
  for (const WaveColumn& column : columns) {
    VisitBlock(stripe, column.column, is_refit_, [&](std::span<const BlockEntry> block) {
      queue.AddBlock(block, column.item_references);
    });
  }
  if (columns.back().column == (stripe.index + 1) % grid_size_) {
    queue.FinishUsers();
  } else {
    queue.Flush();
  }
  StripeErrors errors = StripeErrors::Read(statistics, 0);
  errors.sums.training += queue.GetSquaredError();
  errors.Write(statistics);
  return queue.GetSolvedCount();
}

uint64_t UserEpoch::RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                             std::byte* item_rows, std::string& statistics,
                             Executor& executor) const {
  // Only the rows that the block reads are converted.
  std::vector<std::byte> used_rows;
  std::vector<uint32_t> row_indices;
  VisitBlock(stripe, column, is_refit_, [&](std::span<const BlockEntry> block) {
    VisitRatings(block, [&](uint32_t item, uint32_t /*user*/, float /*value*/) {
      if (item < row_indices.size()) return;
      row_indices.resize(item + size_t{1}, used_rows.size() / layout_.row_bytes);
      const std::byte* const row = item_rows + item * layout_.row_bytes;
      used_rows.insert(used_rows.end(), row, row + layout_.row_bytes);
    });
  });
  const size_t row_count = used_rows.size() / layout_.row_bytes;
  ItemTable table(row_count * GetTableRowBytes());
  const std::vector<uint32_t> references =
      UnpackRows(PackColumn(Buffer::FromVector(std::move(used_rows))), row_count, table);
  for (uint32_t& index : row_indices) index = references[index];
  const WaveColumn wave{column, row_indices};
  return UserEpoch::RunWave(stripe, {&wave, 1}, table.GetBytes(), user_rows, statistics, executor);
}

}  // namespace dsgd
