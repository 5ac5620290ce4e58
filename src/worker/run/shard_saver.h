// Encodes the shards of one replica and hands them to the worker's blob store.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "base/hash.h"

namespace dsgd {

using StoreBlob = std::function<void(const Digest&, Buffer, std::function<void()> on_written)>;

struct ShardSaverContext {
  EventLoop& loop;
  Executor& executor;
  // As SegmentEngine::EncodeShards. It runs in a task, which may outlive the saver.
  std::function<std::vector<Buffer>(size_t first_index, size_t max_count)> encode_shards;
  uint32_t stripe_count = 0;
  bool is_final = false;
  // The worker's memory limit allows a second copy of the replica's rows.
  bool can_copy_rows = true;
  StoreBlob store_blob;
  // Receives the digests in stripe order. Neither callback may destroy the saver.
  std::function<void(const std::vector<Digest>&)> on_finished;
  std::function<void(const Error&)> on_failed;
  // The shards that this and earlier savers of the replica have stored and that are not on disk.
  std::shared_ptr<size_t> queued_shard_count;
  bool has_write_timeout = true;  // Otherwise each batch waits for the disk, however slow it is.
};

// The shards of a checkpoint are copies of the rows, so they are encoded in batches, each after the
// previous one is on disk. If a batch times out, training does not wait for the others: they are
// queued in memory if can_copy_rows, and otherwise left to the other replicas. A whole
// checkpoint is left to them while shards of an earlier one are queued, which bounds the queue.
// Final shards replace the rows, so their batches do not wait for the disk.
class ShardSaver {
 public:
  explicit ShardSaver(ShardSaverContext context);

 private:
  // What happens to the remaining batches.
  enum class Mode : uint8_t { kWait, kQueue, kSkip };

  struct Batch {
    std::vector<Buffer> shards;
    std::vector<Digest> digests;
  };

  void EncodeBatch();
  void StoreBatch(Batch batch);
  void StoreShard(const Digest& digest, Buffer shard);
  void HandleWriteTimeout();

  const ShardSaverContext context_;
  Mode mode_ = Mode::kWait;
  std::vector<Digest> digests_;
  size_t unwritten_count_ = 0;  // Of the current batch.
  CallbackScope scope_;         // Of the current batch.
};

}  // namespace dsgd
