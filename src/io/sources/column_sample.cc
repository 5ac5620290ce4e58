#include "io/sources/column_sample.h"

#include <algorithm>
#include <regex>

#include "io/csv_id.h"
#include "io/sources/row_collector.h"
#include "io/time_parser.h"

namespace dsgd {

bool IsMissingValue(std::string_view field) { return field.empty() || IsNullMarker(field); }

size_t CountNumbers(std::span<const std::string> fields) {
  static const std::regex grouped_digits("[1-9][0-9]{0,2}(([,' ]|\u00A0|\u202F)[0-9]{3}){1,3}");
  return std::ranges::count_if(fields, [](const std::string& field) {
    return ParseValue(field) || std::regex_match(field, grouped_digits);
  });
}

bool AreNumbers(std::span<const std::string> fields) {
  const size_t number_count = CountNumbers(fields);
  const size_t missing_count = std::ranges::count_if(fields, IsMissingValue);
  return number_count > 0 && 2 * number_count >= fields.size() - missing_count;
}

bool AreNumericTimes(std::span<const std::string> fields, bool includes_day_counts) {
  const auto is_time = [&](const std::string& field) {
    const double number = ParseValue(field).value_or(0);
    return (includes_day_counts || number >= 1e7) && FitsTimeFormat(number);
  };
  return 2 * std::ranges::count_if(fields, is_time) > std::ssize(fields);
}

}  // namespace dsgd
