#include "coordinator/run/expired_rows.h"

#include <absl/time/time.h>

#include <algorithm>

#include "io/row_time.h"
#include "io/time_parser.h"
#include "model/sampled_users.h"

namespace dsgd {
namespace {

// Returns the times that a key of DayCounts may stand for.
TimeWindow ParseDayKey(const std::string& key) {
  const std::optional<RowTime> start = ParseCalendarTime(key);
  return start ? TimeWindow{*start, *start + kMicrosecondsPerDay} : TimeWindow{};
}

std::string FormatTimeBound(RowTime time) {
  return absl::FormatTime(absl::FromUnixMicros(time), absl::UTCTimeZone());
}

}  // namespace

void SetExpiredRowOptions(const ModelMetadata& version, InputOptions& input) {
  InputOptions version_input;
  if (version.input.contains("since")) version_input.since = version.input.at("since");
  if (version.input.contains("until")) version_input.until = version.input.at("until");
  TimeWindow bounds = TimeWindow::FromOptions(version_input);
  bounds.until = std::min(bounds.until, TimeWindow::FromOptions(input).since);

  DayCounts days = version.dataset.rows_per_day;
  if (days.empty()) days[kEarlierDaysKey] = version.dataset.rating_count;
  for (const auto& [key, count] : version.dataset.ratings_per_day) days[key] += count;
  TimeWindow expired = {.since = INT64_MAX, .until = INT64_MIN};
  uint64_t row_count = 0;
  for (const auto& [key, count] : days) {
    const TimeWindow day = ParseDayKey(key);
    const RowTime since = std::max(day.since, bounds.since);
    const RowTime until = std::min(day.until, bounds.until);
    if (since >= until) continue;
    expired = {std::min(expired.since, since), std::max(expired.until, until)};
    row_count += count;
  }
  if (row_count == 0) return;
  if (expired.since != INT64_MIN) input.expired_since = FormatTimeBound(expired.since);
  input.expired_until = FormatTimeBound(expired.until);
  // The margin is for the sampling error.
  constexpr double kExpectedPairCount = 0.75 * kMaxExpiredPairCount;
  const auto pair_count = static_cast<double>(std::min(row_count, version.dataset.rating_count));
  if (pair_count > kExpectedPairCount) input.expired_user_share = kExpectedPairCount / pair_count;
}

}  // namespace dsgd
