// A shard is the stored form of one stripe: its user rows and the item rows of its home column.
// Versions and checkpoints both consist of grid_size shards, whose bytes are a function of the
// seed, the options and the ratings.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/id.h"
#include "base/json.h"
#include "model/rows/row.h"

namespace dsgd {

inline const char* GetSideName(Side side) { return side == Side::kUsers ? "users" : "items"; }

// What is needed to interpret the rows of a shard.
struct ShardHeader {
  uint32_t stripe = 0;
  uint32_t rank = 0;
  uint32_t row_bytes = 0;
  uint32_t epoch_count = 0;  // Epochs that these rows have been trained for.
  float value_scale = 1;     // Converts the rows' scores to the input's units.
};

struct ShardTable {
  IdColumn ids;
  Buffer rows;  // ids.size() rows of row_bytes each.
};

struct Shard {
  // Throws kCorruption if `encoded` is malformed or has an unknown format version.
  static Shard Decode(const Buffer& encoded);
  Buffer Encode() const;

  const ShardTable& GetTable(Side side) const { return side == Side::kUsers ? users : items; }

  // Converts rows [first, first + biases.size()) to float32 in the input's units, so that
  // score = global_bias + user bias + item bias + dot product. `features` takes `rank` per row.
  void ReadFactors(Side side, size_t first, std::span<float> features,
                   std::span<float> biases) const {
    ReadRows(side, first, features, biases, /*applies_trends=*/side == Side::kItems);
  }
  // The same without the items' trend scales.
  void ReadTrainedFactors(Side side, size_t first, std::span<float> features,
                          std::span<float> biases) const {
    ReadRows(side, first, features, biases, /*applies_trends=*/false);
  }
  void ReadRows(Side side, size_t first, std::span<float> features, std::span<float> biases,
                bool applies_trends) const;

  // Returns RowState::GetTrendScale of the items [first, first + item_count).
  std::vector<float> ReadTrendScales(size_t first, size_t item_count) const;

  // Returns rows [first, first + row_count) in the current format.
  Buffer ReadFixedPointRows(Side side, size_t first, size_t row_count) const;

  // Returns this shard in the current format: the same as one rebuilt from its export.
  Shard ConvertToFixedPoint() const;

  ShardHeader header;
  ShardTable users;
  ShardTable items;
  bool has_half_precision_rows = false;  // Format version 1, which only ReadFactors interprets.
};

// These two functions rebuild a shard from an exported model, for a warm start. The first takes
// model.json and throws kInvalidInput if it lacks a required key.
ShardHeader CreateShardHeader(const Json& model_metadata);
// Returns ShardTable::rows for the output of ReadFactors. Throws kInvalidInput if a value is not
// finite or too large for a row. `trend_scales` is empty, or has those that `features` include.
Buffer EncodeFactors(const ShardHeader& header, std::span<const float> features,
                     std::span<const float> biases, std::span<const float> trend_scales = {});

// The same for a shard with has_half_precision_rows, whose header has GetHalfPrecisionRowBytes.
Buffer EncodeHalfPrecisionFactors(const ShardHeader& header, std::span<const float> features,
                                  std::span<const float> biases);
uint32_t GetHalfPrecisionRowBytes(uint32_t rank);

// Returns the digest of a model from the digests of its encoded shards, in stripe order.
Digest ComputeModelDigest(std::span<const Digest> shard_digests);

}  // namespace dsgd
