// The services that the parts of a coordinator share during one term.
#pragma once

#include "base/event_loop.h"
#include "base/executor.h"
#include "blob/blob_directory.h"
#include "coordinator/membership/membership.h"
#include "coordinator/membership/worker_speeds.h"
#include "meta/meta_store.h"

namespace dsgd {

struct CoordinatorContext {
  EventLoop& loop;
  Executor& executor;
  MetaStore& store;
  Membership& membership;
  BlobDirectory& blobs;
  WorkerSpeeds& speeds;
};

}  // namespace dsgd
