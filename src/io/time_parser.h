// Converts the text and the numbers of a time column or partition key to times
// (journal/design/time-formats.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/row_time.h"

namespace dsgd {

namespace proto::input {
class TimeEvidence;
}

// Parses text with the year first or the month's name, which has one reading.
std::optional<RowTime> ParseCalendarTime(std::string_view text);

// Returns whether `number` is a time of a plausible year in any of the listed formats.
bool FitsTimeFormat(double number);

// Throws kInvalidInput unless exactly one listed format fits all times that `evidence` covers.
void CheckTimeFormat(const proto::input::TimeEvidence& evidence);

// One value of --time-format. Not thread-safe.
class TimeFormat {
 public:
  // Throws kInvalidArgument if `name` is no unit or supported pattern.
  explicit TimeFormat(std::string_view name);

  bool IsUnit() const { return unit_index_.has_value(); }
  bool IsNumeric() const { return IsUnit() || digit_count_ > 0; }

  std::optional<RowTime> ConvertNumber(int64_t whole, double fraction);
  // Requires a pattern.
  std::optional<RowTime> ApplyPattern(std::string_view text);

 private:
  std::optional<size_t> unit_index_;
  std::string pattern_;     // For absl::ParseTime.
  size_t digit_count_ = 0;  // Of a pattern that gives only digits.
  // Consecutive rows often have the same time.
  std::string last_text_;
  std::optional<RowTime> last_time_;
};

// A time without a zone is in UTC. The conversions return nothing for a value that does not have
// the format. Not thread-safe.
class TimeParser {
 public:
  // `option` is --time-format. Without it, each value is read in the one listed format that it can
  // have, and the results are valid only if CheckTimeFormat accepts the evidence of all values.
  explicit TimeParser(const std::optional<std::string>& option);

  // `text` may be a number.
  std::optional<RowTime> ParseText(std::string_view text);
  std::optional<RowTime> ConvertInteger(int64_t number) {
    if (number < usual_.min_number || number >= usual_.end_number) return ConvertParts(number, 0.0);
    uses_[usual_.format_index].AddNumber(number);
    return number * usual_.multiplier;
  }
  std::optional<RowTime> ConvertFloat(double number);

  // Returns whether each number between two valid ones has a time between theirs.
  bool IsMonotonic(int64_t first, int64_t last);

  // Completes "the time ... " for `text`, which was not converted.
  std::string DescribeMismatch(std::string_view text) const;

  // Returns the evidence of the values that were converted. `location` identifies their input, and
  // `is_rating` is set for that of --with-ratings.
  proto::input::TimeEvidence GetEvidence(const std::string& location, bool is_rating) const;

 private:
  struct FormatUse {
    void AddNumber(int64_t number) {
      ++row_count;
      min_number = std::min(min_number, number);
    }

    uint64_t row_count = 0;
    int64_t min_number = INT64_MAX;
  };

  // Unix times that need only a multiplication, once no look-alike is left.
  struct UsualRange {
    int64_t min_number = 0;
    int64_t end_number = 0;
    int64_t multiplier = 0;
    size_t format_index = 0;
  };

  std::optional<RowTime> ConvertParts(int64_t whole, double fraction);
  std::optional<RowTime> ConvertListed(size_t index, int64_t whole, double fraction);
  // Sets last_index_ to the format of the result.
  std::optional<RowTime> InferTime(int64_t whole, double fraction);

  std::optional<std::string> option_;
  std::vector<TimeFormat> formats_;  // That of the option, or else the listed ones.
  std::vector<FormatUse> uses_;      // By listed format; the last is that of text.
  uint32_t fitting_look_alikes_;     // A bit for each that fits all numbers so far.
  size_t last_index_ = 0;
  UsualRange usual_;
};

}  // namespace dsgd
