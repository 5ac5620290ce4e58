// The production event loop: one thread that runs callbacks, timers and socket readiness.
#pragma once

#include <functional>
#include <memory>

#include "base/event_loop.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace dsgd {

class AsioEventLoop : public EventLoop {
 public:
  AsioEventLoop();
  // Drops the callbacks that have not run. Run() must have returned.
  ~AsioEventLoop() override;

  TimePoint GetTime() const override;
  int64_t GetUnixMilliseconds() const override;
  void Post(std::function<void()> callback) override;
  void PostAfter(Duration delay, std::function<void()> callback) override;

  // Runs callbacks on the calling thread until Stop(). It may be called again afterwards.
  void Run();
  // Makes the current or next Run() return after its current callback. Thread-safe.
  void Stop();

  asio::io_context& GetContext() { return *context_; }

 private:
  std::unique_ptr<asio::io_context> context_;
};

// Runs `work` on `loop` and waits for it, rethrowing what it throws. The caller must be another
// thread than the loop's, and the loop must keep running until the call returns.
void RunOnLoop(EventLoop& loop, const std::function<void()>& work);

}  // namespace dsgd
