#include "io/time_parser.h"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
// Its ISO 8601 parser is inline, so the executable does not need Arrow's library for it.
#include <arrow/util/value_parsing.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <set>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "base/number_parser.h"

namespace dsgd {
namespace {

// One unit is multiplier / divisor microseconds.
struct TimeUnit {
  std::string_view name;
  int64_t multiplier;
  int64_t divisor = 1;
  int64_t resolution = 1;  // A fraction is rounded to this many microseconds.
  RowTime epoch = 0;
};

constexpr std::array<TimeUnit, 6> kTimeUnits = {{
    {"s", 1'000'000},
    {"ms", 1000},
    {"us", 1},
    {"ns", 1, 1000},
    // Spreadsheets write 15 digits, so 08:00 is a few microseconds early.
    {"days", kMicrosecondsPerDay, 1, 1000},
    {"excel", kMicrosecondsPerDay, 1, 1000, -25'569 * kMicrosecondsPerDay},
}};

// Returns the index of the first unit in which `number` is before the year 5138. That is the right
// one for all times from March 1973 on.
size_t ChooseUnixUnit(int64_t number) {
  const int64_t magnitude = std::abs(number);
  if (magnitude < 100'000'000'000) return 0;
  if (magnitude < 100'000'000'000'000) return 1;
  return magnitude < 100'000'000'000'000'000 ? 2 : 3;
}

// Returns whether `number` is a Unix time from 1980 to 2049.
bool IsPlausibleUnixTime(int64_t number) {
  for (size_t unit = ChooseUnixUnit(number); unit > 0; --unit) number /= 1000;
  return number >= 315'532'800 && number < 2'524'608'000;
}

// .NET's ticks of 2000 to 2049 would be nanoseconds of the first half of 1990.
bool IsDotNetTime(int64_t number) {
  return number >= 630'822'816'000'000'000 && number < 646'602'048'000'000'000;
}

// Returns the date in the first 8 digits of `number`, if they are one from 1990 to 2059.
std::optional<RowTime> FindLeadingDate(int64_t number) {
  while (number >= 100'000'000) number /= 10;
  if (number < 1990'00'00 || number >= 2060'00'00) return std::nullopt;
  const auto digits = static_cast<int>(number);
  const auto date = std::chrono::year(digits / 10'000) / (digits / 100 % 100) / (digits % 100);
  if (!date.ok()) return std::nullopt;
  return std::chrono::sys_days(date).time_since_epoch().count() * kMicrosecondsPerDay;
}

// Among Unix times, this many consecutive numbers of an uncertain format are a change of format.
constexpr size_t kMaxAmbiguousRunLength = 40;

struct InferredFormat {
  std::string_view name;
  int64_t min_number;
  int64_t end_number;
  bool is_uncertain = false;
};

// In order of preference. As Unix times, all of these numbers are before 1977 or after 2032.
constexpr std::array<InferredFormat, 10> kInferredFormats = {{
    {"%Y", 1970, 2100, true},
    {"days", 7305, 32'874, true},     // 1990 to 2059.
    {"excel", 32'874, 73'051, true},  // 1990 to 2099.
    {"%Y%m", 1970'00, 2100'00, true},
    {"%Y%m%d", 1900'00'00, 2200'00'00},
    {"%Y%m%d%H", 1990'00'00'00, 2100'00'00'00},
    {"%Y%m%d%H%M", 1970'00'00'00'00, 2100'00'00'00'00},
    {"%Y%m%d%H%M%S", 1970'00'00'00'00'00, 2100'00'00'00'00'00},
    {"%Y%m%d%H%M%S%f", 1970'00'00'00'00'00'000, 2100'00'00'00'00'00'000},
    {kSmallUnixTimes, 0, kSmallUnixTimeLimit, true},
}};

// Abseil's %Y takes any number of digits, and it has no %f.
std::string TranslatePattern(std::string_view pattern) {
  return absl::StrReplaceAll(pattern,
                             {{"%%", "%%"}, {"%Y", "%E4Y"}, {"%f", "%E*f"}, {"%z", "%Ez"}});
}

std::optional<RowTime> MatchPattern(const std::string& pattern, std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(pattern, text, &time, nullptr) || time == absl::InfiniteFuture() ||
      time == absl::InfinitePast()) {
    return std::nullopt;
  }
  return absl::ToUnixMicros(time);
}

// A pattern must give a time from its year down to some field. Abseil parses but ignores a zone's
// name, the day of the year and the ISO week.
bool IsSupportedPattern(const std::string& pattern) {
  const auto has_field = [&](const char* field) { return pattern.find(field) != pattern.npos; };
  if (has_field("%Z") && !has_field("%Ez")) return false;
  const absl::TimeZone utc = absl::UTCTimeZone();
  const absl::CivilSecond probe(2027, 11, 23, 17, 48, 39);
  const std::string text = absl::FormatTime(pattern, absl::FromCivil(probe, utc), utc);
  const std::optional<RowTime> match = MatchPattern(pattern, text);
  if (!match) return false;
  const absl::Time time = absl::FromUnixMicros(*match);
  const std::array<absl::CivilSecond, 6> truncations = {
      absl::CivilYear(probe), absl::CivilMonth(probe),  absl::CivilDay(probe),
      absl::CivilHour(probe), absl::CivilMinute(probe), probe};
  return absl::FormatTime(pattern, time, utc) == text &&
         std::ranges::count(truncations, absl::ToCivilSecond(time, utc)) > 0;
}

// The year comes first or the month has a name, so no two patterns give one text different times.
std::vector<std::string> ListCalendarPatterns() {
  std::vector<std::string> patterns;
  for (const std::string date :
       {"%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d %b %Y", "%d-%b-%Y", "%b %d, %Y", "%a, %d %b %Y"}) {
    patterns.push_back(date);
    for (const char* time :
         {" %H:%M:%E*S", "T%H:%M:%E*S", " %H:%M", ", %H:%M", " %I:%M:%E*S %p", " %I:%M %p"}) {
      for (const char* zone : {"", " %z", " UTC", " GMT"}) patterns.push_back(date + time + zone);
    }
  }
  // Go, web server logs, ctime and Twitter.
  patterns.insert(patterns.end(), {"%Y-%m-%d %H:%M:%E*S %z %Z", "%d/%b/%Y:%H:%M:%S %z",
                                   "%a %b %d %H:%M:%S %Y", "%a %b %d %H:%M:%S %z %Y"});
  std::ranges::transform(patterns, patterns.begin(), TranslatePattern);
  return patterns;
}

// Returns whether `numbers` are all valid as %y%m%d%H%M, and not by chance. A few seconds of Unix
// time often are, so before 2030 the numbers must differ in more than their minutes.
bool MayHaveTwoDigitYears(std::span<const double> numbers) {
  constexpr size_t kMinHourCount = 10;
  std::set<int64_t> hours;
  for (const double number : numbers) {
    const std::string text = fmt::format("{}", number);
    if (text.size() != 10 || !MatchPattern("%E4Y%m%d%H%M", "20" + text)) return false;
    hours.insert(static_cast<int64_t>(number) / 100);
  }
  return !hours.empty() && (*hours.begin() >= 19'00'00'00 || hours.size() >= kMinHourCount);
}

// 0 and -1 often stand for a missing time.
std::vector<double> ListPositiveNumbers(std::span<const std::string> sample) {
  std::vector<double> numbers;
  for (const std::string& text : sample) {
    if (double number = 0; ParseWholeText(text, number) && number > 0) numbers.push_back(number);
  }
  return numbers;
}

// Returns whether `number` is centuries after `unix_time`, in the unit of that time.
bool ExceedsAnyClock(double number, double unix_time) { return number > 5 * unix_time; }

}  // namespace

std::string InferTimeFormat(std::span<const std::string> sample) {
  const std::vector<double> numbers = ListPositiveNumbers(sample);
  for (const InferredFormat& format : kInferredFormats) {
    TimeParser parser(std::nullopt, format.name);
    const auto is_valid = [&](double number) {
      return number < static_cast<double>(format.end_number) && parser.ConvertFloat(number);
    };
    if (2 * std::ranges::count_if(numbers, is_valid) > std::ssize(numbers)) {
      return std::string(format.name);
    }
  }
  const auto is_unix_time = [](double number) {
    return TimeParser().ConvertFloat(number).has_value();
  };
  if (2 * std::ranges::count_if(numbers, is_unix_time) <= std::ssize(numbers)) return "";
  return std::string(MayHaveTwoDigitYears(numbers) ? kAmbiguousTimes : kUnixTimes);
}

std::string InferFileTimeFormat(
    std::span<const std::string> sample,
    const std::function<std::vector<std::string>()>& read_later_sample) {
  std::string format = InferTimeFormat(sample);
  size_t small_count = 0;
  size_t large_count = 0;
  for (const std::string& text : sample) {
    if (double number = 0; ParseWholeText(text, number)) {
      ++(number < kSmallUnixTimeLimit ? small_count : large_count);
    }
  }
  if (format.empty() && 2 * large_count > sample.size()) format = kUnknownTimes;
  const bool may_have_wrong_clocks =
      format == kUnknownTimes || ((format.empty() || format == kSmallUnixTimes) && small_count > 0);
  if (!may_have_wrong_clocks) return format;
  const std::vector<std::string> later_sample = read_later_sample();
  if (InferTimeFormat(later_sample) != kUnixTimes) return format;
  std::vector<double> later_numbers = ListPositiveNumbers(later_sample);
  std::ranges::sort(later_numbers);
  std::set<double> excessive_numbers;
  for (const double number : ListPositiveNumbers(sample)) {
    if (ExceedsAnyClock(number, later_numbers[later_numbers.size() / 2]))
      excessive_numbers.insert(number);
  }
  if (excessive_numbers.size() <= 1) format = kUnixTimes;  // One may be a placeholder.
  return format;
}

bool IsUncertainTimeFormat(std::string_view format) {
  const auto inferred = std::ranges::find(kInferredFormats, format, &InferredFormat::name);
  return inferred != kInferredFormats.end() && inferred->is_uncertain;
}

TimeParser::TimeParser(const std::optional<std::string>& option, std::string_view inferred_format,
                       const TimeWindow& window)
    : window_(window) {
  if (!option) {
    if (inferred_format == kAmbiguousTimes) end_number_ = min_number_;
    allows_wrong_clocks_ = inferred_format == kUnixTimes;
    has_small_times_ = inferred_format == kSmallUnixTimes;
    const auto format = std::ranges::find(kInferredFormats, inferred_format, &InferredFormat::name);
    if (format == kInferredFormats.end() || has_small_times_) return;
    is_inferred_ = true;
    min_number_ = format->min_number;
    end_number_ = format->end_number;
  }
  format_ = option.value_or(std::string(inferred_format));
  if (const auto unit = std::ranges::find(kTimeUnits, format_, &TimeUnit::name);
      unit != kTimeUnits.end()) {
    unit_index_ = unit - kTimeUnits.begin();
    return;
  }
  pattern_ = TranslatePattern(format_);
  if (!IsSupportedPattern(pattern_)) {
    throw Error(ErrorCode::kInvalidArgument,
                "--time-format is {:?}; expected s, ms, us, ns, days, excel, or a strptime pattern "
                "such as %d/%m/%Y that has every field from the year down to its smallest, no %j "
                "or %V, %I only beside %p, and %Z only beside %z",
                format_);
  }
}

std::optional<RowTime> TimeParser::ParseText(std::string_view text) {
  if (text.empty()) return std::nullopt;
  if (!pattern_.empty() && !is_inferred_) return ApplyPattern(text);
  if (int64_t number = 0; ParseWholeText(text, number)) {
    // 01122026180000 would pass for a Unix time in 2005. No day or month is 00, so that is padding.
    const bool may_start_with_day = number > 0 && text[0] == '0' && text[1] != '0';
    return format_.empty() && may_start_with_day ? std::nullopt : ConvertInteger(number);
  }
  RowTime time = 0;
  if (arrow::internal::ParseTimestampISO8601(text.data(), text.size(), arrow::TimeUnit::MICRO,
                                             &time)) {
    return time;
  }
  if (double number = 0; ParseWholeText(text, number)) return ConvertFloat(number);
  static const std::vector<std::string> patterns = ListCalendarPatterns();
  for (size_t attempt = 0; attempt < patterns.size(); ++attempt) {
    if (const auto match = MatchPattern(patterns[last_pattern_index_], text)) return match;
    last_pattern_index_ = (last_pattern_index_ + 1) % patterns.size();
  }
  return std::nullopt;
}

std::optional<RowTime> ParseCalendarTime(std::string_view text) {
  if (double number = 0; ParseWholeText(text, number)) return std::nullopt;
  return TimeParser().ParseText(text);
}

std::optional<RowTime> TimeParser::ConvertFloat(double number) {
  if (!(std::abs(number) < 0x1p63)) return std::nullopt;
  const double whole = std::floor(number);
  return ConvertParts(static_cast<int64_t>(whole), number - whole);
}

bool TimeParser::IsMonotonic(int64_t first, int64_t last) const {
  if (format_.empty()) {
    return (has_small_times_ ? first >= 0
                             : IsPlausibleUnixTime(first) && !FindLeadingDate(first) &&
                                   !FindLeadingDate(last)) &&
           ChooseUnixUnit(first) == ChooseUnixUnit(last);
  }
  return is_inferred_ || pattern_.empty();
}

std::string TimeParser::DescribeMismatch() const {
  if (format_.empty()) {
    return "is not a Unix time or an unambiguous date, or could be either; set --time-format to s, "
           "ms, us, ns, days, excel, or a strptime pattern such as %d/%m/%Y";
  }
  if (!is_inferred_) return fmt::format("does not match --time-format {:?}", format_);
  return fmt::format("does not have the format {:?} of the input's first times; set --time-format",
                     format_);
}

std::optional<RowTime> TimeParser::ConvertParts(int64_t whole, double fraction) {
  if (whole < min_number_ || whole >= end_number_) return std::nullopt;
  if (format_.empty() && !AcceptUnixTime(whole)) return std::nullopt;
  if (!pattern_.empty()) return fraction == 0 ? ApplyPattern(std::to_string(whole)) : std::nullopt;
  const TimeUnit& unit = kTimeUnits[unit_index_ ? *unit_index_ : ChooseUnixUnit(whole)];
  if (unit.divisor > 1) return whole / unit.divisor - (whole % unit.divisor < 0 ? 1 : 0);
  RowTime offset = unit.epoch;
  if (fraction != 0) {
    const int64_t step_count = unit.multiplier / unit.resolution;
    offset += std::llround(fraction * static_cast<double>(step_count)) * unit.resolution;
  }
  // A time beyond the year 9999 means that the unit is wrong.
  constexpr RowTime kMaxTime = 253'402'300'800'000'000;
  RowTime time = 0;
  if (__builtin_mul_overflow(whole, unit.multiplier, &time) || time < -kMaxTime ||
      time >= kMaxTime - unit.epoch) {
    return std::nullopt;
  }
  return time + offset;
}

bool TimeParser::AcceptUnixTime(int64_t number) {
  if (number <= 0 || has_small_times_) return true;
  if (const std::optional<RowTime> date = FindLeadingDate(number)) {
    // The two readings give the same result if the window excludes both.
    const TimeUnit& unit = kTimeUnits[ChooseUnixUnit(number)];
    return allows_wrong_clocks_ &&
           !window_.Overlaps(*date - kMicrosecondsPerDay, *date + 2 * kMicrosecondsPerDay) &&
           !window_.Contains(number / unit.divisor * unit.multiplier);
  }
  if (IsDotNetTime(number)) return false;
  if (IsPlausibleUnixTime(number)) {
    last_unix_time_ = number;
    if (run_.length > 0) run_ = {};
    return true;
  }
  if (!allows_wrong_clocks_) return false;
  ExtendRun(number);
  return run_.length < kMaxAmbiguousRunLength || !run_.IsAmbiguous();
}

bool TimeParser::NumberRun::IsAmbiguous() const {
  if (has_distinct_numbers && 2 * excessive_number_count > length) return true;
  return std::ranges::any_of(matches_by_format, [&](const auto& entry) {
    return entry.second.has_adjacent_days && 2 * entry.second.count > length;
  });
}

void TimeParser::ExtendRun(int64_t number) {
  ++run_.length;
  if (last_unix_time_ &&
      ExceedsAnyClock(static_cast<double>(number), static_cast<double>(*last_unix_time_))) {
    if (++run_.excessive_number_count == 1) run_.first_number = number;
    run_.has_distinct_numbers |= number != run_.first_number;
  }
  // An open side of the window ends a year from the log's own times.
  constexpr RowTime kYear = 366 * kMicrosecondsPerDay;
  TimeWindow window = window_;
  if (last_unix_time_) {
    const RowTime log_time = std::clamp(TimeParser().ConvertInteger(*last_unix_time_).value_or(0),
                                        window.since, window.until);
    if (window.since == INT64_MIN) window.since = log_time - kYear;
    if (window.until == INT64_MAX) window.until = log_time + kYear;
  }
  const auto add_match = [&](std::string_view format, std::optional<RowTime> time,
                             RowTime duration = 0) {
    if (!time) return;
    NumberRun::FormatMatches& matches = run_.matches_by_format[format];
    ++matches.count;
    if (!window.Overlaps(*time - kMicrosecondsPerDay, *time + duration + kMicrosecondsPerDay))
      return;
    const int64_t day = *time / kMicrosecondsPerDay;
    const auto other_day = matches.days_in_window.lower_bound(day - 1);
    matches.has_adjacent_days |= other_day != matches.days_in_window.end() && *other_day <= day + 1;
    matches.days_in_window.insert(day);
  };
  const auto convert_number = [](std::string_view format, int64_t value) {
    return TimeParser(std::nullopt, format).ConvertInteger(value);
  };
  if (number >= 10'00'00'00'00'00 && number < 100'00'00'00'00'00) {
    add_match("%y%m%d%H%M%S", convert_number("%Y%m%d%H%M%S", number + 2000'00'00'00'00'00));
  }
  // Of a date such as 31012027, with or without a time of day, only the year is certain.
  for (const auto& [format, divisor] :
       {std::pair("%d%m%Y", 1), {"%d%m%Y%H%M", 1'00'00}, {"%d%m%Y%H%M%S", 1'00'00'00}}) {
    if (const int64_t date = number / divisor; date >= 1'01'0000 && date < kSmallUnixTimeLimit) {
      add_match(format, convert_number("%Y", date % 10'000), kYear);
    }
  }
  if (number >= kSmallUnixTimeLimit) return;
  for (const InferredFormat& format : kInferredFormats) {
    if (format.name != kSmallUnixTimes && number >= format.min_number &&
        number < format.end_number) {
      add_match(format.name, convert_number(format.name, number));
    }
  }
  // Every number is a valid count of these units, so it matches only near the window.
  for (const auto& [unit, count_per_day] : {std::pair("hours", 24), std::pair("minutes", 1440)}) {
    const RowTime time = number * (kMicrosecondsPerDay / count_per_day);
    if (IsPlausibleUnixTime(time / 1'000'000) && window.Overlaps(time - kYear, time + kYear)) {
      add_match(unit, time);
    }
  }
  // A year that is followed by the number of a day or a week.
  for (const auto& [format, base, day_count] : {std::tuple("%Y%j", 1000, 1), {"%G%V", 100, 7}}) {
    const RowTime duration = day_count * kMicrosecondsPerDay;
    const RowTime offset = (number % base - 1) * duration;
    if (const auto year = convert_number("%Y", number / base); year && offset < kYear) {
      add_match(format, *year + offset - duration / 2, 2 * duration);
    }
  }
  if (number >= 10'00'00 && number < 1'01'0000) {
    add_match("%y%m%d", convert_number("%Y%m%d", number + 2000'00'00));
  }
}

std::optional<RowTime> TimeParser::ApplyPattern(std::string_view text) {
  if (text != last_text_) {
    last_text_ = text;
    last_time_ = MatchPattern(pattern_, text);
  }
  return last_time_;
}

}  // namespace dsgd
