// Decodes one column of a Parquet row group in batches of bounded size.
#pragma once

#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "io/time_parser.h"

namespace dsgd {

bool IsNumericField(const parquet::arrow::SchemaField& field);

// Methods that take an `index` refer to the last batch. Errors are kInvalidInput or
// parquet::ParquetException.
class ParquetColumn {
 public:
  // `field` may be in a struct. `reader` and `location` must outlive this object. Throws unless the
  // column holds numbers, text or, if `is_time`, timestamps or dates.
  ParquetColumn(parquet::arrow::FileReader& reader, const parquet::arrow::SchemaField& field,
                bool is_time, const std::string& location);

  // For a column of ids, whose schema may declare bytes that may or may not be text. If most of
  // the file's first values are not, the text of each is its hexadecimal digits from now on.
  // Otherwise it is the bytes, without the NUL bytes that pad a fixed length.
  void DetectBinaryValues();
  bool IsHexadecimal() const { return is_hexadecimal_; }

  void OpenRowGroup(int group_index, int64_t batch_size);

  // Decodes the next batch of the row group. Returns its row count, which is `batch_size`
  // unless the column ends.
  int64_t ReadBatch();

  // Whether the schema declares text, as opposed to numbers.
  bool IsDeclaredAsText() const { return kind_ == Kind::kBytes; }
  // Decimals are text too, so that they give the same ids and values as in CSV.
  bool HoldsText() const { return kind_ == Kind::kBytes || kind_ == Kind::kDecimal; }

  bool HoldsTimes() const { return kind_ == Kind::kTime; }

  bool IsNull(int64_t index) const;
  // Text beyond kMaxIdBytes + 1 is cut off.
  std::string_view GetText(int64_t index) const;
  double GetNumber(int64_t index) const;
  std::optional<RowTime> GetTime(int64_t index, TimeParser& parser) const;
  // Returns the text, or the number as text.
  std::string FormatField(int64_t index) const;

  bool IsValidId(int64_t index) const;
  IdView GetId(int64_t index) const;
  std::string DescribeInvalidId(int64_t index, std::string_view role) const;

  // Each returns the whole batch, if it has only valid text or non-negative integers, numbers
  // or valid times.
  std::optional<IdColumn> TryGetIds() const;
  std::optional<std::vector<float>> TryGetValues() const;
  std::optional<std::vector<RowTime>> TryGetTimes(TimeParser& parser) const;

  // Returns the first and the last time of the row group, if its statistics have them. It replaces
  // the last batch.
  std::optional<std::array<RowTime, 2>> FindTimeBounds(int group_index, TimeParser& parser);

 private:
  enum class Kind : uint8_t { kSigned, kUnsigned, kFloat, kDecimal, kBytes, kTime };

  struct TextSlot {
    uint32_t offset;  // In text_.
    uint32_t size;    // Before it was cut off; UINT32_MAX for null.
  };

  bool HasUntypedBytes() const;
  // Whether `bytes` would have made the ids hexadecimal, had they been in the sample.
  bool ContradictsText(std::string_view bytes) const;
  std::optional<IdColumn> TryGetTextIds() const;
  void SetBatch(const arrow::Array& array);
  template <typename Reader>
  int64_t ReadBytesBatch();
  bool TryAppendTexts(std::span<const parquet::ByteArray> values);
  void AppendValue(const parquet::ByteArray& value);
  void AppendValue(const parquet::FixedLenByteArray& value);
  void AppendText(std::string_view text);
  void AppendHexadecimal(std::string_view bytes, bool is_uuid);

  parquet::arrow::FileReader& reader_;
  int column_index_;
  const parquet::ColumnDescriptor* descriptor_ = nullptr;
  const std::string& location_;
  Kind kind_ = Kind::kSigned;
  int float_precision_bits_ = 0;
  int64_t batch_size_ = 0;
  int64_t row_count_ = 0;

  // Numbers are decoded by Arrow, and cast without loss to int64, uint64, double, text or RowTime.
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  std::shared_ptr<arrow::Array> array_;
  const uint64_t* numbers_ = nullptr;
  bool has_nulls_ = false;

  // Arrow would copy a dictionary's value into every row, whatever its length.
  std::shared_ptr<parquet::ColumnReader> bytes_reader_;
  bool is_hexadecimal_ = false;
  int64_t rows_per_read_ = 0;
  std::vector<TextSlot> slots_;
  std::vector<char> text_;  // It only grows, so that it is rarely initialized.
  size_t text_size_ = 0;
};

}  // namespace dsgd
