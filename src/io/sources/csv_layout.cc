#include "io/sources/csv_layout.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <span>

#include "io/csv_id.h"
#include "io/csv_tokenizer.h"
#include "io/sources/file_system.h"
#include "io/sources/input_file.h"
#include "io/sources/row_collector.h"
#include "io/sources/unnamed_values.h"

namespace dsgd {
namespace {

// In order of preference. A semicolon precedes a comma, which may then be a decimal comma.
constexpr std::array<std::string_view, 7> kSeparators = {"\x01", "\t", ";", "|", "::", ",", " "};

CsvSample ParseSample(std::string_view head, std::string_view separator,
                      const InputOptions& options, size_t max_row_count = kSampleRowCount) {
  const std::string_view text = RemovePartialLine(head);
  CsvSample sample{.separator = std::string(separator)};
  CsvTokenizer tokenizer(sample.separator, options.quoting.value_or(Quoting::kStandard));
  CsvTokenizer line_tokenizer(sample.separator, Quoting::kNone);
  std::map<size_t, size_t> frequencies;
  for (size_t offset = 0, number = 1; offset < text.size() && sample.rows.size() < max_row_count;
       ++number) {
    CsvRow row = tokenizer.ParseRow(text.substr(offset));
    // The reader reports a stray quote, with its row.
    if (row.status != CsvRowStatus::kValid) row = line_tokenizer.ParseRow(text.substr(offset));
    offset += row.text.size();
    if (row.IsBlank()) continue;
    auto& fields = sample.rows.emplace_back(CsvSample::Row{{}, offset, number}).fields;
    for (const CsvField& field : row.fields) fields.emplace_back(field.text);
    if (row.fields.size() > 1) ++frequencies[row.fields.size()];
  }
  for (const auto [column_count, row_count] : frequencies) {
    if (row_count < sample.matching_row_count) continue;
    sample.column_count = column_count;
    sample.matching_row_count = row_count;
  }
  return sample;
}

bool IsNumber(const std::string& field) { return ParseValue(field).has_value(); }

// Returns whether `other` is a second reading of the rows that `best` divides. Ids such as
// auth0|5f7c hold '|' or '::', so more columns are no evidence for those two.
bool IsAlternativeReading(const CsvSample& other, const CsvSample& best) {
  if (other.separator == best.separator || other.matching_row_count < best.matching_row_count) {
    return false;
  }
  if (other.rows.empty() || best.rows.empty()) return false;
  // Ctrl-A also joins the lists in a field. One space may be that of a timestamp.
  if (best.separator == "\x01" && (other.separator != " " || other.column_count > 2)) return true;
  // Hadoop writes "user,item<TAB>count", and uniq -c writes "count user,item".
  if (best.column_count == 2 && other.column_count == 2) {
    if (other.separator == ",") return true;
    if (other.separator == " " && other.IsNumericColumn(0, 0) && !best.IsNumericColumn(0, 0))
      return true;
  }
  // No id holds a tab, or is the '|' of "1 | 2".
  const auto is_no_id = [&](auto& field) {
    return field.find('\t') != field.npos || field == best.separator;
  };
  if (std::ranges::any_of(other.rows.back().fields, is_no_id)) return false;
  // The comma of 1|2|3,5 is a decimal comma.
  if (other.separator == "," && other.column_count < best.column_count &&
      std::ranges::all_of(best.rows.back().fields, IsNumber)) {
    return false;
  }
  const bool is_space = other.separator == " ";
  const bool is_as_wide = other.column_count >= best.column_count;
  return best.separator == "|" || best.separator == "::" ? is_as_wide || !is_space
                                                         : is_as_wide && !is_space;
}

// The candidate under which the most rows have one width wins, and then the one with more columns.
CsvSample ChooseSeparator(std::string_view head, const LayoutRequest& request) {
  const InputOptions& options = request.options;
  RejectOtherFormats(head, request.location);
  if (options.separator) return ParseSample(head, GetSeparator(options), options);
  std::vector<CsvSample> candidates(1);
  for (const std::string_view separator : kSeparators) {
    if (head.find(separator) == std::string_view::npos) continue;
    candidates.push_back(ParseSample(head, separator, options));
  }
  CsvSample best = std::ranges::max(candidates, {}, [](const CsvSample& sample) {
    // Spaces also occur in text and timestamps, so they must fit over twice as many rows.
    return sample.separator == " " ? std::pair(sample.matching_row_count, size_t{0})
                                   : std::pair(2 * sample.matching_row_count, sample.column_count);
  });
  for (const CsvSample& other : candidates) {
    if (IsAlternativeReading(other, best)) best.alternative_separator = other.separator;
  }
  return best;
}

bool IsMissingValue(const std::string& field) { return field.empty() || IsNullMarker(field); }

// Returns whether `fields` are 0,1,2 or V1,V2 or _c0,_c1, as tools name columns by default.
bool AreNumberedNames(std::span<const std::string> fields) {
  if (fields.front().empty()) fields = fields.subspan(1);  // pandas leaves its index unnamed.
  if (fields.size() < 2 || fields[0].empty()) return false;
  const std::string prefix = fields[0].substr(0, fields[0].size() - 1);
  int number = !prefix.empty() && fields[0].ends_with('1') ? 1 : 0;
  return !HasDigit(prefix) && std::ranges::all_of(fields, [&](const std::string& field) {
    return field == prefix + std::to_string(number++);
  });
}

// The table's first row, and which of its two interpretations fit the rows below it.
struct TableStart {
  size_t row = 0;
  bool may_be_header = false;
  bool may_be_data = false;
};

// A name is not a number, is not missing and does not recur in its column. Data has no text in a
// numeric column. A row that fits neither is malformed data, and one that fits both is data if it
// has a digit.
TableStart ClassifyRow(const CsvSample& sample, size_t row) {
  const std::vector<std::string>& fields = sample.rows[row].fields;
  bool fits_columns = true;
  for (size_t column = 0; column < fields.size(); ++column) {
    const std::string& field = fields[column];
    const bool recurs = std::ranges::count(sample.ListFields(column, row + 1), field) > 0;
    if (column == 0 && field.empty() && !recurs) continue;  // pandas leaves its index unnamed.
    if (IsNumber(field) || IsMissingValue(field) || recurs)
      return {.row = row, .may_be_data = true};
    fits_columns = fits_columns && !sample.IsNumericColumn(column, row + 1);
  }
  return {row, !fits_columns || std::ranges::none_of(fields, HasDigit), fits_columns};
}

// Spreadsheets pad a title to the table's width with empty fields.
bool FillsColumns(const CsvSample& sample, const std::vector<std::string>& fields) {
  return fields.size() == sample.column_count &&
         fields.size() - std::ranges::count(fields, "") >= 2;
}

// Returns whether the row has names for the user and the item that no other kind of row repeats.
bool NamesBothIds(const CsvSample& sample, size_t row, const InputOptions& options) {
  const std::vector<std::string>& fields = sample.rows[row].fields;
  return std::ranges::all_of(std::array{kUserRole, kItemRole}, [&](ColumnRole role) {
    const auto name =
        std::ranges::find_if(fields, [&](auto& field) { return IsRoleName(field, role, options); });
    return name != fields.end() &&
           std::ranges::count(sample.ListFields(name - fields.begin(), 0), *name) ==
               std::ranges::count(sample.rows, fields, &CsvSample::Row::fields);
  });
}

// Throws if a row above `header_row` could be data: it fills the columns, and has no text in a
// column of numbers.
void CheckTitleRows(const CsvSample& sample, size_t header_row, const std::string& location) {
  for (const CsvSample::Row& row : sample.rows | std::views::take(header_row)) {
    const auto fits_column = [&](size_t column) {
      const std::string& field = row.fields[column];
      return IsNumber(field) || IsMissingValue(field) ||
             !sample.IsNumericColumn(column, header_row + 1);
    };
    if (FillsColumns(sample, row.fields) &&
        std::ranges::all_of(std::views::iota(size_t{0}, sample.column_count), fits_column)) {
      throw Error(
          kInvalid,
          "{0}, row {1}: it is ambiguous whether the row is data or a title above the header "
          "in row {2}; set --header to ignore the rows above row {2}, or --no-header if that row "
          "is data",
          location, row.number, sample.rows[header_row].number);
    }
  }
}

// The table starts at a row of known names above all data, or else at a row that names both ids, or
// else at the first row that fills the columns.
std::optional<TableStart> FindTableStart(const CsvSample& sample, const LayoutRequest& request) {
  const InputOptions& options = request.options;
  std::optional<size_t> start;
  for (size_t row = 0; row < sample.rows.size() && sample.column_count > 0; ++row) {
    const std::vector<std::string>& fields = sample.rows[row].fields;
    if (fields.size() < sample.column_count) continue;
    const bool has_number = std::ranges::any_of(fields, IsNumber);
    if (!has_number && HasKnownColumnNames(fields, options)) {
      return TableStart{.row = row, .may_be_header = true};
    }
    if (!FillsColumns(sample, fields)) continue;
    start = start.value_or(row);
    if (has_number || sample.column_count == 2) break;  // Two ids are data without a value.
  }
  for (size_t row = 0; row < sample.rows.size() && options.has_header != false; ++row) {
    if (!FillsColumns(sample, sample.rows[row].fields) || !NamesBothIds(sample, row, options))
      continue;
    if (!options.has_header.has_value()) CheckTitleRows(sample, row, request.location);
    return TableStart{.row = row, .may_be_header = true};
  }
  return start ? std::optional(ClassifyRow(sample, *start)) : std::nullopt;
}

bool HasOnlyWholeNumbers(std::span<const CsvSample::Row> rows, const InputLayout& layout,
                         int role) {
  return std::ranges::all_of(rows, [&](const CsvSample::Row& row) {
    if (row.fields.size() != layout.column_count()) return true;
    const std::string& id = row.fields[layout.column_indexes(role)];
    return IsMissingValue(id) || IsRoundedFloat(id) || id == layout.column_names(role) ||
           IdView::FromText(RemoveZeroFraction(id)).kind != IdKind::kText;
  });
}

}  // namespace

std::vector<std::string> CsvSample::ListFields(size_t column, size_t first_row) const {
  std::vector<std::string> fields;
  for (const Row& row : rows | std::views::drop(first_row)) {
    if (column < row.fields.size()) fields.push_back(row.fields[column]);
  }
  return fields;
}

bool CsvSample::IsNumericColumn(size_t column, size_t first_row) const {
  const size_t count = std::ranges::count_if(ListFields(column, first_row), IsNumber);
  return count > 0 && 2 * count >= rows.size() - first_row;
}

CsvLayoutDetector::CsvLayoutDetector(std::string_view head, const LayoutRequest& request)
    : head_(head), request_(request), sample_(ChooseSeparator(head, request)) {
  const InputOptions& options = request.options;
  const std::optional<TableStart> start = FindTableStart(sample_, request);
  if (!start) return;
  if (options.has_header.value_or(!start->may_be_data)) first_data_row_ = start->row + 1;
  is_ambiguous_ = start->may_be_header && start->may_be_data && !options.has_header.has_value();
  // Above a row of data, the supposed title may be a header of another width.
  if (first_data_row_ > 1 && !start->may_be_header) {
    throw Error(kInvalid,
                "{}, row {}: --header is set, but the row does not name the {} columns; correct "
                "it, or remove it if it is a title",
                request.location, sample_.rows[start->row - 1].number, sample_.column_count);
  }
}

InputLayout CsvLayoutDetector::SelectCsvColumns() const {
  const auto* names = HasHeader() ? &sample_.rows[first_data_row_ - 1].fields : nullptr;
  const size_t column_count = names ? names->size() : sample_.column_count;
  std::vector<ColumnDescription> columns(column_count);
  for (size_t column = 0; column < column_count; ++column) {
    columns[column] = {
        names ? (*names)[column] : std::to_string(column),
        sample_.IsNumericColumn(column, first_data_row_),
        [&, column] { return AreMostlyNumbers(sample_.ListFields(column, first_data_row_)); },
        [&, column] { return MayBeCounts(sample_.ListFields(column, first_data_row_)); }};
  }
  // A separator at the end of every row adds no column to choose from.
  if (!names && column_count > 3 &&
      std::ranges::all_of(sample_.ListFields(column_count - 1, 0), &std::string::empty)) {
    columns.pop_back();
  }
  InputLayout layout = SelectColumns(columns, request_);
  layout.set_separator(sample_.separator);
  layout.set_column_count(column_count);
  return layout;
}

void CsvLayoutDetector::ThrowAmbiguousHeader(const CsvSample::Row& row) const {
  throw Error(kInvalid,
              "{}, row {}: it is ambiguous whether the row that starts with {} is a header; set "
              "--header or --no-header, or remove the row if it is a title",
              request_.location, row.number, QuoteText(row.fields[0]));
}

// A header or a title may hold a number too, so the row's ids must resemble those below them.
void CsvLayoutDetector::CheckFirstRowIsData(const InputLayout& layout) const {
  if (request_.options.has_header.has_value() || sample_.rows.size() < first_data_row_ + 2) return;
  const CsvSample::Row& row = sample_.rows[first_data_row_];
  if (row.fields.size() != layout.column_count()) return;
  const auto may_be_name = [&](ColumnRole role) {
    const std::string& id = row.fields[layout.column_indexes(role)];
    std::vector<std::string> others =
        sample_.ListFields(layout.column_indexes(role), first_data_row_ + 1);
    if (IsMissingValue(id) || std::ranges::count(others, id) > 0) return false;
    if (others.size() > 2) others.erase(others.begin());  // Below a title, it may be the header.
    std::erase_if(others, IsMissingValue);
    return IsRoleName(id, role, request_.options) ||
           (others.size() > 1 && ((!IsNumber(id) && !HasDigit(id.substr(0, 1)) &&
                                   std::ranges::all_of(others, IsNumber)) ||
                                  (!HasDigit(id) && std::ranges::all_of(others, HasDigit))));
  };
  if (HasHeader()) {
    if (row.fields == sample_.rows[first_data_row_ - 1].fields || !may_be_name(kUserRole) ||
        !may_be_name(kItemRole))
      return;
    throw Error(kInvalid,
                "{}, row {}: the row looks like a second header line; remove it, or set --header "
                "if it is data",
                request_.location, row.number);
  }
  // A part starts at an arbitrary row, and there may be many, so one unusual id is a sign only in
  // the file that gave the layout.
  const int min_name_count = layout.location() == request_.location ? 1 : 2;
  if (AreNumberedNames(row.fields) ||
      std::ranges::count_if(std::array{kUserRole, kItemRole}, may_be_name) >= min_name_count) {
    ThrowAmbiguousHeader(row);
  }
}

void CsvLayoutDetector::CheckValuesAreNotTimes(const InputLayout& layout) const {
  RefuseTimesAsValues(layout, request_, sample_.rows.size() == kSampleRowCount,
                      [&](int column) { return sample_.ListFields(column, first_data_row_); });
}

void CsvLayoutDetector::SetTimeFormat(InputLayout& layout) const {
  if (const int column = layout.column_indexes(kTimeRole); column != kNoColumn) {
    const auto read_later_sample = [&] {
      const CsvSample sample =
          ParseSample(head_, sample_.separator, request_.options, kMaxTimeSampleRowCount);
      return sample.ListFields(column,
                               std::max(sample.rows.size(), kSampleRowCount) - kSampleRowCount);
    };
    layout.set_inferred_time_format(
        InferFileTimeFormat(sample_.ListFields(column, first_data_row_), read_later_sample));
  }
}

bool CsvLayoutDetector::HasWordIds(const InputLayout& layout) const {
  return std::ranges::any_of(sample_.rows | std::views::drop(first_data_row_), [&](auto& row) {
    const auto is_word = [&](ColumnRole role) {
      const std::string& id = row.fields[layout.column_indexes(role)];
      return !HasDigit(id) && !IsMissingValue(id) && !IsRoleName(id, kUserRole, request_.options) &&
             !IsRoleName(id, kItemRole, request_.options);
    };
    return row.fields.size() == layout.column_count() && is_word(kUserRole) && is_word(kItemRole);
  });
}

InputLayout CsvLayoutDetector::DetectLayout() const {
  const InputOptions& options = request_.options;
  if (sample_.column_count == 0) {
    throw Error(kInvalid, "{}, row 1: {} has no separator ({}); set --separator", request_.location,
                QuoteText(head_.substr(0, head_.find('\n'))),
                options.separator ? QuoteText(*options.separator)
                                  : "comma, tab, semicolon, '|', '::' or space");
  }
  if (!HasHeader() && !sample_.alternative_separator.empty()) {
    throw Error(kInvalid,
                "{}: it is ambiguous whether the separator is {:?} or {:?}; set --separator, or "
                "use one separator between all fields",
                request_.location, sample_.separator, sample_.alternative_separator);
  }
  if (is_ambiguous_) ThrowAmbiguousHeader(sample_.rows[0]);
  const auto is_tuple = [](const CsvSample::Row& row) {
    const std::string& first = row.fields.front();
    const std::string& last = row.fields.back();
    return first.find_first_of(")]") == first.npos &&
           ((first.starts_with('(') && last.ends_with(')')) ||
            (first.starts_with('[') && last.ends_with(']')));
  };
  if (!request_.options.separator && !sample_.rows.empty() &&
      std::ranges::all_of(sample_.rows, is_tuple)) {
    throw Error(kInvalid,
                "{}: each row is enclosed in brackets, as a tuple is; write CSV, or set "
                "--separator if they are part of the ids",
                request_.location);
  }
  InputLayout layout = SelectCsvColumns();
  const auto rows = std::span(sample_.rows).subspan(first_data_row_);
  layout.set_has_numeric_users(HasOnlyWholeNumbers(rows, layout, kUserRole));
  layout.set_has_numeric_items(HasOnlyWholeNumbers(rows, layout, kItemRole));
  SetTimeFormat(layout);
  return layout;
}

CsvLayout CsvLayoutDetector::ApplyLayout(const InputLayout& input_layout) const {
  if (!HasHeader()) {
    if (input_layout.separator().empty()) {
      throw Error(kInvalid,
                  "{}: the file has no header, and its input has no CSV layout; give it as a "
                  "separate input",
                  request_.location);
    }
    if (sample_.separator != input_layout.separator() && !request_.options.separator) {
      InputOptions options = request_.options;
      options.separator = input_layout.separator();
      return CsvLayoutDetector(
                 head_, {request_.location, options, request_.objective, request_.list_entry})
          .ApplyLayout(input_layout);
    }
    CheckFirstRowIsData(input_layout);
    CheckValuesAreNotTimes(input_layout);
    CsvLayout layout{.input = input_layout, .has_word_ids = HasWordIds(input_layout)};
    SetTimeFormat(layout.input);
    return layout;
  }
  const CsvSample::Row& header = sample_.rows[first_data_row_ - 1];
  CsvLayout layout{SelectCsvColumns(), header.end_offset, header.number};
  CheckSameColumns(input_layout, layout.input);
  std::ranges::transform(header.fields, std::back_inserter(layout.header_names), NormalizeName);
  // With a value or a time, a line of dashes or type names is a malformed row.
  if (layout.input.column_indexes(kValueRole) == kNoColumn &&
      layout.input.column_indexes(kTimeRole) == kNoColumn) {
    CheckFirstRowIsData(layout.input);
  }
  layout.has_word_ids = HasWordIds(layout.input);
  if (!layout.input.has_names()) CheckValuesAreNotTimes(layout.input);
  SetTimeFormat(layout.input);
  layout.input.set_has_numeric_users(input_layout.has_numeric_users());
  layout.input.set_has_numeric_items(input_layout.has_numeric_items());
  return layout;
}

bool IsBlankText(std::string_view head) {
  if (head.starts_with(kByteOrderMark)) head.remove_prefix(kByteOrderMark.size());
  return head.find_first_not_of(" \t\r\n,;") == std::string_view::npos;
}

}  // namespace dsgd
