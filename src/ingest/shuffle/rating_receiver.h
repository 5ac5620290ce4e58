// Merges the bundles for a worker's stripes as they arrive.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "ingest/shuffle/pair_store.h"

namespace dsgd::shuffle {

// Thread-safe.
class RatingReceiver {
 public:
  RatingReceiver(uint32_t grid_size, uint32_t first_stripe, uint32_t stripe_count,
                 const TrainingOptions& options, SharedIdTable& item_table,
                 uint32_t partition_count = 0)
      : grid_size_(grid_size),
        store_(first_stripe, stripe_count, options, item_table, partition_count) {}

  // Takes constant time for each bundle, so it may run on the event loop.
  void PushBundles(std::vector<Buffer> bundles);
  uint64_t GetQueuedByteCount() const { return queued_bytes_; }
  // Adds some queued bundles to the store. Returns false if there were none. Throws kCorruption.
  bool MergeQueuedBundles();

  PairStore& GetStore() { return store_; }

 private:
  const uint32_t grid_size_;
  PairStore store_;
  std::mutex mutex_;
  std::deque<Buffer> queue_;
  std::atomic<uint64_t> queued_bytes_ = 0;
};

}  // namespace dsgd::shuffle
