#include "worker/replica/load_table.h"

#include <utility>

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementInterval = 1s;
// Several times the lead of the requests, which is about 2 s in a large job.
constexpr Duration kRecordLifetime = 10s;

}  // namespace

LoadTable::LoadTable(const EventLoop& clock, std::function<Duration()> get_busy_time)
    : clock_(clock),
      get_busy_time_(std::move(get_busy_time)),
      busy_time_(get_busy_time_()),
      local_{.time = clock.GetTime()} {}

float LoadTable::MeasureLocalLoad() {
  const TimePoint now = clock_.GetTime();
  if (now - local_.time >= kMeasurementInterval) {
    const Duration previous = std::exchange(busy_time_, get_busy_time_());
    local_ = {static_cast<float>(ToSeconds(busy_time_ - previous) / ToSeconds(now - local_.time)),
              now};
  }
  return local_.load;
}

float LoadTable::GetPeerLoad(uint32_t node) const {
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || clock_.GetTime() - peer->second.time > kRecordLifetime) return 0;
  return peer->second.load;
}

}  // namespace dsgd
