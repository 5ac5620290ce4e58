// Links the rows that a job merges from snapshots to the rows that were read. A snapshot's digest
// cannot detect damage that precedes it.
//
// The checksum is the sum, modulo 2^32, of a product of three odd factors per row: of its user, of
// its item and whether the pair is held out, and of its partition, time and value. So it does not
// depend on the order of the rows or on their workers, and a merge hashes no id for it.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "ingest/cache/snapshot.h"
#include "model/options.h"

namespace dsgd::shuffle {

uint32_t ComputeReadChecksum(const RatingBatch& batch, std::string_view partition_key,
                             const TrainingOptions& options);

// Computes the same from merged rows. Its table of items also marks those that the rows use, which
// saves a second cache miss per pair. Thread-safe.
class MergedRowChecksum {
 public:
  // The partitions and the items of all rows are indices in `header` and `items`.
  MergedRowChecksum(const SnapshotHeader& header, const SortedIdTable& items, Executor& executor);

  void PrefetchItems(const PairRows& pairs) const;
  // Marks the items of `pairs` as used, and returns the checksum of their rows.
  uint32_t AddRecord(uint64_t user_hash, const PairRows& pairs, RowScratch<uint32_t>& scratch);
  void AddPartitionChecksums(uint64_t user_hash, const PairRows& pairs,
                             std::map<uint16_t, uint32_t>& checksums);
  // It follows the last AddRecord.
  ItemSet ListUsedItems(Executor& executor) const;

 private:
  struct Partition {
    uint64_t key_hash = 0;
    RowTime first_time = 0;
    bool has_several_times = false;
  };

  uint32_t ComputeRowFactor(const PairRows& pairs, size_t row) const;

  std::vector<Partition> partitions_;
  std::vector<uint32_t> unit_factors_;  // By partition, of a row without details.
  // By index: the upper 31 bits of the item's hash, and below them whether it is used.
  Array<uint32_t> item_entries_;
};

}  // namespace dsgd::shuffle
