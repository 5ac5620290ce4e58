// The worker's state machine: it follows the coordinator's assignment through ingest, training,
// repair and saving.
#pragma once

#include <functional>
#include <memory>

#include "base/event_loop.h"
#include "base/executor.h"
#include "ingest/input_source.h"
#include "net/network.h"
#include "worker/blob_service.h"
#include "worker/coordinator_link.h"

namespace dsgd {

struct WorkerContext {
  EventLoop& loop;
  Network& network;
  Executor& executor;
  CoordinatorLink& link;
  BlobService& blobs;
  AllowedRoots allowed_roots;
};

class Worker {
 public:
  explicit Worker(WorkerContext context);
  ~Worker();
};

}  // namespace dsgd
