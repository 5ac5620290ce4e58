// Assigns users to stripes and items to columns, both called parts here.
#pragma once

#include <cstdint>
#include <vector>

#include "base/id.h"
#include "ingest/shuffle/id_table.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "model/options.h"
#include "model/shard.h"

namespace dsgd::shuffle {

using proto::ingest::RowWeights;

// Returns the key of the id hash that defines the buckets and the index order of `side`.
inline uint64_t GetHashKey(uint64_t seed, Side side) {
  return HashCounter(MixBits(seed ^ 0x706172746974696f), static_cast<uint64_t>(side));
}

// Accumulates the weights of some of the rows of one side.
class RowWeigher {
 public:
  RowWeigher(Side side, uint32_t grid_size, uint64_t training_count);

  // `rating_count` is the row's training count over the whole matrix, and not 0.
  void AddRow(const IdView& id, uint64_t hash, uint64_t rating_count);
  RowWeights Finish();

 private:
  Side side_;
  uint32_t grid_size_;
  uint64_t max_light_count_;
  RowWeights weights_;
  std::vector<uint64_t> bucket_costs_;  // From first_bucket_; rows often share a narrow range.
  uint64_t first_bucket_ = 0;
};

// Adds the weights of other rows to `total`.
void MergeRowWeights(const RowWeights& weights, RowWeights& total);

// A function from id to part. Heavy rows go to the lightest part, by descending cost. The others
// are assigned by hash bucket, and a bucket stays in the part ReduceToRange(hash, grid_size) unless
// that is full, so few users move after the first shuffle.
class Partition {
 public:
  // `weights` covers all rows; the order in which they were merged has no effect.
  Partition(const RowWeights& weights, uint32_t grid_size, uint64_t hash_key,
            Partitioning partitioning);

  uint32_t GetPart(const IdView& id, uint64_t hash) const {
    if (const auto heavy_row = heavy_ids_.Find(id, hash)) return heavy_parts_[*heavy_row];
    return bucket_parts_[ReduceToRange(hash, bucket_parts_.size())];
  }

 private:
  IdTable heavy_ids_;
  std::vector<uint16_t> heavy_parts_;
  std::vector<uint16_t> bucket_parts_;
};

}  // namespace dsgd::shuffle
