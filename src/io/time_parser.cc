#include "io/time_parser.h"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
// Its ISO 8601 parser is inline, so the executable does not need Arrow's library for it.
#include <arrow/util/value_parsing.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <functional>

#include "base/error.h"
#include "base/number_parser.h"
#include "io/content_evidence.pb.h"

namespace dsgd {
namespace {

using proto::input::TimeEvidence;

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

constexpr RowTime GetYearStart(int year) {
  return std::chrono::sys_days(std::chrono::year(year) / 1 / 1).time_since_epoch().count() *
         kMicrosecondsPerDay;
}

struct ListedFormat {
  std::string_view name;
  RowTime plausible_end = GetYearStart(2060);
  RowTime plausible_start = GetYearStart(1991);  // .NET's ticks would be nanoseconds of 1990.
};

// The %y%m%d%H%M of 2026 on would be later Unix seconds.
constexpr RowTime kPlausibleUnixEnd = GetYearStart(2050);
// Some Unix times between these are also calendar digits, such as 2027013118. They count as those.
constexpr RowTime kCalendarOverlapStart = GetYearStart(2033);
constexpr RowTime kCalendarOverlapEnd = GetYearStart(2036);

// Within their plausible years, no number fits two of the first kInferredFormatCount formats. So a
// split converts its rows without knowing the others. The rest are look-alikes of those: they are
// never read without the option, and only make an input ambiguous.
constexpr size_t kUnixFormatCount = 4;  // They are in the order of kTimeUnits.
constexpr size_t kInferredFormatCount = 13;
constexpr std::array<ListedFormat, 19> kListedFormats = {{
    {"s", kPlausibleUnixEnd},
    {"ms", kPlausibleUnixEnd},
    {"us", kPlausibleUnixEnd},
    {"ns", kPlausibleUnixEnd},
    {"days"},
    {"excel"},
    {"%Y"},
    {"%Y%m"},
    {"%Y%m%d"},
    {"%Y%m%d%H"},
    {"%Y%m%d%H%M"},
    {"%Y%m%d%H%M%S"},
    {"%Y%m%d%H%M%S%f"},
    {.name = "%y%m%d", .plausible_start = GetYearStart(2010)},  // Day counts have 5 digits.
    {"%y%m%d%H"},
    {"%y%m%d%H%M"},
    {"%y%m%d%H%M%S"},
    {"%d%m%Y%H%M%S"},
    {"%m%d%Y%H%M%S"},
}};
// The format of ParseCalendarTime.
constexpr size_t kTextFormat = kListedFormats.size();
constexpr uint32_t kLookAlikeFormats = (1U << kTextFormat) - (1U << kInferredFormatCount);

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

constexpr absl::CivilSecond kProbeTime(2027, 11, 23, 17, 48, 39);

std::string FormatProbeTime(const std::string& pattern) {
  const absl::TimeZone utc = absl::UTCTimeZone();
  return absl::FormatTime(pattern, absl::FromCivil(kProbeTime, utc), utc);
}

// A pattern must give a time from its year down to some field. Abseil parses but ignores a zone's
// name, the day of the year and the ISO week.
bool IsSupportedPattern(const std::string& pattern) {
  const auto has_field = [&](const char* field) { return pattern.find(field) != pattern.npos; };
  if (has_field("%Z") && !has_field("%Ez")) return false;
  const absl::TimeZone utc = absl::UTCTimeZone();
  const std::string text = FormatProbeTime(pattern);
  const std::optional<RowTime> match = MatchPattern(pattern, text);
  if (!match) return false;
  const absl::Time time = absl::FromUnixMicros(*match);
  const std::array<absl::CivilSecond, 6> truncations = {
      absl::CivilYear(kProbeTime), absl::CivilMonth(kProbeTime),  absl::CivilDay(kProbeTime),
      absl::CivilHour(kProbeTime), absl::CivilMinute(kProbeTime), kProbeTime};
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

std::optional<RowTime> ParseIsoTime(std::string_view text) {
  RowTime time = 0;
  return arrow::internal::ParseTimestampISO8601(text.data(), text.size(), arrow::TimeUnit::MICRO,
                                                &time)
             ? std::optional(time)
             : std::nullopt;
}

bool IsPlausible(std::optional<RowTime> time, size_t format_index) {
  const ListedFormat& format = kListedFormats[format_index];
  return time && *time >= format.plausible_start && *time < format.plausible_end;
}

const std::vector<TimeFormat>& GetListedFormats() {
  static const std::vector<TimeFormat> formats = [] {
    std::vector<TimeFormat> result;
    result.reserve(kListedFormats.size());
    for (const ListedFormat& format : kListedFormats) result.emplace_back(format.name);
    return result;
  }();
  return formats;
}

std::optional<std::string_view> FindFittingFormat(double number) {
  if (!(std::abs(number) < 0x1p63)) return std::nullopt;
  for (size_t index = 0; index < kListedFormats.size(); ++index) {
    TimeFormat format = GetListedFormats()[index];
    if (IsPlausible(format.ConvertNumber(static_cast<int64_t>(number), 0.0), index)) {
      return kListedFormats[index].name;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<RowTime> ParseCalendarTime(std::string_view text) {
  if (const auto time = ParseIsoTime(text)) return time;
  if (double number = 0; ParseWholeText(text, number)) return std::nullopt;
  static const std::vector<std::string> patterns = ListCalendarPatterns();
  thread_local size_t last_index = 0;  // Consecutive rows usually have the same form.
  for (size_t attempt = 0; attempt < patterns.size(); ++attempt) {
    if (const auto match = MatchPattern(patterns[last_index], text)) return match;
    last_index = (last_index + 1) % patterns.size();
  }
  return std::nullopt;
}

bool FitsTimeFormat(double number) { return FindFittingFormat(number).has_value(); }

void CheckTimeFormat(const TimeEvidence& evidence) {
  const auto& uses = evidence.uses_by_format();
  std::vector<uint32_t> formats;  // Those of numbers, the most frequent first.
  for (uint32_t format = 0; format < kInferredFormatCount; ++format) {
    if (uses.contains(format)) formats.push_back(format);
  }
  std::ranges::stable_sort(formats, std::greater(),
                           [&](uint32_t format) { return uses.at(format).row_count(); });
  const uint32_t look_alikes = kLookAlikeFormats & ~evidence.excluded_formats();
  if (formats.empty() || (uses.size() == 1 && look_alikes == 0)) return;
  const auto describe_use = [&](uint32_t format) {
    return fmt::format("{} fits {}", uses.at(format).min_number(), kListedFormats[format].name);
  };
  const std::string subject = fmt::format("{}: the times of this input", evidence.location());
  const std::string_view name = kListedFormats[formats[0]].name;
  if (uses.size() == 1) {
    throw Error(ErrorCode::kInvalidInput, "{0} all fit two formats; set {1} {2} or {1} {3}",
                subject, evidence.option_name(), name,
                kListedFormats[std::countr_zero(look_alikes)].name);
  }
  throw Error(ErrorCode::kInvalidInput,
              "{} have several formats: {}, but {}; give each format as a separate input, or set "
              "{} {} to read all numbers in that one",
              subject, describe_use(formats[0]),
              formats.size() > 1 ? describe_use(formats[1]) : "others are text",
              evidence.option_name(), name);
}

TimeFormat::TimeFormat(std::string_view name) {
  if (const auto unit = std::ranges::find(kTimeUnits, name, &TimeUnit::name);
      unit != kTimeUnits.end()) {
    unit_index_ = unit - kTimeUnits.begin();
    return;
  }
  pattern_ = TranslatePattern(name);
  if (!IsSupportedPattern(pattern_)) {
    throw Error(ErrorCode::kInvalidArgument,
                "--time-format is {:?}; expected s, ms, us, ns, days, excel, or a strptime pattern "
                "such as %d/%m/%Y that has every field from the year down to its smallest, no %j "
                "or %V, %I only beside %p, and %Z only beside %z",
                name);
  }
  const std::string text = FormatProbeTime(pattern_);
  if (text.find_first_not_of("0123456789") == text.npos) digit_count_ = text.size();
}

std::optional<RowTime> TimeFormat::ApplyPattern(std::string_view text) {
  if (text == last_text_) return last_time_;
  last_text_ = text;
  // A number loses the leading zero of its first field. Abseil would take one digit for any field.
  const bool lacks_zero = text.size() + 1 == digit_count_ && !pattern_.starts_with("%E4Y");
  const std::string padded = lacks_zero ? '0' + last_text_ : last_text_;
  last_time_ = padded.size() < digit_count_ ? std::nullopt : MatchPattern(pattern_, padded);
  return last_time_;
}

std::optional<RowTime> TimeFormat::ConvertNumber(int64_t whole, double fraction) {
  if (!unit_index_) {
    return fraction == 0 && whole >= 0 ? ApplyPattern(std::to_string(whole)) : std::nullopt;
  }
  if (whole == INT64_MIN) return std::nullopt;  // pandas writes a missing time so.
  const TimeUnit& unit = kTimeUnits[*unit_index_];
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

TimeParser::TimeParser(const std::optional<std::string>& option)
    : option_(option),
      formats_(option ? std::vector{TimeFormat(*option)} : GetListedFormats()),
      uses_(kTextFormat + 1),
      fitting_look_alikes_(kLookAlikeFormats) {}

std::optional<RowTime> TimeParser::ParseText(std::string_view text) {
  if (text.empty()) return std::nullopt;
  if (option_ && !formats_[0].IsUnit()) {
    const std::optional<RowTime> time = formats_[0].ApplyPattern(text);
    if (time || !formats_[0].IsNumeric()) return time;
  }
  if (int64_t number = 0; ParseWholeText(text, number)) return ConvertInteger(number);
  if (const auto time = ParseCalendarTime(text)) {
    ++uses_[kTextFormat].row_count;
    return time;
  }
  double number = 0;
  return ParseWholeText(text, number) ? ConvertFloat(number) : std::nullopt;
}

std::optional<RowTime> TimeParser::ConvertFloat(double number) {
  if (!(std::abs(number) < 0x1p63)) return std::nullopt;
  const double whole = std::floor(number);
  return ConvertParts(static_cast<int64_t>(whole), number - whole);
}

std::optional<RowTime> TimeParser::ConvertListed(size_t index, int64_t whole, double fraction) {
  const std::optional<RowTime> time = formats_[index].ConvertNumber(whole, fraction);
  if (!IsPlausible(time, index)) return std::nullopt;
  if (index < kUnixFormatCount && time >= kCalendarOverlapStart && time < kCalendarOverlapEnd) {
    for (size_t other = kUnixFormatCount; other < kInferredFormatCount; ++other) {
      if (IsPlausible(formats_[other].ConvertNumber(whole, fraction), other)) return std::nullopt;
    }
  }
  return time;
}

std::optional<RowTime> TimeParser::InferTime(int64_t whole, double fraction) {
  if (const auto time = ConvertListed(last_index_, whole, fraction)) return time;
  for (size_t index = 0; index < kInferredFormatCount; ++index) {
    if (const auto time = ConvertListed(index, whole, fraction)) {
      last_index_ = index;
      return time;
    }
  }
  return std::nullopt;
}

std::optional<RowTime> TimeParser::ConvertParts(int64_t whole, double fraction) {
  if (option_) return formats_[0].ConvertNumber(whole, fraction);
  const std::optional<RowTime> time = InferTime(whole, fraction);
  if (!time) return std::nullopt;
  uses_[last_index_].AddNumber(whole);
  for (uint32_t rest = fitting_look_alikes_; rest != 0; rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    if (!ConvertListed(index, whole, fraction)) fitting_look_alikes_ &= ~(1U << index);
  }
  if (fitting_look_alikes_ == 0 && usual_.multiplier == 0 && last_index_ < kUnixFormatCount &&
      kTimeUnits[last_index_].divisor == 1) {
    const int64_t multiplier = kTimeUnits[last_index_].multiplier;
    usual_ = {kListedFormats[last_index_].plausible_start / multiplier,
              kCalendarOverlapStart / multiplier, multiplier, last_index_};
  }
  return time;
}

bool TimeParser::IsMonotonic(int64_t first, int64_t last) {
  if (option_) return formats_[0].IsUnit();
  return InferTime(first, 0.0) && ConvertListed(last_index_, last, 0.0);
}

std::string TimeParser::DescribeMismatch(std::string_view text) const {
  if (option_) return fmt::format("does not match --time-format {:?}", *option_);
  double number = 0;
  if (!ParseWholeText(text, number)) {
    return "is not a date with the year first or the month's name; set --time-format to a strptime "
           "pattern such as %d/%m/%Y";
  }
  const auto use = std::ranges::max_element(uses_.begin(), uses_.begin() + kInferredFormatCount, {},
                                            &FormatUse::row_count);
  const std::optional<std::string_view> format =
      use->row_count > 0 ? kListedFormats[use - uses_.begin()].name : FindFittingFormat(number);
  return fmt::format(
      "is no Unix time from 1991 to 2049, nor a day count or date from 1991 to 2059; set "
      "--time-format {}",
      format.value_or("to s, ms, us, ns, days, excel, or a strptime pattern such as %d%m%Y"));
}

TimeEvidence TimeParser::GetEvidence(const std::string& location, bool is_rating) const {
  TimeEvidence evidence;
  evidence.set_location(location);
  evidence.set_option_name(is_rating ? "--ratings-time-format" : "--time-format");
  for (uint32_t format = 0; format < uses_.size(); ++format) {
    if (uses_[format].row_count == 0) continue;
    TimeEvidence::FormatUse& use = (*evidence.mutable_uses_by_format())[format];
    use.set_row_count(uses_[format].row_count);
    use.set_min_number(uses_[format].min_number);
  }
  evidence.set_excluded_formats(kLookAlikeFormats & ~fitting_look_alikes_);
  return evidence;
}

}  // namespace dsgd
