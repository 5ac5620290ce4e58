#include "ranking/factor_table.h"

#include <unistd.h>

#include <mutex>

#include "base/error.h"

namespace dsgd {

FactorTable::FactorTable(const FactorSource& model, Side side, Executor& executor,
                         const std::set<IdView>& omitted_ids) {
  const ModelInfo& info = model.GetInfo();
  const uint64_t row_count =
      side == Side::kUsers ? info.dataset.user_count : info.dataset.item_count;
  rank_ = info.rank;
  const uint64_t byte_count = row_count * rank_ * sizeof(float);
  const uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (row_count >= kNoRow || byte_count > memory_bytes) {
    throw Error(ErrorCode::kResourceExhausted,
                "not enough memory: {} rows need {} bytes, and this machine has {}", row_count,
                byte_count, memory_bytes);
  }
  features_ = Buffer::Allocate(byte_count);
  biases_.resize(row_count);

  std::mutex mutex;
  uint64_t scanned_count = 0;
  const auto store_batch = [&](const FactorBatch& batch) {
    std::vector<size_t> kept_rows;
    for (size_t row = 0; row < batch.size(); ++row) {
      if (!omitted_ids.contains(batch.GetId(row))) kept_rows.push_back(row);
    }
    std::unique_lock lock(mutex);
    scanned_count += batch.size();
    if (scanned_count > row_count) return;
    size_t table_row = ids_.size();
    for (const size_t row : kept_rows) ids_.Append(batch.GetId(row));
    lock.unlock();
    for (const size_t row : kept_rows) {
      std::ranges::copy(batch.GetFeatures(row),
                        &features_.AsMutableSpan<float>()[table_row * rank_]);
      biases_[table_row++] = batch.biases[row];
    }
  };
  RunParallelFor(executor, model.GetPartCount(), [&](size_t part) {
    model.ScanPart(side, static_cast<uint32_t>(part), {}, store_batch);
  });
  if (scanned_count != row_count) {
    throw Error(ErrorCode::kCorruption, "the model has {} rows, but model.json declares {}",
                scanned_count, row_count);
  }
  features_ = features_.Slice(0, size() * rank_ * sizeof(float));
  biases_.resize(size());
  index_.emplace(ids_, &executor);
}

}  // namespace dsgd
