#include "io/row_time.h"

#include <charconv>
#include <cmath>
#include <map>
#include <string_view>

#include "base/error.h"
#include "io/time_parser.h"

namespace dsgd {
namespace {

RowTime ParseBound(std::string_view name, const std::optional<std::string>& text,
                   RowTime unbounded) {
  if (!text) return unbounded;
  if (const auto time = ParseCalendarTime(*text)) return *time;
  throw Error(ErrorCode::kInvalidArgument,
              "--{} is {:?}; expected an ISO 8601 date or time, such as 2027-01-31 or "
              "2027-01-31T18:00:00+01:00",
              name, *text);
}

}  // namespace

std::optional<RowTime> ParseHalfLife(const InputOptions& options) {
  if (!options.half_life) return std::nullopt;
  static const std::map<std::string_view, double> seconds_by_unit = {
      {"s", 1}, {"h", 3600}, {"d", 86'400}, {"w", 604'800}};
  const std::string_view text = *options.half_life;
  double count = 0;
  const auto unit =
      seconds_by_unit.find({std::from_chars(text.begin(), text.end(), count).ptr, text.end()});
  const double seconds = unit == seconds_by_unit.end() ? 0 : count * unit->second;
  if (!(seconds >= 3600 && seconds <= 36'500.0 * 86'400)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "--half-life is {:?}; expected a number with the unit s, h, d or w, from 1h to 36500d",
        text);
  }
  return std::llround(seconds * 1e6);
}

TimeWindow TimeWindow::FromOptions(const InputOptions& options) {
  const TimeWindow window = {ParseBound("since", options.since, INT64_MIN),
                             ParseBound("until", options.until, INT64_MAX),
                             ParseBound("validation-after", options.validation_after, INT64_MAX)};
  if (window.since >= window.until) {
    throw Error(ErrorCode::kInvalidArgument, "--since {} is not before --until {}",
                options.since.value_or(""), options.until.value_or(""));
  }
  if (options.validation_after && !window.Contains(window.validation_after)) {
    throw Error(ErrorCode::kInvalidArgument,
                "--validation-after {} is not between --since and --until",
                *options.validation_after);
  }
  return window;
}

}  // namespace dsgd
