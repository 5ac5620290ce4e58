// Converts the text and the numbers of a time column or partition key to times.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/row_time.h"

namespace dsgd {

// The inferred format of numbers that are before 1973 as Unix times, and have no other format.
inline constexpr std::string_view kSmallUnixTimes = "s";
inline constexpr int64_t kSmallUnixTimeLimit = 100'000'000;

// The inferred format of Unix times from 1980 to 2049, in any unit.
inline constexpr std::string_view kUnixTimes = "Unix time";

// The inferred format of numbers that are both Unix times and %y%m%d%H%M. No number has it.
inline constexpr std::string_view kAmbiguousTimes = "Unix time or %y%m%d%H%M";

// The format of a file whose numbers are large, but have none of the inferred formats.
inline constexpr std::string_view kUnknownTimes = "unknown";

// Parses the text that TimeParser accepts by default, except for numbers.
std::optional<RowTime> ParseCalendarTime(std::string_view text);

// Returns the format, named as for --time-format, that most of the positive numbers in `sample`
// have: calendar digits such as 20270131, a count of days, kSmallUnixTimes or kUnixTimes. Returns
// "" if there is no such format or no positive number.
std::string InferTimeFormat(std::span<const std::string> sample);

// The same for a file. One that is sorted by time starts with its wrong clocks, so if `sample` has
// numbers of no other format, Unix times in a later sample decide.
std::string InferFileTimeFormat(std::span<const std::string> sample,
                                const std::function<std::vector<std::string>()>& read_later_sample);

// Returns whether numbers that were inferred to have `format` could as well mean something else.
bool IsUncertainTimeFormat(std::string_view format);

// A time without a zone is in UTC. The conversions return nothing for a value that does not have
// the format. Not thread-safe.
class TimeParser {
 public:
  // Accepts text whose fields are unambiguous, and Unix times, whose magnitude gives their unit.
  TimeParser() = default;
  // `option` is --time-format. Without it, numbers must have `inferred_format`, which is a result
  // of InferTimeFormat. Throws kInvalidArgument if `option` is malformed.
  // Among Unix times, a number of another format is ambiguous only if that puts it in `window`.
  TimeParser(const std::optional<std::string>& option, std::string_view inferred_format,
             const TimeWindow& window = {});

  // `text` may be a number.
  std::optional<RowTime> ParseText(std::string_view text);
  std::optional<RowTime> ConvertInteger(int64_t number) { return ConvertParts(number, 0); }
  std::optional<RowTime> ConvertFloat(double number);

  // Returns whether each number between two valid ones has a time between theirs.
  bool IsMonotonic(int64_t first, int64_t last) const;

  // Completes "the time ... " for a value that was not converted.
  std::string DescribeMismatch() const;

 private:
  // Consecutive numbers that are no plausible Unix times: wrong clocks, or a change of format.
  struct NumberRun {
    struct FormatMatches {
      size_t count = 0;
      std::set<int64_t> days_in_window;
      bool has_adjacent_days = false;
    };

    size_t length = 0;
    // These three describe the numbers that no clock gives in the file's unit.
    size_t excessive_number_count = 0;
    int64_t first_number = 0;
    bool has_distinct_numbers = false;  // Otherwise it may be a placeholder.
    std::map<std::string_view, FormatMatches> matches_by_format;

    // Returns whether most numbers have one other format, and that puts two on equal or adjacent
    // days at the window. A log has rows on every day, whereas uptimes are many seconds apart.
    bool IsAmbiguous() const;
  };

  void ExtendRun(int64_t number);
  std::optional<RowTime> ConvertParts(int64_t whole, double fraction);
  bool AcceptUnixTime(int64_t number);
  std::optional<RowTime> ApplyPattern(std::string_view text);

  std::string format_;
  bool is_inferred_ = false;
  // The first times are Unix times, so a later one outside 1980 to 2049 is from a wrong clock.
  bool allows_wrong_clocks_ = false;
  bool has_small_times_ = false;  // Every number is a Unix time; see kSmallUnixTimes.
  TimeWindow window_;
  NumberRun run_;
  std::optional<int64_t> last_unix_time_;  // The last plausible one, in its own unit.
  // The numbers in [min_number_, end_number_) are valid.
  int64_t min_number_ = INT64_MIN + 1;  // pandas writes a missing time as INT64_MIN.
  int64_t end_number_ = INT64_MAX;
  std::optional<size_t> unit_index_;
  std::string pattern_;  // For absl::ParseTime. Empty if the format is a unit.

  // Consecutive rows usually have the same form, and often the same time.
  size_t last_pattern_index_ = 0;
  std::string last_text_;
  std::optional<RowTime> last_time_;
};

}  // namespace dsgd
