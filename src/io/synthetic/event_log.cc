#include "io/synthetic/event_log.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "io/synthetic/text_ids.h"

namespace dsgd {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr uint64_t kSecondsPerDay = 86'400;
constexpr uint64_t kFirstSecond = 1'704'067'200;  // 2024-01-01T00:00:00Z.

struct Event {
  uint64_t user;
  uint64_t item;
  float value;
};

}  // namespace

EventLog::EventLog(const SyntheticSpec& spec, const EventLogOptions& options)
    : dataset_(spec),
      options_(options),
      first_day_(spec.is_test_split ? options.repeat_count.value_or(1) : 0),
      day_count_(spec.is_test_split ? 1 : options.repeat_count.value_or(1)) {}

RowTime EventLog::GetStartTime(uint64_t chunk) const {
  const uint64_t second = kFirstSecond + first_day_ * kSecondsPerDay +
                          chunk * kSecondsPerDay / dataset_.GetChunkCount();
  return static_cast<RowTime>(second) * kMicrosecondsPerSecond;
}

RatingBatch EventLog::GenerateRows(uint64_t begin, uint64_t end) const {
  std::vector<Event> events;
  for (uint64_t chunk = begin; chunk < end; ++chunk) {
    const RatingBatch pairs = dataset_.GenerateChunk(chunk % dataset_.GetChunkCount());
    for (size_t row = 0; row < pairs.values.size(); ++row) {
      events.push_back({pairs.users[row].bits, pairs.items[row].bits, pairs.values[row]});
    }
  }
  RatingBatch batch;
  if (options_.repeat_count) {
    const RowTime start = GetStartTime(begin);
    const double interval =
        static_cast<double>(GetStartTime(end) - start) / static_cast<double>(events.size());
    // Unlike std::shuffle, this order is the same with every standard library.
    for (size_t row = 0; row < events.size(); ++row) {
      std::swap(events[row], events[ReduceToRange(HashCounter(MixBits(begin), row), row + 1)]);
      batch.times.push_back(start + static_cast<RowTime>(interval * static_cast<double>(row)));
    }
  }
  for (const Event& event : events) {
    if (options_.has_text_ids) {
      const UserIdText user = FormatUserId(event.user);
      ItemIdText item;
      WriteItemId(event.item, item.data());
      batch.users.Append({IdKind::kText, 0, {user.data(), user.size()}});
      batch.items.Append({IdKind::kText, 0, {item.data(), item.size()}});
    } else {
      batch.users.Append(IdView::FromUnsigned(event.user));
      batch.items.Append(IdView::FromUnsigned(event.item));
    }
    batch.values.push_back(event.value);
  }
  return batch;
}

}  // namespace dsgd
