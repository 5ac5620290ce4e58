// Keeps the rows of a worker that has lost its newest snapshot before it was copied. When the
// previous copy's version is deleted, the part of that copy which the newer job has recorded too
// becomes a snapshot of the newer dataset (journal/bugs/storage/lost-cache-doubles-night.md).
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "worker/store/segment_store.h"

namespace dsgd {

// It runs on the event loop, and only between jobs, since it loads the whole copy.
class CopyTrimmer {
 public:
  CopyTrimmer(EventLoop& loop, Executor& executor, SegmentStore& store,
              std::function<bool()> has_job)
      : loop_(loop), executor_(executor), store_(store), has_job_(std::move(has_job)) {}

  // Trims or deletes the store's expired copies after `delay`, unless that is already scheduled.
  void ScheduleTrimming(Duration delay);

 private:
  void LoadNextCopy();
  void TrimCopy(const SegmentStore::ExpiredCopy& copy, std::vector<Buffer> buffers,
                const Buffer& later_header);

  EventLoop& loop_;
  Executor& executor_;
  SegmentStore& store_;
  const std::function<bool()> has_job_;
  bool is_active_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
