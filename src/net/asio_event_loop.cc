#include "net/asio_event_loop.h"

#include <spdlog/spdlog.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <future>

#include "base/cpu_time.h"

namespace dsgd {

AsioEventLoop::AsioEventLoop() : context_(std::make_unique<asio::io_context>(1)) {}

AsioEventLoop::~AsioEventLoop() = default;

TimePoint AsioEventLoop::GetTime() const { return std::chrono::steady_clock::now(); }

int64_t AsioEventLoop::GetUnixMilliseconds() const {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(time).count();
}

void AsioEventLoop::Post(std::function<void()> callback) {
  asio::post(*context_, std::move(callback));
}

void AsioEventLoop::PostAfter(Duration delay, std::function<void()> callback) {
  auto timer = std::make_shared<asio::steady_timer>(*context_, delay);
  timer->async_wait([timer, callback = std::move(callback)](std::error_code) { callback(); });
}

void AsioEventLoop::Run() {
  const auto work = asio::make_work_guard(*context_);
  const bool measures_callbacks = spdlog::should_log(spdlog::level::debug);
  for (Duration start = GetThreadCpuTime(); context_->run_one() > 0;) {
    if (!measures_callbacks) continue;
    const Duration end = GetThreadCpuTime();
    const Duration duration = end - std::exchange(start, end);
    if (duration >= std::chrono::milliseconds(2)) {
      spdlog::debug("a callback used {:.1f} ms of CPU time", 1e3 * ToSeconds(duration));
    }
  }
  context_->restart();
}

void AsioEventLoop::Stop() { context_->stop(); }

void RunOnLoop(EventLoop& loop, const std::function<void()>& work) {
  auto task = std::make_shared<std::packaged_task<void()>>(std::cref(work));
  std::future<void> result = task->get_future();
  loop.Post([task] { (*task)(); });
  result.get();
}

}  // namespace dsgd
