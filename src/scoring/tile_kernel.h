// Estimates scores in 8-bit integer arithmetic, to find the few items that need an exact score.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>

namespace dsgd {

inline constexpr size_t kTileItemCount = 64;
inline constexpr size_t kQuadSize = 4;        // Factors per 32-bit lane.
inline constexpr int kItemValueOffset = 128;  // Makes the quantized factors of items unsigned.

// Rows are padded with zeros to this many factors.
constexpr size_t PadRank(size_t rank) { return (rank + 15) / 16 * 16; }

// Outside this range of norms, squares and products underflow or overflow.
inline constexpr float kMinNorm = 1e-15F;
inline constexpr float kMaxNorm = 1e15F;
// A float32 sum of 1,024 products errs by less than this, relative to the product of the norms.
inline constexpr float kRelativeMargin = 1e-4F;

// Returns a positive upper bound of a norm, such that the product of two bounds is at least the
// float32 dot product. It is infinite for a row whose scores cannot be estimated.
inline float ComputeNormBound(float squared_norm) {
  const float norm = std::sqrt(squared_norm);
  return norm <= kMaxNorm ? norm * (1 + 2 * kRelativeMargin) + kMinNorm
                          : std::numeric_limits<float>::infinity();
}

// A row equals `scale` times its integer factors, plus an error vector.
struct Quantization {
  // For a query u = u' + e and items v = v' + f, the error of an estimate is e . v + u' . f.
  float BoundEstimateError(float item_norm, float item_error_norm) const {
    return error_norm * item_norm + (norm + error_norm) * item_error_norm;
  }

  float scale = 0;
  int32_t value_sum = 0;  // Of the integer factors.
  float norm = 0;         // From ComputeNormBound.
  float error_norm = 0;   // An upper bound that also covers the rounding of float32 arithmetic.
};

// Rounds `features` minus `center` to integers in [-127, 127], and writes PadRank(features.size())
// of them to `values`. An empty `center` is 0.
Quantization QuantizeRow(std::span<const float> features, std::span<const float> center,
                         int8_t* values);

struct ItemTile {
  size_t quad_count = 0;
  const uint8_t* values = nullptr;  // [quad_count][kTileItemCount][kQuadSize]
  const float* scales = nullptr;    // [kTileItemCount]
  const float* biases = nullptr;    // [kTileItemCount]
};

// Writes the output of QuantizeRow to ItemTile::values, for the item with `index`.
inline void StoreTileItem(std::span<const int8_t> values, size_t index, std::byte* tile_values) {
  for (size_t k = 0; k < values.size(); k += kQuadSize) {
    uint32_t quad = 0;
    std::memcpy(&quad, &values[k], kQuadSize);
    quad ^= 0x01010101U * kItemValueOffset;
    std::memcpy(tile_values + k * kTileItemCount + index * kQuadSize, &quad, kQuadSize);
  }
}

struct TileQuery {
  const int8_t* values = nullptr;
  int32_t initial_sum = 0;  // Cancels kItemValueOffset.
  float scale = 0;
  float min_estimate = 0;
  uint32_t index = 0;  // For the caller.
};

struct TileHits {
  uint64_t item_mask;  // The items whose estimate is not below min_estimate.
  uint32_t query_index;
};

// An estimate is the product of both scales and the integer dot product, plus the item's bias.
// Writes an element of `hits` for each query with a non-empty item_mask, and returns their number.
// `hits` has room for all of `queries`.
size_t ScanTile(const ItemTile& tile, std::span<const TileQuery> queries, TileHits* hits);

}  // namespace dsgd
