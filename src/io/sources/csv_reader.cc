#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/hash.h"
#include "io/csv_id.h"
#include "io/csv_tokenizer.h"
#include "io/sources/column_sample.h"
#include "io/sources/csv_layout.h"
#include "io/sources/file_readers.h"
#include "io/sources/file_system.h"
#include "io/sources/relative_location.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

constexpr int kMaxBoundaryCandidates = 1024;
constexpr uint64_t kSampleWindows = 8;
constexpr size_t kMaxRowBytes = size_t{4} << 20;
// An exact row number needs a scan from the start of the file. For a skipped row, which every split
// may have, the scan is limited so that the total work stays linear.
constexpr uint64_t kMaxScanBytesForSkippedRow = uint64_t{128} << 20;
// It exceeds the numbers in the samples of all splits; see CheckUnusedColumns.
constexpr uint64_t kDecisiveTextCount = uint64_t{1} << 32;
constexpr std::string_view kNoBreakSpace = "\u00A0";
constexpr std::string_view kNoQuotingAdvice = "set --quoting none if quotes are ordinary text";

// A final CR waits for its LF, which would otherwise count as an empty row.
std::string_view GetCompleteLines(std::string_view text) {
  if (text.ends_with('\r')) text.remove_suffix(1);
  return RemovePartialLine(text);
}

// Returns whether `text` has the form 1.200, 12.000 or 120.000.
bool MayHaveThousandsPoint(std::string_view text) {
  return text.size() >= 5 && text.size() <= 7 && text[text.size() - 4] == '.' && text[0] != '0';
}

// Returns whether `text` may stand for a missing number, as "n/a" and "-" do.
bool IsPlaceholder(const std::string& text) {
  return IsNullMarker(absl::AsciiStrToUpper(text)) ||
         std::ranges::all_of(text, absl::ascii_ispunct);
}

// Of one column, in the rows of the time window.
struct TextIds {
  uint64_t count = 0;
  uint64_t last_row = UINT64_MAX;
};

class CsvRangeReader {
 public:
  CsvRangeReader(const InputFile& file, CsvLayout layout, const ReadRequest& request)
      : file_(file),
        request_(request),
        collector_(request, layout.input, std::bind_front(&CsvRangeReader::FormatRow, this)),
        layout_(std::move(layout)),
        column_count_(layout_.input.column_count()),
        tokenizer_(layout_.input.separator(), request.options.quoting.value_or(Quoting::kStandard)),
        users_(layout_.input.has_numeric_users()),
        items_(layout_.input.has_numeric_items()) {
    std::ranges::copy(layout_.input.column_indexes(), columns_.begin());
    unused_fields_.resize(layout_.input.unused_column_indexes_size());
    unfinished_samples_.resize(unused_fields_.size());
    std::iota(unfinished_samples_.begin(), unfinished_samples_.end(), 0);
    if (layout_.input.has_names()) {
      std::ranges::transform(layout_.input.column_names(), normalized_names_.begin(),
                             NormalizeName);
    }
  }

  SplitSummary Read() {
    const bool is_last =
        file_.format == FileFormat::kCompressedCsv || request_.split.end() >= file_.size;
    begin_ =
        request_.split.begin() == 0 ? layout_.data_offset : FindRowBoundary(request_.split.begin());
    const uint64_t end = is_last ? UINT64_MAX : FindRowBoundary(request_.split.end());
    const auto read_row = [this](const CsvRow& row) {
      ReadRow(row);
      ++row_index_;
    };
    if (!ScanRows(begin_, end, read_row)) {
      Fail(fmt::format(
          "a quote is not closed, or the row exceeds {} bytes; {}{}", kMaxRowBytes,
          kNoQuotingAdvice,
          is_last ? "" : "; if it has long quoted fields with line breaks, gzip the file"));
    }
    SplitSummary summary = collector_.Finish(CollectEvidence(is_last));
    if (request_.split.begin() == 0 && is_last && !request_.split.may_be_empty() &&
        !collector_.HasSeenRows()) {
      throw Error(kInvalid, "{}: the file is empty: it has no data rows", request_.location);
    }
    summary.has_float_users = users_.HasRemovedFraction();
    summary.has_float_items = items_.HasRemovedFraction();
    return summary;
  }

 private:
  // Calls visit(const CsvRow&) for each row from `begin` to `end`. Returns false if it stopped at a
  // row that is too long or does not end.
  template <typename Visitor>
  bool ScanRows(uint64_t begin, uint64_t end, Visitor visit) const {
    TextStream stream(file_, begin, end);
    CsvTokenizer tokenizer = tokenizer_;
    std::string buffer;
    for (bool has_more = true; has_more && buffer.size() <= kMaxRowBytes;) {
      has_more = stream.Read(kTextReadBytes, buffer);
      if (buffer.find('\0') != std::string::npos) {
        throw Error(
            kInvalid,
            "{}: the file has NUL bytes, so it may have lost rows; write it again, or remove them",
            request_.location);
      }
      std::string_view text = GetCompleteLines(buffer);
      while (!text.empty()) {
        const CsvRow row = tokenizer.ParseRow(text);
        if (row.status == CsvRowStatus::kUnclosedQuote) break;
        visit(row);
        text.remove_prefix(row.text.size());
      }
      buffer.erase(0, text.data() - buffer.data());
    }
    return buffer.empty();
  }

  // For an error that no row may be skipped for, because it may affect several.
  [[noreturn]] void Fail(const std::string& cause) const {
    throw Error(kInvalid, "{}, {}: {}", request_.location, FormatRow(row_index_, true), cause);
  }

  // Returns whether `text` parses cleanly, which is unlikely if it starts inside a quoted field.
  bool StartsAtRow(std::string_view text) const {
    CsvTokenizer tokenizer = tokenizer_;
    const auto has_stray_quote = [](const CsvField& field) {
      return !field.is_quoted && field.text.find('"') != std::string_view::npos;
    };
    size_t offset = 0;
    while (offset < text.size()) {
      const CsvRow row = tokenizer.ParseRow(text.substr(offset));
      if (row.status == CsvRowStatus::kUnclosedQuote) break;
      if (row.status != CsvRowStatus::kValid || std::ranges::any_of(row.fields, has_stray_quote) ||
          (row.fields.size() != column_count_ && !row.IsBlank())) {
        return false;
      }
      offset += row.text.size();
    }
    return offset > 0;
  }

  // Returns the start of a row after `offset`. Both adjacent ranges compute the same guess, and the
  // earlier one fails if it ends inside a quoted field, so a wrong guess never goes unnoticed.
  uint64_t FindRowBoundary(uint64_t offset) const {
    for (; offset < file_.size; offset += kTextWindowBytes - 1) {
      const std::string buffer = file_.ReadTextWindow(offset);
      // A final CR may be half of a CRLF, so the next window starts with it.
      const std::string_view window = GetCompleteLines(buffer);
      if (window.empty()) continue;
      const auto find_next_line = [&](size_t start) {
        const size_t terminator = window.find_first_of("\r\n", start);
        return terminator + (window.substr(terminator).starts_with("\r\n") ? 2 : 1);
      };
      const size_t first_line = find_next_line(0);
      if (request_.options.quoting != Quoting::kNone && window.find('"') != std::string::npos) {
        size_t line = first_line;
        for (int count = 0; count < kMaxBoundaryCandidates && line < window.size(); ++count) {
          if (StartsAtRow(window.substr(line))) return offset + line;
          line = find_next_line(line);
        }
      }
      return std::min(offset + first_line, file_.size);
    }
    return file_.size;
  }

  // `row` counts from 0 at begin_.
  std::string FormatRow(uint64_t row, bool is_fatal) const {
    if (!is_fatal && begin_ > kMaxScanBytesForSkippedRow) {
      return fmt::format("row {} after byte {}", row + 1, begin_);
    }
    row += layout_.header_row_count;
    ScanRows(layout_.data_offset, begin_, [&](const CsvRow&) { ++row; });
    return fmt::format("row {}", row + 1);
  }

  // Two stray quotes look like one field with line breaks, which would hide the rows between them.
  void CheckMultilineRow(const CsvRow& row) const {
    if (row.status == CsvRowStatus::kTextAfterQuote) {
      Fail(fmt::format("a quote is not closed on its line, and {}", DescribeTextAfterQuote(row)));
    }
    if (request_.options.quoting) return;
    const size_t line_count = tokenizer_.CountLinesOfWidth(row.text, column_count_);
    if (line_count < 2) return;
    Fail(
        fmt::format("a quote opened in this row spans {} lines that look like rows; {}, or "
                    "--quoting standard if the field has line breaks",
                    line_count, kNoQuotingAdvice));
  }

  std::string DescribeTextAfterQuote(const CsvRow& row) const {
    const bool has_backslash = request_.options.quoting != Quoting::kBackslash &&
                               row.text.find("\\\"") != std::string_view::npos;
    return fmt::format("text follows a closing quote in {}; {}", QuoteRow(row),
                       has_backslash
                           ? "set --quoting backslash if quotes are escaped with a backslash"
                           : kNoQuotingAdvice);
  }

  static std::string QuoteRow(const CsvRow& row) {
    return QuoteText(row.text.substr(0, row.text.find_last_not_of("\r\n") + 1));
  }

  // Returns whether `row` names both ids, has a name in an id column, and has no number or date
  // but those of the header. pandas names an unnamed column 0.
  bool IsHeader(const CsvRow& row) const {
    const auto may_name_user = [&](auto& field) { return user_name_filter_.MayMatch(field.text); };
    if (std::ranges::none_of(row.fields, may_name_user)) return false;
    // Most ids that pass the filter, such as user-17, have a digit, or a value beside them.
    const auto has_new_digit = [&](ColumnRole role, size_t length = std::string_view::npos) {
      if (columns_[role] == kNoColumn || HasDigit(normalized_names_[role])) return false;
      const std::string_view text = row.fields[columns_[role]].text;
      return text != "0" && HasDigit(text.substr(0, length));
    };
    if (has_new_digit(kValueRole, 1) || has_new_digit(kTimeRole, 1) ||
        (has_new_digit(kUserRole) && has_new_digit(kItemRole))) {
      return false;
    }
    const auto is_name_of = [&](const CsvField& field, ColumnRole role) {
      return IsRoleName(field.text, role, request_.options) ||
             (!normalized_names_[role].empty() &&
              NormalizeName(field.text) == normalized_names_[role]);
    };
    const auto is_in_header = [&](const CsvField& field) {
      return std::ranges::count(layout_.header_names, NormalizeName(field.text)) > 0;
    };
    const auto has_name_as_id = [&](ColumnRole role) {
      const CsvField& field = row.fields[columns_[role]];
      return is_in_header(field) || is_name_of(field, kUserRole) || is_name_of(field, kItemRole);
    };
    const auto has_name = [&](ColumnRole role) {
      return std::ranges::any_of(row.fields, [&](auto& field) { return is_name_of(field, role); });
    };
    const auto is_data = [&](const CsvField& field) {
      return field.text != "0" && !is_in_header(field) &&
             (ParseValue(field.text) || ParseCalendarTime(field.text));
    };
    return has_name(kUserRole) && has_name(kItemRole) &&
           (has_name_as_id(kUserRole) || has_name_as_id(kItemRole)) &&
           std::ranges::none_of(row.fields, is_data);
  }

  // Concatenated files repeat their header. Throws if it gives any selected column another name.
  bool IsRepeatedHeader(const CsvRow& row) const {
    if (request_.options.has_header == false || !IsHeader(row)) return false;
    if (!layout_.input.has_names()) {
      Fail(
          fmt::format("the header {} follows rows without one; move it to the start of the file, "
                      "or set --no-header if it is data",
                      QuoteRow(row)));
    }
    for (int role = 0; role < kRoleCount; ++role) {
      if (columns_[role] != kNoColumn &&
          NormalizeName(row.fields[columns_[role]].text) != normalized_names_[role]) {
        Fail(
            fmt::format("the header {} has another column order or other names than the first; "
                        "give the concatenated files as separate inputs, or if this row is data, "
                        "remove the first header and set --no-header",
                        QuoteRow(row)));
      }
    }
    return true;
  }

  // Counts the id in `role`, which is text, or rejects the row.
  bool AcceptTextId(const CsvRow& row, ColumnRole role) {
    const CsvField& field = row.fields[columns_[role]];
    const bool is_literal = field.is_quoted || request_.options.has_literal_ids;
    if (!is_literal &&
        (field.text.starts_with(kNoBreakSpace) || field.text.ends_with(kNoBreakSpace))) {
      Fail(
          fmt::format("the id {} starts or ends with a no-break space; remove it, or set "
                      "--literal-ids if it is part of the id",
                      QuoteText(field.text)));
    }
    const bool is_null = !is_literal && !request_.options.table && IsNullMarker(field.text);
    if (!is_null && !(role == kUserRole ? users_ : items_).DetectRoundedFloat(field)) {
      ++text_ids_[role].count;
      text_ids_[role].last_row = row_index_;
      return true;
    }
    collector_.RejectRow(
        row_index_,
        fmt::format("the {} id {:.64} is {}; set --literal-ids if it is text, or {}",
                    role == kUserRole ? "user" : "item", field.text,
                    is_null ? "a null marker" : "a float that may have lost digits",
                    is_null ? "--max-skipped-rows N to skip such rows" : "write ids as integers"));
    return false;
  }

  ContentEvidence CollectEvidence(bool is_last) const {
    ContentEvidence evidence;
    AddUnusedColumns(evidence);
    if (!layout_.input.has_names() && !request_.options.user_column) {
      evidence.set_unnamed_user_location(request_.location);
    }
    for (const ColumnRole role : {kUserRole, kItemRole}) {
      const TextIds& texts = text_ids_[role];
      auto& ids = role == kUserRole ? *evidence.mutable_users() : *evidence.mutable_items();
      const bool has_trailer =
          is_last && texts.last_row == last_row_ && !request_.options.has_literal_ids;
      if (has_trailer) ids.set_last_row(fmt::format("{}: the last row", request_.location));
      ids.set_has_other_text_id(texts.count > (has_trailer ? 1 : 0));
      ids.set_has_integer_id(texts.count < selected_row_count_);
    }
    return evidence;
  }

  void SampleUnusedColumns(const CsvRow& row) {
    std::erase_if(unfinished_samples_, [&](int index) {
      const std::string_view text = row.fields[layout_.input.unused_column_indexes(index)].text;
      if (!IsMissingValue(text)) unused_fields_[index].emplace_back(text);
      return unused_fields_[index].size() == kSampleRowCount;
    });
  }

  void AddUnusedColumns(ContentEvidence& evidence) const {
    for (int index = 0; const std::vector<std::string>& fields : unused_fields_) {
      const std::string& name = layout_.input.unused_column_names(index++);
      const size_t number_count =
          AreNumericTimes(fields, /*includes_day_counts=*/false) ? 0 : CountNumbers(fields);
      auto& column = (*evidence.mutable_unused_columns())[HashBytes(name.data(), name.size(), 0)];
      column.set_number_count(number_count);
      const bool starts_as_text = request_.split.begin() == 0 && number_count == 0 &&
                                  fields.size() == kSampleRowCount &&
                                  std::ranges::none_of(fields, IsPlaceholder);
      column.set_text_count(starts_as_text ? kDecisiveTextCount : fields.size() - number_count);
      if (number_count > 0)
        column.set_description(fmt::format("{}: {}", request_.location, QuoteText(name)));
    }
  }

  void ReadRow(const CsvRow& row) {
    if (row.has_line_break) CheckMultilineRow(row);
    if (row.status != CsvRowStatus::kValid) {
      return collector_.RejectRow(row_index_, DescribeTextAfterQuote(row));
    }
    if (row.fields.size() != column_count_) {
      if (row.IsBlank()) return;
      return collector_.RejectRow(
          row_index_, fmt::format("expected {} columns but found {} in {}", column_count_,
                                  row.fields.size(), QuoteRow(row)));
    }
    const IdView user = users_.ParseId(row.fields[columns_[kUserRole]]);
    const IdView item = items_.ParseId(row.fields[columns_[kItemRole]]);
    if ((user.kind == IdKind::kText || item.kind == IdKind::kText) &&
        (row.IsBlank() || IsRepeatedHeader(row))) {
      return;
    }
    const bool is_selected =
        columns_[kTimeRole] == kNoColumn
            ? collector_.SelectRow(row_index_)
            : collector_.SelectRowByText(row_index_, row.fields[columns_[kTimeRole]].text);
    last_row_ = row_index_;
    if (!is_selected) return;
    ++selected_row_count_;
    if (!unfinished_samples_.empty()) SampleUnusedColumns(row);
    if ((user.kind == IdKind::kText && !AcceptTextId(row, kUserRole)) ||
        (item.kind == IdKind::kText && !AcceptTextId(row, kItemRole))) {
      return;
    }
    if (columns_[kValueRole] == kNoColumn) return collector_.AppendRow(row_index_, user, item, 1.0);
    const std::string_view value = row.fields[columns_[kValueRole]].text;
    if (may_group_digits_ && MayHaveThousandsPoint(value)) {
      return collector_.RejectRow(
          row_index_, fmt::format("the play count {} is ambiguous with the separator ';'; remove a "
                                  "thousands separator, or add a fourth decimal",
                                  QuoteText(value)));
    }
    collector_.AppendRow(row_index_, user, item, value);
  }

  const InputFile& file_;
  const ReadRequest& request_;
  RowCollector collector_;
  CsvLayout layout_;
  size_t column_count_;
  std::array<int, kRoleCount> columns_{};
  std::array<std::string, kRoleCount> normalized_names_;  // Empty without a header.
  UserNameFilter user_name_filter_{layout_.input.column_names(kUserRole)};
  CsvTokenizer tokenizer_;  // Each scan has its own copy.
  CsvIdParser users_;
  CsvIdParser items_;
  std::array<TextIds, 2> text_ids_;  // By role.
  // Like InputLayout::unused_column_indexes: the first fields that are not missing.
  std::vector<std::vector<std::string>> unused_fields_;
  std::vector<int> unfinished_samples_;  // Indexes of unused_fields_.
  uint64_t selected_row_count_ = 0;
  uint64_t last_row_ = 0;  // The last one with ids.
  // Spreadsheets separate by semicolons in the locales that write 1200 as 1.200.
  bool may_group_digits_ = layout_.input.separator() == ";" &&
                           GetTraits(request_.objective).repeated_pairs == RepeatedPairs::kSum;
  uint64_t begin_ = 0;
  uint64_t row_index_ = 0;
};

// A part without a header takes the input's layout, so the part before it must not have another.
void CheckPreviousHeader(const ReadRequest& request, const AllowedRoots& roots) {
  if (request.split.begin() > 0) return;
  std::string location;
  std::string head;
  for (const auto& previous : request.split.previous_locations() | std::views::reverse) {
    location = DecodeRelativeLocation(previous, request.split.location());
    const InputFile file = InputFile::Open(location, roots);
    if (file.format == FileFormat::kParquet) return;
    head = file.ReadTextWindow(0);
    if (!IsBlankText(head)) break;
  }
  if (IsBlankText(head)) return;
  const CsvLayoutDetector detector(
      head, {location, request.options, request.objective, request.list_entry});
  const InputLayout& layout = request.split.layout();
  if (detector.HasHeader() &&
      !std::ranges::equal(detector.ApplyLayout(layout).input.column_indexes(),
                          layout.column_indexes())) {
    throw Error(kInvalid,
                "{}: the file has no header, and the headers of {} and {} order their columns "
                "differently; add the missing header, or give them as separate inputs",
                request.location, layout.location(), location);
  }
}

}  // namespace

FileSample SampleCsvFile(const InputFile& file) {
  const bool is_compressed = file.format == FileFormat::kCompressedCsv;
  const uint64_t size = file.size;
  // Rows get longer along a file that is sorted by id. An estimate from its start alone would
  // predict the wrong grid size, which costs a second shuffle.
  const uint64_t window_count = is_compressed || size <= kTextReadBytes ? 1 : kSampleWindows;
  int64_t row_count = 0;
  uint64_t byte_count = 0;
  for (uint64_t window = 0; window < window_count; ++window) {
    TextStream stream(file, window_count == 1 ? 0 : size / (2 * window_count) * (2 * window + 1));
    std::string text;
    stream.Read(kTextReadBytes / window_count, text);
    row_count += std::max(std::ranges::count(text, '\n'), std::ranges::count(text, '\r'));
    byte_count += stream.GetStoredPosition();
  }
  return {static_cast<double>(row_count) / static_cast<double>(std::max<uint64_t>(1, byte_count)),
          is_compressed ? size : 2 * kMaxRowBytes};
}

SplitSummary ReadCsvRange(const InputFile& file, const ReadRequest& request,
                          const AllowedRoots& roots) {
  if (file.format == FileFormat::kCompressedCsv && request.split.begin() > 0) return {};
  const std::string head = file.ReadTextWindow(0);
  if (IsBlankText(head) && head.size() < kTextWindowBytes) {
    if (request.split.may_be_empty()) return {};
    throw Error(kInvalid, "{}: the file is empty or has only blank rows", request.location);
  }
  const CsvLayoutDetector detector(head, request);
  if (!detector.HasHeader()) CheckPreviousHeader(request, roots);
  SplitSummary summary =
      CsvRangeReader(file, detector.ApplyLayout(request.split.layout()), request).Read();
  summary.depends_on_other_files = !detector.HasHeader() && request.split.layout().has_names();
  return summary;
}

}  // namespace dsgd
