#include "io/csv_id.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/number_parser.h"

namespace dsgd {

std::string_view RemoveZeroFraction(std::string_view text) {
  const size_t point = text.find_last_not_of('0');
  if (!text.ends_with('0') || point == std::string_view::npos) return text;
  // The comma of 1,000 may separate thousands.
  const bool is_decimal_comma = text[point] == ',' && text.size() - point != 4;
  return text[point] == '.' || is_decimal_comma ? text.substr(0, point) : text;
}

bool HasZeroFraction(std::string_view text) {
  const std::string_view integer = RemoveZeroFraction(text);
  return integer.size() < text.size() && IdView::FromText(integer).kind != IdKind::kText;
}

bool IsNullMarker(std::string_view text) {
  static constexpr std::array<std::string_view, 10> kMarkers = {
      "NA", "N/A", "#N/A", "<NA>", "NaN", "nan", "null", "NULL", "None", "\\N"};
  return text.size() <= 4 && std::ranges::count(kMarkers, text) > 0;
}

bool IsRoundedFloat(std::string_view text) {
  const bool has_exponent =
      text.find_first_of("eE") != text.npos && text.find_first_of(".,+") != text.npos;
  if (!has_exponent && RemoveZeroFraction(text) == text) return false;
  double number = 0;
  const bool is_number = text.find(',') == text.npos
                             ? ParseWholeText(text, number)
                             : ParseWholeText(absl::StrReplaceAll(text, {{",", "."}}), number);
  return is_number && (has_exponent || std::abs(number) >= 0x1p53);
}

bool IsPlainId(std::string_view text) {
  bool may_be_float = false;
  char previous = 0;
  for (const char byte : text) {
    if (byte == '.' || byte == '+') {
      may_be_float = true;
    } else if (!absl::ascii_isalnum(byte) && byte != '-' && byte != '_' && byte != '/' &&
               byte != '@' && (byte != ':' || previous == ':')) {  // "::" is a separator.
      return false;
    }
    previous = byte;
  }
  return !may_be_float || (RemoveZeroFraction(text) == text && !IsRoundedFloat(text));
}

std::string ParseCsvId(const std::string& text) {
  CsvTokenizer tokenizer(std::string(1, '\0'), Quoting::kStandard);
  const std::string line = text + '\n';
  const CsvRow row = tokenizer.ParseRow(line);
  if (row.status != CsvRowStatus::kValid || row.fields.size() != 1 || row.text != line) return text;
  return CsvIdParser(/*is_numeric=*/true).ParseId(row.fields[0]).ToText();
}

}  // namespace dsgd
