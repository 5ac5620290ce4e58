#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/event_loop.h"
#include "base/executor.h"

namespace dsgd {

// Forwards tasks and measures their wall time. Compared with CPU time, it shows a throttled worker.
class MeteredExecutor : public Executor {
 public:
  MeteredExecutor(Executor& executor, EventLoop& clock);

  void Submit(std::function<void()> task) override;
  size_t GetThreadCount() const override { return executor_.GetThreadCount(); }
  Executor& GetHostExecutor() override { return executor_.GetHostExecutor(); }  // Not measured.

  // Returns the wall time in tasks so far, running ones included, summed over threads.
  Duration GetTaskTime() const;
  uint64_t CountFinishedTasks() const;
  bool HasUnfinishedTasks() const;
  // Restarts the measurement at 0, without the tasks that were submitted before.
  void ResetMeter();

 private:
  class Meter;

  Executor& executor_;
  EventLoop& clock_;
  std::atomic<std::shared_ptr<Meter>> meter_;
};

}  // namespace dsgd
