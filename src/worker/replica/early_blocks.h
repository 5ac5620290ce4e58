// Sends the blocks of each stripe to a probable standby as soon as ingest has built them, while the
// links are idle. The copy of the segment then omits those that have arrived. Nothing depends on
// their arrival (journal/design/segment-copies.md).
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "base/release_handle.h"
#include "worker/replica/parted_buffers.h"

namespace dsgd {

class EarlyBlockSender {
 public:
  // Delivers each batch at most once.
  using Send =
      std::function<void(uint32_t receiver, PeerBatch, std::function<void()> on_delivered)>;

  EarlyBlockSender(EventLoop& loop, Executor& executor, Send send)
      : loop_(loop), executor_(executor), send_(std::move(send)) {}

  // No other content has the same `key` in the attempt.
  void SendBuffer(uint32_t receiver, uint64_t key, const Buffer& buffer);
  // Sends no further part.
  void Stop();
  // Returns the keys of those of `buffers` that SendBuffer has been given, by their index.
  std::map<uint32_t, uint64_t> FindKeys(const std::vector<Buffer>& buffers) const;

 private:
  struct Part {
    uint64_t key;
    std::shared_ptr<PartedBuffers> source;
    uint32_t index;
  };
  struct Queue {
    std::deque<Part> parts;
    size_t undelivered_count = 0;
  };

  void SendParts(uint32_t receiver);

  EventLoop& loop_;
  Executor& executor_;
  const Send send_;
  std::map<uint64_t, Buffer> buffers_;  // By key.
  std::map<uint32_t, Queue> queues_;    // By receiver.
  bool is_stopped_ = false;
  CallbackScope scope_;
};

// It drops its buffers when ingest needs their memory.
class EarlyBlockReceiver {
 public:
  EarlyBlockReceiver(EventLoop& loop, Executor& executor);

  // `batch` has PeerMessage::early_buffer_key.
  void Receive(const PeerBatch& batch);
  // Returns an empty buffer unless all of its parts have arrived.
  Buffer TakeBuffer(uint64_t key);
  uint64_t CountBytes() const;

 private:
  struct Entry {
    std::shared_ptr<PartedBuffers> target;
    uint32_t decoded_count = 0;
  };

  EventLoop& loop_;
  Executor& executor_;
  std::map<uint64_t, Entry> entries_;  // By key.
  bool lacks_memory_ = false;
  CallbackScope scope_;
  ReleaseHandle pressure_handler_;
};

}  // namespace dsgd
