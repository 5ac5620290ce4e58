// The clock and the single thread on which a node's protocol state machines run.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/executor.h"

namespace dsgd {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// All methods are thread-safe. Callbacks run one at a time and must not block or throw. The loop
// outlives every executor whose tasks post to it.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  virtual TimePoint GetTime() const = 0;
  // Wall-clock time, for records and job deadlines. No safety property depends on it.
  virtual int64_t GetUnixMilliseconds() const = 0;
  // Callbacks posted by one thread run in order.
  virtual void Post(std::function<void()> callback) = 0;
  virtual void PostAfter(Duration delay, std::function<void()> callback) = 0;
};

// Cancels an object's pending callbacks when the object is destroyed on the loop thread.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  // Returns a function that calls `callback` only while this scope exists.
  template <typename Callback>
  auto Bind(Callback callback) const {
    return [token = std::weak_ptr(token_),
            callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  // Cancels every callback bound so far.
  void CancelAll() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

// Runs `work` on `executor`, then `done` on `loop` with the error that `work` threw, if any.
inline void RunInBackground(Executor& executor, EventLoop& loop, std::function<void()> work,
                            std::function<void(std::optional<Error>)> done) {
  executor.Submit([&loop, work = std::move(work), done = std::move(done)]() mutable {
    std::optional<Error> error;
    try {
      work();
    } catch (...) {
      error = GetCurrentError();
    }
    loop.Post([done = std::move(done), error] { done(error); });
  });
}

}  // namespace dsgd
