// Bounds on the parcels and shards that a replica holds in memory (journal/measurements/memory.md).
#pragma once

#include <cstdint>

#include "engine/grid.h"
#include "model/dataset.h"

namespace dsgd {

// Returns how many columns a busy replica finishes before it sends their rows and its progress.
uint32_t GetColumnsPerUpdate(const Grid& grid);

inline constexpr uint32_t kMinAcknowledgementStride = 4;

// Returns the sub-epochs after which a replica reports its progress to its sources again.
// `window` is its GetSubEpochWindow.
uint32_t GetAcknowledgementStride(uint32_t window, uint32_t stripe_count);

// Returns the lead, in sub-epochs, that a segment may always have over a destination, if its mean
// column has `column_bytes`. Sent and received parcels take memory in proportion to it.
uint32_t GetSubEpochWindow(const Grid& grid, uint64_t column_bytes);

struct WaveLimits {
  uint64_t wave_bytes = 0;
  uint32_t wave_count = 0;  // That a worker fetches or runs at a time.
};

// A worker's waves may exceed its memory for them, so that each has this part of all columns.
inline constexpr uint64_t kMaxWavesPerEpoch = 32;
inline constexpr uint32_t kMinConcurrentWaveCount = 2;

// A wave with every column would take `epoch_bytes`, and the worker has `memory_bytes` for waves.
WaveLimits GetWaveLimits(const DatasetSummary& summary, uint64_t epoch_bytes,
                         uint64_t memory_bytes);

// Returns the size of a wave in one process, whose users and items have `row_bytes`.
uint64_t GetLocalWaveBytes(uint64_t epoch_bytes, uint64_t row_bytes);

// A thread that finishes a stripe holds this many matrices of rank x rank floats: Gramians, their
// encodings and their sums.
inline constexpr uint64_t kMatricesPerFinishingStripe = 6;

// Returns how many stripes a process finishes at a time, if a segment has `segment_row_count` rows.
uint64_t GetMaxFinishingStripeCount(uint32_t rank, uint64_t segment_row_count);

// Returns how many shards of a checkpoint a replica holds in memory at a time.
inline uint32_t GetCheckpointBatchSize(uint32_t stripe_count) { return (stripe_count + 15) / 16; }

}  // namespace dsgd
