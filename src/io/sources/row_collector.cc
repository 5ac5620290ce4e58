#include "io/sources/row_collector.h"

#include <arrow/util/utf8.h>

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "base/number_parser.h"

namespace dsgd {
namespace {

constexpr size_t kMaxQuotedBytes = 80;

std::string_view TrimSpaces(std::string_view text) {
  while (text.starts_with(' ') || text.starts_with('\t')) text.remove_prefix(1);
  while (text.ends_with(' ') || text.ends_with('\t')) text.remove_suffix(1);
  return text;
}

}  // namespace

std::optional<double> ParseValue(std::string_view text) {
  double value = 0;
  if (ParseWholeText(text, value)) return value;
  text = TrimSpaces(text);
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  std::string normalized(text);
  const size_t comma = text.find(',');
  if (comma != std::string::npos && (text.size() - comma != 4 || text.starts_with("0,"))) {
    normalized[comma] = '.';
  }
  return ParseWholeText(normalized, value) ? std::optional(value) : std::nullopt;
}

std::string DescribeLongId(std::string_view role, size_t byte_count) {
  return fmt::format("the {} id has {} bytes; the limit is {}", role, byte_count, kMaxIdBytes);
}

std::string QuoteText(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

RowCollector::RowCollector(const ReadRequest& request, const InputLayout& layout,
                           RowFormatter format_row)
    : request_(request),
      format_row_(std::move(format_row)),
      window_(TimeWindow::FromOptions(request.options)),
      time_parser_(request.options.time_format) {
  arrow::util::InitializeUTF8();
  // A later row's number takes a scan, and a CSV column of text has such an id in its first rows.
  if (request.options.table && (request.split.begin() == 0 || layout.separator().empty() ||
                                layout.has_numeric_users() || layout.has_numeric_items())) {
    table_id_role_ = request.options.table == TableKind::kUserGroups ? "user" : "item";
  }
  if (request.options.time_column && layout.column_indexes(kTimeRole) == kNoColumn) {
    partition_value_ = FindPartitionValue(request, *request.options.time_column).value_or("");
    partition_time_ = time_parser_.ParseText(*partition_value_);
  }
}

bool RowCollector::SelectPartitionRow(uint64_t row) {
  if (partition_time_) return SelectRowByTime(*partition_time_);
  if (partition_value_ == "__HIVE_DEFAULT_PARTITION__" || partition_value_ == "null") {
    RejectRow(row, "the time of its partition is null; --max-skipped-rows skips such rows");
    return false;
  }
  RejectRow(row,
            fmt::format("the time {} of its partition {}", QuoteText(partition_value_.value_or("")),
                        time_parser_.DescribeMismatch(partition_value_.value_or(""))));
  return false;
}

bool RowCollector::SelectRowByTime(RowTime time) {
  time_ = time;
  summary_.window_range.AddRows(window_, time, time);
  is_validation_ = window_.IsValidation(time);
  return window_.Contains(time);
}

bool RowCollector::SelectRowByText(uint64_t row, std::string_view text) {
  if (const auto time = time_parser_.ParseText(text)) return SelectRowByTime(*time);
  RejectTime(row, text);
  return false;
}

void RowCollector::RejectTime(uint64_t row, std::string_view text) {
  if (TrimSpaces(text).empty()) return RejectRow(row, "the time is empty");
  RejectRow(row,
            fmt::format("the time {} {}", QuoteText(text), time_parser_.DescribeMismatch(text)));
}

void RowCollector::AppendRow(uint64_t row, const IdView& user, const IdView& item,
                             std::string_view value_text) {
  // The usual case avoids ParseValue, since returning an optional<double> stalls store forwarding.
  if (double value = 0; ParseWholeText(value_text, value)) return AppendRow(row, user, item, value);
  if (const auto value = ParseValue(value_text)) return AppendRow(row, user, item, *value);
  if (TrimSpaces(value_text).empty()) return RejectRow(row, "the value is empty");
  RejectRow(row, fmt::format("the value {} is not a number{}", QuoteText(value_text),
                             value_text.find(',') == std::string_view::npos
                                 ? ""
                                 : "; use a decimal point and no thousands separator"));
}

bool RowCollector::TrySkipRows(RowTime first, RowTime last) {
  if (window_.Overlaps(first, last)) return false;
  summary_.window_range.AddRows(window_, first, last);
  return true;
}

bool RowCollector::TryAppendBatch(RatingBatch batch) {
  if (!table_id_role_.empty() &&
      (table_id_role_ == "user" ? batch.users : batch.items).GetTextBytes() > 0) {
    return false;
  }
  if (partition_value_) {
    if (!partition_time_) return false;
    batch.times.assign(batch.values.size(), *partition_time_);
  }
  if (!batch.times.empty()) {
    const auto [first, last] = std::ranges::minmax(batch.times);
    if (TrySkipRows(first, last)) return true;
    batch.is_validation = window_.IsValidation(last);
    if (!window_.Contains(first) || !window_.Contains(last) ||
        window_.IsValidation(first) != batch.is_validation) {
      return false;
    }
    summary_.window_range.AddRows(window_, first, last);
  }
  if (!std::ranges::all_of(batch.values, [](float value) { return IsValidValue(value); }))
    return false;
  Flush();
  PassOnBatch(batch);
  return true;
}

void RowCollector::RejectRow(uint64_t row, std::string_view cause) {
  const uint64_t limit = request_.options.max_skipped_rows;
  if (++summary_.skipped_row_count > limit) {
    throw Error(
        ErrorCode::kInvalidInput, "{}, {}: {}{}", request_.location, format_row_(row, true), cause,
        limit == 0 ? ""
                   : fmt::format(" (more than max_skipped_rows={} rows are malformed)", limit));
  }
  if (summary_.skipped_row_count == 1) {
    summary_.first_skip_reason =
        fmt::format("{}, {}: {}", request_.location, format_row_(row, false), cause);
  }
}

SplitSummary RowCollector::Finish(ContentEvidence evidence) {
  Flush();
  MergeContentEvidence(spellings_, evidence);
  for (auto* ids : {evidence.mutable_users(), evidence.mutable_items()}) {
    if (!has_flushed_) ids->clear_binary_location();  // No row is in the window.
    if (request_.options.has_literal_ids) ids->clear_signed_hash_location();
  }
  // The listing has checked the partition keys.
  if (request_.options.time_column && !request_.options.time_format && !partition_value_) {
    AddTimeEvidence(
        time_parser_.GetEvidence(request_.split.layout().location(), request_.split.is_rating()),
        evidence);
  }
  evidence.MergeFrom(table_evidence_);
  summary_.content_evidence = evidence.SerializeAsString();
  return summary_;
}

void RowCollector::RejectValue(uint64_t row, double value) {
  if (std::isnan(value)) return RejectRow(row, "the value is NaN, which is not finite");
  RejectRow(row, fmt::format("the value {} is not finite as a float32", value));
}

bool RowCollector::CheckTextId(uint64_t row, std::string_view role, std::string_view text) {
  if (text.empty()) {
    RejectRow(row, fmt::format("the {} id is empty", role));
  } else if (text.size() > kMaxIdBytes) {
    RejectRow(row, DescribeLongId(role, text.size()));
  } else if (!arrow::util::ValidateUTF8(text)) {
    RejectRow(row, fmt::format("the {} id {} is not valid UTF-8", role, QuoteText(text)));
  } else {
    text_bytes_ += text.size();
    if (!table_id_role_.empty() && role == table_id_role_) {
      table_evidence_.set_table_text_row(
          fmt::format("{}, {}", request_.location, format_row_(row, false)));
      table_id_role_ = {};
    }
    return true;
  }
  return false;
}

void RowCollector::PassOnBatch(const RatingBatch& batch) {
  has_flushed_ = true;
  AddIdSpellings(batch.users, request_.location, *spellings_.mutable_users());
  AddIdSpellings(batch.items, request_.location, *spellings_.mutable_items());
  ConsumeBatch(batch);
}

void RowCollector::ConsumeBatch(const RatingBatch& batch) {
  const IdColumn& ids =
      request_.options.table == TableKind::kUserGroups ? batch.users : batch.items;
  for (size_t row = 0; request_.options.table && row < ids.size(); ++row) {
    const IdView id = ids[row];
    // A small negative id, such as -1 for an unknown user, is no hash.
    if (id.bits <= INT64_MAX || (id.kind == IdKind::kNegative && -id.bits <= uint64_t{1} << 32))
      continue;
    std::string& location = id.kind == IdKind::kNegative
                                ? *table_evidence_.mutable_table_signed_location()
                                : *table_evidence_.mutable_table_unsigned_location();
    if (location.empty()) location = request_.location;
  }
  request_.consume(batch);
}

void RowCollector::Flush() {
  for (const bool is_validation : {false, true}) {
    RatingBatch& batch = batches_[is_validation];
    const size_t row_count = batch.values.size();
    if (row_count == 0) continue;
    batch.is_validation = is_validation;
    PassOnBatch(batch);
    batch = {};
    batch.users.reserve(row_count);
    batch.items.reserve(row_count);
    batch.values.reserve(row_count);
  }
  text_bytes_ = 0;
}

}  // namespace dsgd
