#include "engine/buffer_limits.h"

#include <algorithm>

namespace dsgd {
namespace {

constexpr uint64_t kMaxWindowBytes = uint64_t{128} << 20;

}  // namespace

uint32_t GetColumnsPerUpdate(const Grid& grid) {
  // A segment holds one column per stripe. It trains at least half of them while the others travel.
  return grid.size >= 4 * grid.segment_count ? 2 : 1;
}

uint32_t GetAcknowledgementStride(uint32_t window, uint32_t stripe_count) {
  // At the upper bound, a worker sends its sources about one packet per sub-epoch in total.
  return std::clamp((window - stripe_count) / 2, kMinAcknowledgementStride, kMaxHopCount);
}

uint32_t GetSubEpochWindow(const Grid& grid, uint64_t column_bytes) {
  // A thread that carries a column through the segment puts the last stripe ahead of the first by
  // the number of stripes. A larger window absorbs delays of the network.
  const uint32_t stripe_count =
      grid.first_stripes ? grid.GetMaxStripeCount() : grid.size / grid.segment_count;
  const uint32_t minimum = std::max(8U, stripe_count + kMinAcknowledgementStride);
  return std::max<uint64_t>(
      minimum, std::min<uint64_t>(grid.size / 16, kMaxWindowBytes / (column_bytes + 1)));
}

WaveLimits GetWaveLimits(const DatasetSummary& summary, uint64_t epoch_bytes,
                         uint64_t memory_bytes) {
  // Each wave reads and writes the user rows. But the transfer of the first wave and the solution
  // of the last one overlap with nothing.
  constexpr uint64_t kPlaysPerUserAndWave = 20;
  constexpr uint64_t kMaxPreferredWaveCount = 8;
  constexpr uint64_t kMaxConcurrentWaveCount = 3;
  const uint64_t preferred_count =
      std::clamp<uint64_t>(summary.training_count / (summary.user_count * kPlaysPerUserAndWave + 1),
                           1, kMaxPreferredWaveCount);
  // Stripes start at different columns, so some columns are passed twice. A further wave for only
  // those would cost nearly as much as the others.
  const uint64_t preferred_bytes =
      std::min(epoch_bytes, (epoch_bytes + epoch_bytes / 8) / preferred_count);
  const uint64_t wave_bytes = 1 + std::clamp(memory_bytes / kMinConcurrentWaveCount,
                                             epoch_bytes / kMaxWavesPerEpoch, preferred_bytes);
  const uint64_t max_count =
      std::clamp<uint64_t>(preferred_count / 2, kMinConcurrentWaveCount, kMaxConcurrentWaveCount);
  return {wave_bytes, static_cast<uint32_t>(std::clamp<uint64_t>(
                          memory_bytes / wave_bytes, kMinConcurrentWaveCount, max_count))};
}

// It takes the memory of one batch of shards. All threads wait at the end of a wave, so there are
// few.
uint64_t GetLocalWaveBytes(uint64_t epoch_bytes, uint64_t row_bytes) {
  constexpr uint64_t kMinWaveBytes = 16 << 20;
  return std::max({kMinWaveBytes, row_bytes / 16, epoch_bytes / 6});
}

// Their matrices may take 96 MiB, or one byte for each of the segment's factors.
uint64_t GetMaxFinishingStripeCount(uint32_t rank, uint64_t segment_row_count) {
  constexpr uint64_t kMinMatrixBudgetBytes = 96 << 20;
  const uint64_t stripe_bytes = kMatricesPerFinishingStripe * rank * rank * sizeof(float);
  return std::max<uint64_t>(1, std::max(kMinMatrixBudgetBytes, segment_row_count * rank) /
                                   std::max<uint64_t>(stripe_bytes, 1));
}

}  // namespace dsgd
