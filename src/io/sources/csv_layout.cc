#include "io/sources/csv_layout.h"

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include "base/error.h"
#include "io/csv_id.h"
#include "io/csv_tokenizer.h"
#include "io/sources/row_collector.h"

namespace dsgd {
namespace {

// In order of preference. A semicolon precedes a comma, which may then be a decimal comma.
constexpr std::array<std::string_view, 6> kSeparators = {"\t", ";", "|", "::", ",", " "};
// March 1973. No rating or play count is as large in every row.
constexpr double kMinUnixTime = 1e8;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidInput;

struct OtherFormat {
  std::string_view prefix;
  std::string_view description;
};

constexpr std::array<OtherFormat, 11> kOtherFormats = {{
    {"\xFF\xFE", "UTF-16 text"},
    {"\xFE\xFF", "UTF-16 text"},
    {"%%MatrixMarket", "Matrix Market"},
    {"{\"", "JSON or JSON Lines"},
    {"[{", "JSON"},
    {"PK\x03\x04", "a ZIP archive or an Excel workbook"},
    {"BZh9", "compressed with bzip2"},
    {"\x28\xB5\x2F\xFD", "compressed with Zstandard"},
    {"\3757zXZ", "compressed with xz"},
    {"Obj\x01", "Avro"},
    {"ARROW1", "Arrow IPC (Feather)"},
}};

void RejectOtherFormats(std::string_view head, const std::string& location) {
  if (head.starts_with(kByteOrderMark)) head.remove_prefix(kByteOrderMark.size());
  const auto format = std::ranges::find_if(
      kOtherFormats, [&](const OtherFormat& other) { return head.starts_with(other.prefix); });
  if (format == kOtherFormats.end() && head.find('\0') == std::string_view::npos) return;
  throw Error(kInvalid, "{}: the file is {}; convert it to Parquet, or UTF-8 CSV (plain or gzip)",
              location, format == kOtherFormats.end() ? "binary (NUL bytes)" : format->description);
}

struct SampleRow {
  std::vector<std::string> fields;
  size_t end_offset = 0;
  size_t number = 0;
};

// The first rows that are not blank, as one separator divides them.
struct Sample {
  std::string separator;
  std::vector<SampleRow> rows;
  size_t column_count = 0;  // The most frequent field count above 1.
  size_t matching_row_count = 0;
};

Sample ParseSample(std::string_view head, std::string_view separator, const InputOptions& options) {
  const std::string_view text = RemovePartialLine(head);
  Sample sample{.separator = std::string(separator)};
  CsvTokenizer tokenizer(sample.separator, options.quoting.value_or(Quoting::kStandard));
  CsvTokenizer line_tokenizer(sample.separator, Quoting::kNone);
  std::map<size_t, size_t> frequencies;
  for (size_t offset = 0, number = 1; offset < text.size() && sample.rows.size() < kSampleRowCount;
       ++number) {
    CsvRow row = tokenizer.ParseRow(text.substr(offset));
    // The reader reports a stray quote, with its row.
    if (row.status != CsvRowStatus::kValid) row = line_tokenizer.ParseRow(text.substr(offset));
    offset += row.text.size();
    if (row.IsBlank()) continue;
    SampleRow& sampled = sample.rows.emplace_back(SampleRow{{}, offset, number});
    for (const CsvField& field : row.fields) sampled.fields.emplace_back(field.text);
    if (row.fields.size() > 1) ++frequencies[row.fields.size()];
  }
  for (const auto [column_count, row_count] : frequencies) {
    if (row_count < sample.matching_row_count) continue;
    sample.column_count = column_count;
    sample.matching_row_count = row_count;
  }
  return sample;
}

// Returns the sample for the separator that gives the most rows of equal width.
Sample ChooseSeparator(std::string_view head, const LayoutRequest& request) {
  RejectOtherFormats(head, request.location);
  if (request.options.separator)
    return ParseSample(head, GetSeparator(request.options), request.options);
  Sample best;
  for (const std::string_view separator : kSeparators) {
    if (head.find(separator) == std::string_view::npos) continue;
    Sample sample = ParseSample(head, separator, request.options);
    // Spaces also occur in text and timestamps, so they must fit far better.
    const bool is_better = separator == " "
                               ? sample.matching_row_count > 2 * best.matching_row_count
                               : std::pair(sample.matching_row_count, sample.column_count) >
                                     std::pair(best.matching_row_count, best.column_count);
    if (is_better) best = std::move(sample);
  }
  return best;
}

bool IsNumber(const std::string& field) { return ParseValue(field).has_value(); }

bool IsMissingValue(const std::string& field) { return field.empty() || IsNullMarker(field); }

// Spreadsheets pad a title to the table's width with empty fields.
bool IsTableRow(const SampleRow& row, size_t column_count) {
  return row.fields.size() == column_count &&
         std::ranges::count(row.fields, "") + 1 < std::ssize(row.fields);
}

template <typename Predicate>
size_t CountFields(std::span<const SampleRow> rows, size_t column, Predicate matches) {
  return std::ranges::count_if(rows, [&](const SampleRow& row) {
    return column < row.fields.size() && matches(row.fields[column]);
  });
}

bool IsMostlyNumeric(std::span<const SampleRow> rows, size_t column) {
  const size_t count = CountFields(rows, column, IsNumber);
  return count > 0 && 2 * count >= rows.size();
}

struct Header {
  std::optional<size_t> index;  // In Sample::rows. Rows above a header are a title.
  bool is_ambiguous = false;
};

// What a field indicates about its row, in order of strength. A row is a header if the strongest
// evidence among its fields is a name.
enum class Evidence : uint8_t {
  kNone,
  kTextWithDigits,
  kNameAboveNumbers,
  kMissingOrRepeatedValue,
  kKnownName,
  kNumber,
};

bool IsHeader(Evidence evidence) {
  return evidence == Evidence::kNameAboveNumbers || evidence == Evidence::kKnownName;
}

Evidence ClassifyField(const std::string& field, size_t column,
                       std::span<const SampleRow> later_rows) {
  if (IsNumber(field)) return Evidence::kNumber;
  const bool is_repeated =
      CountFields(later_rows, column, [&](auto& other) { return other == field; }) > 0;
  // pandas leaves its index unnamed.
  if (column == 0 && field.empty() && !is_repeated) return Evidence::kNone;
  if (is_repeated || IsMissingValue(field)) return Evidence::kMissingOrRepeatedValue;
  if (IsMostlyNumeric(later_rows, column)) return Evidence::kNameAboveNumbers;
  const bool has_digits = field.find_first_of("0123456789") != std::string::npos;
  return has_digits ? Evidence::kTextWithDigits : Evidence::kNone;
}

Evidence ClassifyRow(const Sample& sample, size_t index, const InputOptions& options) {
  const std::vector<std::string>& fields = sample.rows[index].fields;
  const auto later_rows = std::span(sample.rows).subspan(index + 1);
  Evidence evidence = HasKnownColumnNames(fields, options) ? Evidence::kKnownName : Evidence::kNone;
  for (size_t column = 0; column < fields.size(); ++column) {
    evidence = std::max(evidence, ClassifyField(fields[column], column, later_rows));
  }
  return evidence;
}

// The candidate is the first row of the table's width. A title may have that width too, so a row of
// known names takes precedence if it precedes the first number.
std::optional<size_t> FindHeaderCandidate(const Sample& sample, const InputOptions& options) {
  std::optional<size_t> candidate;
  for (size_t index = 0; index < sample.rows.size() && sample.column_count > 0; ++index) {
    const SampleRow& row = sample.rows[index];
    const Evidence evidence = ClassifyRow(sample, index, options);
    if (evidence == Evidence::kKnownName && row.fields.size() >= sample.column_count) return index;
    if (!IsTableRow(row, sample.column_count)) continue;
    candidate = candidate.value_or(index);
    // Rows without a value column have no numbers to tell them from a title.
    if (evidence == Evidence::kNumber || sample.column_count == 2) break;
  }
  return candidate;
}

Header FindHeader(const Sample& sample, const LayoutRequest& request) {
  const InputOptions& options = request.options;
  const auto index = FindHeaderCandidate(sample, options);
  if (!index || options.has_header == false) return {};
  const Evidence evidence = ClassifyRow(sample, *index, options);
  if (IsHeader(evidence)) return {index};
  if (!options.has_header.has_value()) {
    return {.is_ambiguous = evidence == Evidence::kNone && !options.user_column};
  }
  // Above a row of data, the supposed title may be a header of another width.
  if (*index > 0 && evidence != Evidence::kNone) {
    throw Error(kInvalid,
                "{}, row {}: --header is set, but the row does not name the {} columns; correct "
                "it, or remove it if it is a title",
                request.location, sample.rows[*index - 1].number, sample.column_count);
  }
  return {index};
}

std::span<const SampleRow> GetDataRows(const Sample& sample, const Header& header) {
  return std::span(sample.rows).subspan(header.index ? *header.index + 1 : 0);
}

InputLayout SelectCsvColumns(const Sample& sample, const Header& header,
                             const LayoutRequest& request) {
  const auto* names = header.index ? &sample.rows[*header.index].fields : nullptr;
  std::vector<ColumnDescription> columns(names ? names->size() : sample.column_count);
  for (size_t column = 0; column < columns.size(); ++column) {
    columns[column] = {names ? (*names)[column] : std::to_string(column),
                       IsMostlyNumeric(GetDataRows(sample, header), column)};
  }
  const size_t column_count = columns.size();
  // A separator at the end of every row adds no column to choose from.
  if (!names && column_count > 3 &&
      CountFields(sample.rows, column_count - 1, [](auto& field) { return !field.empty(); }) == 0) {
    columns.pop_back();
  }
  InputLayout layout = SelectColumns(columns, request);
  layout.set_separator(sample.separator);
  layout.set_column_count(column_count);
  return layout;
}

void RejectTimesAsValues(std::span<const SampleRow> rows, int column, const std::string& location) {
  const auto is_time = [](auto& field) { return ParseValue(field).value_or(0) >= kMinUnixTime; };
  if (2 * CountFields(rows, column, is_time) <= rows.size()) return;
  throw Error(kInvalid,
              "{0}: column {1} looks like Unix timestamps; set --value-column to {1} if it holds "
              "values, or with --objective plays to \"none\" to count each row as 1",
              location, column);
}

bool HasOnlyWholeNumbers(std::span<const SampleRow> rows, const InputLayout& layout, int role) {
  return std::ranges::all_of(rows, [&](const SampleRow& row) {
    if (row.fields.size() != layout.column_count()) return true;
    const std::string& id = row.fields[layout.column_indexes(role)];
    return IsMissingValue(id) || id == layout.column_names(role) ||
           IdView::FromText(RemoveZeroFraction(id)).kind != IdKind::kText;
  });
}

std::vector<std::string> ListFields(std::span<const SampleRow> rows, size_t column) {
  std::vector<std::string> fields;
  for (const SampleRow& row : rows) {
    if (column < row.fields.size()) fields.push_back(row.fields[column]);
  }
  return fields;
}

}  // namespace

bool HasCsvHeader(std::string_view head, const LayoutRequest& request) {
  return FindHeader(ChooseSeparator(head, request), request).index.has_value();
}

InputLayout DetectCsvLayout(std::string_view head, const LayoutRequest& request) {
  const InputOptions& options = request.options;
  const Sample sample = ChooseSeparator(head, request);
  if (sample.column_count == 0) {
    throw Error(kInvalid, "{}, row 1: {} has no separator ({}); set --separator", request.location,
                QuoteText(head.substr(0, head.find('\n'))),
                options.separator ? QuoteText(*options.separator)
                                  : "comma, tab, semicolon, '|', '::' or space");
  }
  const Header header = FindHeader(sample, request);
  if (header.is_ambiguous) {
    throw Error(kInvalid,
                "{}: it is ambiguous whether the row that starts with {} is a header; set "
                "--header or --no-header",
                request.location, QuoteText(sample.rows[0].fields[0]));
  }
  InputLayout layout = SelectCsvColumns(sample, header, request);
  const auto rows = GetDataRows(sample, header);
  const int value_column = layout.column_indexes(kValueRole);
  if (!layout.has_names() && !options.value_column && value_column != kNoColumn) {
    RejectTimesAsValues(rows, value_column, request.location);
  }
  layout.set_has_numeric_users(HasOnlyWholeNumbers(rows, layout, kUserRole));
  layout.set_has_numeric_items(HasOnlyWholeNumbers(rows, layout, kItemRole));
  if (const int column = layout.column_indexes(kTimeRole); column != kNoColumn) {
    layout.set_inferred_time_format(InferTimeFormat(ListFields(rows, column)));
  }
  return layout;
}

CsvLayout ApplyCsvLayout(std::string_view head, const InputLayout& input_layout,
                         const LayoutRequest& request) {
  const Sample sample = ChooseSeparator(head, request);
  const Header header = FindHeader(sample, request);
  if (!header.index) {
    if (!input_layout.separator().empty()) return {input_layout};
    throw Error(kInvalid,
                "{}: the file has no header, and its input has no CSV layout; give it as a "
                "separate input",
                request.location);
  }
  const SampleRow& row = sample.rows[*header.index];
  CsvLayout layout{SelectCsvColumns(sample, header, request), row.end_offset, row.number};
  CheckSameColumns(input_layout, layout.input);
  layout.input.set_has_numeric_users(input_layout.has_numeric_users());
  layout.input.set_has_numeric_items(input_layout.has_numeric_items());
  return layout;
}

bool IsBlankText(std::string_view head) {
  if (head.starts_with(kByteOrderMark)) head.remove_prefix(kByteOrderMark.size());
  return head.find_first_not_of(" \t\r\n,;") == std::string_view::npos;
}

}  // namespace dsgd
