#include "refresh/touched_rows.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <optional>

#include "model/kernel/solver.h"
#include "model/rows/row_math.h"
#include "ranking/id_index.h"
#include "ranking/item_gramian.h"

namespace dsgd {
namespace {

// The Gramian of this many users has a relative error of about 1% in each dimension.
constexpr uint64_t kSampledUserCount = 32768;

void PackRow(const RowLayout& layout, const FactorBatch& batch, size_t index, std::byte* row) {
  float factors[kMaxRank];
  std::fill(batch.CopyTrainedFactors(index, factors), factors + layout.padded_rank, 0);
  layout.GetState(row) = {};
  PackFactors(layout, kSolverRangeSide, factors, 1, row);
}

void ClearRow(const RowLayout& layout, std::byte* row) {
  std::memset(row, 0, layout.row_bytes);
  layout.GetState(row).SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, 0));
}

class RowGatherer {
 public:
  RowGatherer(const RowLayout& layout, const SegmentData& events, Side side, Executor& executor)
      : layout_(layout), executor_(executor), parts_(events.stripes.size()) {
    RunParallelFor(executor, parts_.size(), [&](size_t index) {
      const StripeData& stripe = events.stripes[index];
      const bool is_user = side == Side::kUsers;
      parts_[index].ids = IdColumn::Decode(is_user ? stripe.user_ids : stripe.item_ids);
      parts_[index].pair_counts =
          (is_user ? stripe.user_rating_counts : stripe.item_rating_counts).AsSpan<uint64_t>();
    });
    for (const TouchedPart& part : parts_) {
      for (size_t row = 0; row < part.ids.size(); ++row) ids_.Append(part.ids[row]);
    }
    index_.emplace(ids_, &executor);
    origins_.resize(ids_.size(), RowOrigin::kNew);
    rows_ = Buffer::Allocate(ids_.size() * layout.row_bytes);
  }

  // Thread-safe, since the model has each id once.
  void AddBatch(const FactorBatch& batch) {
    const std::vector<uint32_t> rows = index_->FindRows(*batch.ids, batch.first_id, batch.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      if (rows[index] == IdIndex::kNoRow) continue;
      origins_[rows[index]] = RowOrigin::kModel;
      PackRow(layout_, batch, index, rows_.mutable_data() + rows[index] * layout_.row_bytes);
    }
  }

  std::vector<TouchedPart> Finish(uint64_t min_pair_count) && {
    std::vector<size_t> first_rows = {0};
    for (const TouchedPart& part : parts_)
      first_rows.push_back(first_rows.back() + part.ids.size());
    RunParallelFor(executor_, parts_.size(), [&](size_t index) {
      TouchedPart& part = parts_[index];
      const auto origins = std::span(origins_).subspan(first_rows[index], part.ids.size());
      part.origins.assign(origins.begin(), origins.end());
      part.rows =
          rows_.Slice(first_rows[index] * layout_.row_bytes, origins.size() * layout_.row_bytes);
      for (size_t row = 0; row < origins.size(); ++row) {
        if (origins[row] == RowOrigin::kModel) continue;
        if (part.pair_counts[row] < min_pair_count) part.origins[row] = RowOrigin::kDropped;
        ClearRow(layout_, part.rows.mutable_data() + row * layout_.row_bytes);
      }
    });
    return std::move(parts_);
  }

 private:
  const RowLayout layout_;
  Executor& executor_;
  std::vector<TouchedPart> parts_;
  // These are of all parts.
  IdColumn ids_;
  std::optional<IdIndex> index_;
  std::vector<RowOrigin> origins_;
  Buffer rows_;
};

}  // namespace

Buffer SelectRows(const RowLayout& layout, const Buffer& rows, std::span<const uint32_t> indices) {
  Buffer result = Buffer::Allocate(indices.size() * layout.row_bytes);
  for (std::byte* output = result.mutable_data(); const uint32_t index : indices)
    output = std::copy_n(rows.data() + index * layout.row_bytes, layout.row_bytes, output);
  return result;
}

TouchedItems GatherItems(const FactorSource& model, const SegmentData& events,
                         uint64_t min_pair_count, Executor& executor) {
  RowGatherer gatherer(RowLayout(model.GetInfo().rank), events, Side::kItems, executor);
  std::mutex mutex;
  float max_trend_scale = 1;
  Matrix gramian = ComputeItemGramian(model, executor, [&](const FactorBatch& batch) {
    gatherer.AddBatch(batch);
    if (batch.trend_scales.empty()) return;
    const std::lock_guard lock(mutex);
    max_trend_scale = std::max(max_trend_scale, std::ranges::max(batch.trend_scales));
  });
  return {std::move(gatherer).Finish(min_pair_count), std::move(gramian), max_trend_scale};
}

TouchedUsers GatherUsers(const FactorSource& model, const SegmentData& events,
                         uint64_t min_pair_count, Executor& executor) {
  const RowLayout layout(model.GetInfo().rank);
  const uint64_t stride = model.GetInfo().dataset.user_count / kSampledUserCount + 1;
  RowGatherer gatherer(layout, events, Side::kUsers, executor);
  std::vector<std::vector<std::byte>> samples(model.GetPartCount());
  RunParallelFor(executor, samples.size(), [&](size_t part) {
    std::vector<std::byte>& sample = samples[part];
    size_t next_row = 0;  // Of the sample, from the start of the batch. Rows are in hash order.
    model.ScanPart(Side::kUsers, part, {}, [&](const FactorBatch& batch) {
      gatherer.AddBatch(batch);
      for (; next_row < batch.size(); next_row += stride) {
        sample.resize(sample.size() + layout.row_bytes);
        PackRow(layout, batch, next_row, &sample[sample.size() - layout.row_bytes]);
      }
      next_row -= batch.size();
    });
  });
  std::vector<std::byte> sample;
  for (const std::vector<std::byte>& rows : samples)
    sample.insert(sample.end(), rows.begin(), rows.end());
  return {std::move(gatherer).Finish(min_pair_count),
          Buffer::CopyFrom(sample.data(), sample.size())};
}

}  // namespace dsgd
