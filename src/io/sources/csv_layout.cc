#include "io/sources/csv_layout.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <span>

#include "io/csv_id.h"
#include "io/csv_tokenizer.h"
#include "io/sources/column_sample.h"
#include "io/sources/file_system.h"
#include "io/sources/input_file.h"
#include "io/sources/row_collector.h"

namespace dsgd {
namespace {

// In order of preference. A semicolon precedes a comma, which may then be a decimal comma.
constexpr std::array<std::string_view, 7> kSeparators = {"\x01", "\t", ";", "|", "::", ",", " "};

CsvSample ParseSample(std::string_view head, std::string_view separator,
                      const InputOptions& options) {
  const std::string_view text = RemovePartialLine(head);
  CsvSample sample{.separator = std::string(separator)};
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

// Returns whether `other` is a second reading of the rows that `best` divides.
bool IsAlternativeReading(const CsvSample& other, const CsvSample& best) {
  if (other.separator == best.separator || other.matching_row_count < best.matching_row_count ||
      best.column_count == 0) {
    return false;
  }
  const std::vector<std::string>& fields = best.rows.back().fields;
  // Spaces also occur in text and timestamps, but no id is a number and a space.
  if (other.separator == " ") return IsNumber(other.rows.back().fields[0]) && !IsNumber(fields[0]);
  // No id holds a tab, but Hadoop writes "user,item<TAB>count".
  if (best.separator == "\t" && other.separator != ",") return false;
  // Ids such as auth0|5f7c hold '|' or '::'.
  const bool has_decimal_comma =
      other.separator == "," && other.column_count < best.column_count &&
      (best.separator == "\t" || best.separator == ";" || std::ranges::all_of(fields, IsNumber));
  return !has_decimal_comma && std::ranges::any_of(fields, [&](const std::string& field) {
    return field.find(other.separator) != field.npos;
  });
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

// Spreadsheets pad a title to the table's width with empty fields.
bool FillsColumns(const CsvSample& sample, const std::vector<std::string>& fields) {
  return fields.size() >= sample.column_count &&
         fields.size() - std::ranges::count(fields, "") >= 2;
}

// Returns the fields of `row` that could be names: text that no other kind of row has in its
// column.
std::vector<std::string> ListPossibleNames(const CsvSample& sample, size_t row) {
  const std::vector<std::string>& fields = sample.rows[row].fields;
  const auto repeat_count = std::ranges::count(sample.rows, fields, &CsvSample::Row::fields);
  std::vector<std::string> names;
  for (size_t column = 0; column < fields.size(); ++column) {
    const std::string& field = fields[column];
    if (!IsNumber(field) && !IsMissingValue(field) &&
        std::ranges::count(sample.ListFields(column, 0), field) == repeat_count) {
      names.push_back(field);
    }
  }
  return names;
}

// Returns the first row with known names, of which at least one does not recur as data.
std::optional<size_t> FindNamedHeader(const CsvSample& sample, const InputOptions& options) {
  for (size_t row = 0; row < sample.rows.size(); ++row) {
    const std::vector<std::string>& fields = sample.rows[row].fields;
    const auto is_role_name = [&](const std::string& name) {
      return std::ranges::any_of(std::array{kUserRole, kItemRole, kValueRole, kTimeRole},
                                 [&](ColumnRole role) { return IsRoleName(name, role, options); });
    };
    if (FillsColumns(sample, fields) && HasKnownColumnNames(fields, options) &&
        std::ranges::any_of(ListPossibleNames(sample, row), is_role_name)) {
      return row;
    }
  }
  return std::nullopt;
}

// Returns whether `row` has no text in a column whose fields from `first_data_row` on are numbers.
bool MayBeData(const CsvSample& sample, size_t row, size_t first_data_row) {
  const std::vector<std::string>& fields = sample.rows[row].fields;
  return fields.size() == sample.column_count && FillsColumns(sample, fields) &&
         std::ranges::all_of(std::views::iota(size_t{0}, fields.size()), [&](size_t column) {
           return IsNumber(fields[column]) || IsMissingValue(fields[column]) ||
                  !AreNumbers(sample.ListFields(column, first_data_row));
         });
}

// Returns whether `row` would be valid below `header`. Any text is an id, whatever the other ids
// are.
bool FitsHeader(const CsvSample& sample, size_t row, size_t header, const InputOptions& options) {
  const std::vector<std::string>& names = sample.rows[header].fields;
  const std::vector<std::string>& fields = sample.rows[row].fields;
  const auto is_valid = [&](size_t column) {
    const auto has_role = [&](ColumnRole role) { return IsRoleName(names[column], role, options); };
    if (has_role(kUserRole) || has_role(kItemRole)) return !fields[column].empty();
    if (has_role(kTimeRole)) return HasDigit(fields[column]);
    return !has_role(kValueRole) || IsNumber(fields[column]);
  };
  return fields.size() == names.size() && FillsColumns(sample, fields) &&
         std::ranges::all_of(std::views::iota(size_t{0}, fields.size()), is_valid);
}

// Returns whether all fields of `row` could be names, except for pandas' unnamed index.
bool HasOnlyNames(const CsvSample& sample, size_t row) {
  const std::vector<std::string>& fields = sample.rows[row].fields;
  return ListPossibleNames(sample, row).size() + (fields[0].empty() ? 1 : 0) == fields.size();
}

// Returns whether the first of `fields` is less like a number than all others are.
bool StartsWithName(std::vector<std::string> fields) {
  const auto get_rank = [](const std::string& field) {
    if (IsNumber(field) || HasDigit(field.substr(0, 1))) return 0;
    return HasDigit(field) ? 1 : 2;
  };
  if (fields.empty() || IsMissingValue(fields[0])) return false;
  if (fields.size() > 3) fields.erase(fields.begin() + 1);  // Below a title, it may be the header.
  std::erase_if(fields, IsMissingValue);
  return fields.size() > 2 && std::ranges::all_of(fields | std::views::drop(1), [&](auto& field) {
           return get_rank(field) < get_rank(fields[0]);
         });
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

CsvLayoutDetector::CsvLayoutDetector(std::string_view head, const LayoutRequest& request)
    : head_(head), request_(request), sample_(ChooseSeparator(head, request)) {
  const std::optional<bool> has_header = request.options.has_header;
  if (sample_.column_count == 0 || has_header == false) return;
  if (const std::optional<size_t> header = FindNamedHeader(sample_, request.options)) {
    first_data_row_ = *header + 1;
    has_known_names_ = true;
    for (size_t row = 0; row < *header && !has_header; ++row) {
      if (!MayBeData(sample_, row, first_data_row_) &&
          !FitsHeader(sample_, row, *header, request.options)) {
        continue;
      }
      throw Error(
          kInvalid,
          "{0}, row {1}: it is ambiguous whether the row is data or a title above the header "
          "in row {2}; set --header to ignore the rows above row {2}, or --no-header if that row "
          "is data",
          request.location, sample_.rows[row].number, sample_.rows[*header].number);
    }
    return;
  }
  const size_t row = std::ranges::find_if(sample_.rows,
                                          [&](const CsvSample::Row& other) {
                                            return FillsColumns(sample_, other.fields);
                                          }) -
                     sample_.rows.begin();
  if (row == sample_.rows.size()) return;
  const bool has_only_names = HasOnlyNames(sample_, row);
  if (has_header || (has_only_names && !MayBeData(sample_, row, row + 1)))
    first_data_row_ = row + 1;
  // Above a row of data, the supposed title may be a header of another width.
  if (first_data_row_ > 1 && !has_only_names) {
    throw Error(kInvalid,
                "{}, row {}: --header is set, but the row does not name the {} columns; correct "
                "it, or remove it if it is a title",
                request.location, sample_.rows[row - 1].number, sample_.column_count);
  }
}

std::vector<ColumnDescription> CsvLayoutDetector::DescribeColumns() const {
  const auto* names = HasHeader() ? &sample_.rows[first_data_row_ - 1].fields : nullptr;
  std::vector<ColumnDescription> columns(names ? names->size() : sample_.column_count);
  for (size_t column = 0; column < columns.size(); ++column) {
    columns[column] = {names ? (*names)[column] : std::to_string(column),
                       [this, column] { return sample_.ListFields(column, first_data_row_); }};
  }
  return columns;
}

InputLayout CsvLayoutDetector::SelectCsvColumns() const {
  std::vector<ColumnDescription> columns = DescribeColumns();
  const size_t column_count = columns.size();
  // A separator at the end of every row adds no column to choose from.
  if (!HasHeader() && column_count > 3 &&
      std::ranges::all_of(columns.back().read_sample(), &std::string::empty)) {
    columns.pop_back();
  }
  InputLayout layout = SelectColumns(columns, request_);
  layout.set_separator(sample_.separator);
  layout.set_column_count(column_count);
  return layout;
}

void CsvLayoutDetector::ThrowAmbiguousHeader(size_t row) const {
  throw Error(kInvalid,
              "{}, row {}: it is ambiguous whether the row that starts with {} is a header; set "
              "--header or --no-header, or remove the row if it is a title",
              request_.location, sample_.rows[row].number, QuoteText(sample_.rows[row].fields[0]));
}

void CsvLayoutDetector::CheckFirstRowIsData(const InputLayout& layout) const {
  if (request_.options.has_header.has_value() || !HasDataRows()) return;
  const std::vector<std::string>& fields = sample_.rows[first_data_row_].fields;
  if (fields.size() != layout.column_count()) return;
  const auto name_count = std::ranges::count_if(std::array{kUserRole, kItemRole}, [&](auto role) {
    return StartsWithName(sample_.ListFields(layout.column_indexes(role), first_data_row_));
  });
  if (HasHeader()) {
    if (name_count < 2 || fields == sample_.rows[first_data_row_ - 1].fields) return;
    throw Error(kInvalid,
                "{}, row {}: the row looks like a second header line; remove it, or set --header "
                "if it is data",
                request_.location, sample_.rows[first_data_row_].number);
  }
  // A part starts at an arbitrary row, and there may be many, so one unusual id is a sign only in
  // the file that gave the layout.
  const bool has_given_layout = layout.location() == request_.location;
  const bool has_only_words = HasOnlyNames(sample_, 0) && std::ranges::none_of(fields, HasDigit);
  if (AreNumberedNames(fields) || name_count == 2 ||
      (has_given_layout && (name_count == 1 || has_only_words))) {
    ThrowAmbiguousHeader(0);
  }
}

void CsvLayoutDetector::CheckRowsWithoutHeader(const InputLayout& layout) const {
  CheckFirstRowIsData(layout);
  CheckValuesAreNotTimes(layout, DescribeColumns(), request_);
  if (layout.has_names() || request_.options.user_column || !HasDataRows()) return;
  // The index starts again in each part, so the check of all rows would find repeated users.
  size_t index = 0;
  const auto is_index = [&](auto& row) { return row.fields[0] == std::to_string(index++); };
  if (sample_.rows.size() == kSampleRowCount && std::ranges::all_of(sample_.rows, is_index)) {
    throw Error(kInvalid,
                "{}: the file has no header, and column 0 may be a row index; set --user-column 1 "
                "--item-column 2 if it is, or else --user-column 0",
                request_.location);
  }
  // uniq -c aligns its count to 7 characters.
  const std::string& first = sample_.rows[0].fields[0];
  if (sample_.separator == " " && first.size() < 7 && IsNumber(first) &&
      head_.starts_with(fmt::format("{:>7} ", first))) {
    throw Error(kInvalid,
                "{}: column 0 may be the count of uniq -c; set --user-column 1 --item-column 2 if "
                "it is, or else --user-column 0",
                request_.location);
  }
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
  const auto is_tuple = [](const CsvSample::Row& row) {
    const std::string& first = row.fields.front();
    const std::string& last = row.fields.back();
    return first.find_first_of(")]") == first.npos &&
           ((first.starts_with('(') && last.ends_with(')')) ||
            (first.starts_with('[') && last.ends_with(']')));
  };
  if (!options.separator && std::ranges::all_of(sample_.rows, is_tuple)) {
    throw Error(kInvalid,
                "{}: each row is enclosed in brackets, as a tuple is; write CSV, or set "
                "--separator if they are part of the ids",
                request_.location);
  }
  InputLayout layout = SelectCsvColumns();
  if (options.has_literal_ids) return layout;
  const auto rows = std::span(sample_.rows).subspan(first_data_row_);
  // The name of a group is text as it is written.
  layout.set_has_numeric_users(options.table != TableKind::kGroupItems &&
                               HasOnlyWholeNumbers(rows, layout, kUserRole));
  layout.set_has_numeric_items(options.table != TableKind::kUserGroups &&
                               HasOnlyWholeNumbers(rows, layout, kItemRole));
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
    CheckRowsWithoutHeader(input_layout);
    return {.input = input_layout};
  }
  const CsvSample::Row& header = sample_.rows[first_data_row_ - 1];
  CsvLayout layout{SelectCsvColumns(), header.end_offset, header.number};
  CheckSameColumns(input_layout, layout.input);
  std::ranges::transform(header.fields, std::back_inserter(layout.header_names), NormalizeName);
  // With a value or a time, a row of names is malformed as data.
  if (layout.input.column_indexes(kValueRole) == kNoColumn &&
      layout.input.column_indexes(kTimeRole) == kNoColumn) {
    if (!has_known_names_ && !request_.options.has_header)
      ThrowAmbiguousHeader(first_data_row_ - 1);
    CheckFirstRowIsData(layout.input);
  }
  layout.input.set_has_numeric_users(input_layout.has_numeric_users());
  layout.input.set_has_numeric_items(input_layout.has_numeric_items());
  return layout;
}

bool IsBlankText(std::string_view head) {
  if (head.starts_with(kByteOrderMark)) head.remove_prefix(kByteOrderMark.size());
  return head.find_first_not_of(" \t\r\n,;") == std::string_view::npos;
}

}  // namespace dsgd
