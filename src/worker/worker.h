// The worker's state machine: it follows the coordinator's assignment through ingest, training,
// repair and saving.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/release_handle.h"
#include "blob/blob_service.h"
#include "ingest/guarded_source.h"
#include "net/network.h"
#include "protocol/coordinator_link.h"
#include "worker/metered_executor.h"
#include "worker/progress_event.h"
#include "worker/store/segment_store.h"
#include "worker/visit_event.h"

namespace dsgd {

struct WorkerContext {
  // Returns the memory limit of a job that leaves `transfer_bytes` for a transfer.
  uint64_t GetJobMemoryLimit(uint64_t transfer_bytes) const {
    const uint64_t limit_bytes = link.GetIdentity().memory_limit_bytes;
    if (limit_bytes == UINT64_MAX) return limit_bytes;
    return limit_bytes > transfer_bytes ? limit_bytes - transfer_bytes : 1;
  }

  EventLoop& loop;
  Network& network;
  Executor& executor;
  // Encodes and decodes the copies of segments, which must not wait behind the tasks of training.
  Executor& copy_executor;
  CoordinatorLink& link;
  BlobService& blobs;
  SegmentStore& segments;
  AllowedRoots allowed_roots;
  std::function<void(const ProgressEvent&)> on_progress;  // May be empty.
  std::function<void(const VisitEvent&)> on_visit;        // May be empty.
  std::function<decltype(OpenGuardedSource)> open_input = OpenGuardedSource;
  // The CPU time of the executor and of the loop.
  std::function<Duration()> get_cpu_time = Duration::zero;
  std::function<Duration()> get_loop_time = Duration::zero;
  // Replaces the executor's threads whose tasks hang. May be empty.
  std::function<void()> replace_busy_threads;
  // Its result is held during ingest. May be empty.
  std::function<ReleaseHandle()> reserve_ingest_heap;
  // Replaces CountColumnParts, so that a small job has several. It is equal on all workers.
  std::optional<uint32_t> column_part_count;
};

// It runs on the event loop. The executor must have stopped before the worker is destroyed.
class Worker {
 public:
  explicit Worker(WorkerContext context);
  ~Worker();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace dsgd
