// What the parts of WaveRunner get from their worker.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/error.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "engine/lent_segment.h"
#include "worker/replica/peer_batch.h"

namespace dsgd {

// The worker's segments whose stripes have begun the newest user epoch, by index.
using LentSegments = std::map<uint32_t, std::shared_ptr<const LentSegment>>;

// Returns the packed home column `column`, or null if none of `segments` has it.
inline const Buffer* FindPackedColumn(const LentSegments& segments, uint32_t column) {
  if (segments.empty()) return nullptr;
  const Grid& grid = segments.begin()->second->data->grid;
  const auto segment = segments.find(grid.GetSegment(column));
  if (segment == segments.end()) return nullptr;
  return &segment->second->stripes[column - grid.GetFirstStripe(segment->first)].packed_column;
}

// Callbacks run on the loop.
struct WaveContext {
  // Runs `work` in a task, and then `done` on the loop unless `work` throws.
  void RunTask(std::function<void()> work, std::function<void()> done) const {
    RunInBackground(executor, loop, std::move(work),
                    [on_failed = on_failed, done = std::move(done)](
                        const std::optional<Error>& error) { error ? on_failed(*error) : done(); });
  }

  EventLoop& loop;
  Executor& executor;
  uint32_t local_node = 0;
  std::function<void(uint32_t node, Channel, PeerBatch, std::function<void()> on_delivered)> send;
  // These two do nothing once the worker's replicas are gone.
  std::function<void()> request_poll;
  std::function<void(const Error&)> on_failed;
};

}  // namespace dsgd
