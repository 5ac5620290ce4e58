// Starts the tasks of transfers only while the process has memory for them.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/event_loop.h"

namespace dsgd {

// Runs on the event loop, and starts tasks in the order of their requests.
class MemoryAdmission {
 public:
  // The bytes stay reserved while it exists. Any thread may release it.
  using Reservation = std::shared_ptr<const uint64_t>;

  struct Request {
    uint64_t byte_count = 0;
    std::function<void(Reservation)> on_admitted;
    // The error names the amount. It is kResourceExhausted if the task would fit into an idle
    // process, and otherwise kInvalidInput.
    std::function<void(const Error&)> on_refused;
  };

  MemoryAdmission(EventLoop& loop, uint64_t limit_bytes) : loop_(loop), limit_bytes_(limit_bytes) {}

  void AddRequest(Request request);
  // A cancelled task may hang, so from then on only its resident memory counts.
  void CancelRequests();
  // Call it after releasing a Reservation. It also runs periodically while a request waits.
  void AdmitRequests();

 private:
  struct QueuedRequest {
    Request request;
    Duration waited_time{};  // At the front of the queue, while no task was running.
  };

  uint64_t CountReservedBytes();
  void SchedulePoll();

  EventLoop& loop_;
  const uint64_t limit_bytes_;
  std::deque<QueuedRequest> requests_;
  std::vector<std::weak_ptr<const uint64_t>> reservations_;
  bool is_poll_scheduled_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
