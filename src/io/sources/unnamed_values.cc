#include "io/sources/unnamed_values.h"

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "io/sources/row_collector.h"
#include "io/time_parser.h"

namespace dsgd {

bool AreMostlyNumbers(std::span<const std::string> fields) {
  static const std::regex grouped_digits("[1-9][0-9]{0,2}(([,' ]|\u00A0|\u202F)[0-9]{3}){1,3}");
  const auto is_number = [](const std::string& field) {
    return ParseValue(field) || std::regex_match(field, grouped_digits);
  };
  return 2 * std::ranges::count_if(fields, is_number) > std::ssize(fields);
}

bool MayBeCounts(std::span<const std::string> fields) {
  return InferTimeFormat(fields) == kSmallUnixTimes &&
         std::ranges::count_if(fields, [](auto& field) { return ParseValue(field) == 1; }) > 1;
}

void RefuseTimesAsValues(const InputLayout& layout, const LayoutRequest& request,
                         bool is_sample_full,
                         const std::function<std::vector<std::string>(int)>& read_sample) {
  constexpr double kMinUnixTime = 1e8;
  const int column = layout.column_indexes(kValueRole);
  if (request.options.value_column || column == kNoColumn) return;
  const std::vector<std::string> fields = read_sample(column);
  const std::string format = InferTimeFormat(fields);
  TimeParser parser(std::nullopt, format);
  const auto is_large = [](auto& field) { return ParseValue(field).value_or(0) >= kMinUnixTime; };
  const auto is_time = [&](auto& field) { return parser.ParseText(field).has_value(); };
  // A few counts may be in the range of years or day counts by chance, but not a whole sample.
  const bool has_times =
      IsUncertainTimeFormat(format)
          ? format != kSmallUnixTimes && is_sample_full && std::ranges::all_of(fields, is_time)
          : !format.empty() || 2 * std::ranges::count_if(fields, is_large) > std::ssize(fields);
  if (!has_times) return;
  throw Error(ErrorCode::kInvalidInput,
              "{0}: column {1} looks like {2}; set --value-column to {1} if it holds "
              "values, or with --objective plays to \"none\" to count each row as 1",
              request.location, column,
              format.empty() || format == kUnixTimes ? "Unix timestamps" : "dates");
}

}  // namespace dsgd
