// Validates the rows of one split, counts the skipped ones and passes the others on in batches.
#pragma once

#include <array>
#include <cfloat>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/content_evidence.h"
#include "io/input_source.h"
#include "io/sources/columns.h"
#include "io/split.pb.h"
#include "io/time_parser.h"

namespace dsgd {

// What a reader needs besides the open file.
struct ReadRequest : LayoutRequest {
  // Splits that tile the file yield each row exactly once.
  const proto::input::SplitDescriptor& split;
  const std::function<void(const RatingBatch&)>& consume;
};

// Parses a decimal number with optional surrounding spaces. A decimal comma is accepted unless it
// could be a thousands separator.
std::optional<double> ParseValue(std::string_view text);

// Every value passes through a double, so that all formats round alike. Adding 0 turns -0 into 0,
// which not every writer keeps apart.
inline float RoundValue(double value) { return static_cast<float>(value) + 0.0F; }

// Returns the start of `text`, quoted and escaped for a message.
std::string QuoteText(std::string_view text);

std::string DescribeLongId(std::string_view role, size_t byte_count);

class RowCollector {
 public:
  // Returns the position of `row` for a message. It may take long only if `is_fatal`.
  using RowFormatter = std::function<std::string(uint64_t row, bool is_fatal)>;

  // `layout` is that of the file.
  RowCollector(const ReadRequest& request, const InputLayout& layout, RowFormatter format_row);

  TimeParser& GetTimeParser() { return time_parser_; }

  // One of these precedes each AppendRow. Each sets the row's time, and returns false if the row is
  // outside the time window or has been rejected. The first is for a file without a time column.
  bool SelectRow(uint64_t row) { return !partition_value_ || SelectPartitionRow(row); }
  bool SelectRowByTime(RowTime time);
  bool SelectRowByText(uint64_t row, std::string_view text);

  void AppendRow(uint64_t row, const IdView& user, const IdView& item, double value) {
    const float rounded = RoundValue(value);
    if (!IsValidValue(rounded)) [[unlikely]] {
      return RejectValue(row, value);
    }
    if (user.kind == IdKind::kText && !CheckTextId(row, "user", user.text)) return;
    if (item.kind == IdKind::kText && !CheckTextId(row, "item", item.text)) return;
    RatingBatch& batch = batches_[is_validation_];
    batch.users.Append(user);
    batch.items.Append(item);
    batch.values.push_back(rounded);
    if (time_) batch.times.push_back(*time_);
    if (batch.values.size() == kBatchRows || text_bytes_ >= kBatchTextBytes) Flush();
  }

  void AppendRow(uint64_t row, const IdView& user, const IdView& item, std::string_view value_text);

  // Returns whether rows with times from `first` to `last` are all outside the time window.
  bool TrySkipRows(RowTime first, RowTime last);

  // Passes on or drops `batch` as a whole, unless one of its values is invalid or a bound of the
  // time window divides it. Its ids must be valid, and it has times if the file has that column.
  bool TryAppendBatch(RatingBatch batch);

  // Counts `row` as skipped. Throws kInvalidInput if that exceeds max_skipped_rows.
  void RejectRow(uint64_t row, std::string_view cause);
  // The same for a row whose time GetTimeParser() does not convert.
  void RejectTime(uint64_t row, std::string_view text);

  // Passes on the last batch. The result has `evidence`, and that of the times.
  SplitSummary Finish(ContentEvidence evidence);

  bool HasSeenRows() const { return has_flushed_ || time_ || summary_.skipped_row_count > 0; }

 private:
  static constexpr size_t kBatchRows = 65536;
  static constexpr size_t kBatchTextBytes = size_t{1} << 20;

  static bool IsValidValue(float value) { return value >= -FLT_MAX && value <= FLT_MAX; }
  void RejectValue(uint64_t row, double value);
  bool CheckTextId(uint64_t row, std::string_view role, std::string_view text);
  bool SelectPartitionRow(uint64_t row);
  void PassOnBatch(const RatingBatch& batch);
  void ConsumeBatch(const RatingBatch& batch);
  void Flush();

  const ReadRequest& request_;
  RowFormatter format_row_;
  TimeWindow window_;
  TimeParser time_parser_;
  std::optional<std::string> partition_value_;  // Set if the time is a partition key.
  std::optional<RowTime> partition_time_;
  // Of the selected row.
  std::optional<RowTime> time_;
  bool is_validation_ = false;
  std::array<RatingBatch, 2> batches_;  // By is_validation.
  size_t text_bytes_ = 0;               // Of the ids in batches_.
  SplitSummary summary_;
  ContentEvidence spellings_;
  bool has_flushed_ = false;
  // The role of a table's ids, until one of them is text. Otherwise empty.
  std::string_view table_id_role_;
  ContentEvidence table_evidence_;
};

}  // namespace dsgd
