// Finds a CSV file's separator, header and columns, and checks them against its first rows
// (journal/design/input-layout.md).
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "io/sources/columns.h"

namespace dsgd {

// How to read one file.
struct CsvLayout {
  InputLayout input;
  // Where the rows after the title and the header begin.
  uint64_t data_offset = 0;
  uint64_t header_row_count = 0;          // The rows before data_offset.
  std::vector<std::string> header_names;  // Of all columns, normalized.
};

// The first rows that are not blank, as one separator divides them.
struct CsvSample {
  struct Row {
    std::vector<std::string> fields;
    size_t end_offset = 0;
    size_t number = 0;
  };

  // Returns the fields of `column` in rows[first_row] and the rows below it.
  std::vector<std::string> ListFields(size_t column, size_t first_row) const;

  std::string separator;
  std::vector<Row> rows;
  size_t column_count = 0;  // The most frequent field count above 1.
  size_t matching_row_count = 0;
  std::string alternative_separator;  // Another separator that fits the rows as well, if any.
};

// Errors are kInvalidInput with the cause.
class CsvLayoutDetector {
 public:
  // `head` is the start of the decompressed file. The referents of `request` outlive this object.
  CsvLayoutDetector(std::string_view head, const LayoutRequest& request);

  bool HasHeader() const { return first_data_row_ > 0; }
  bool HasDataRows() const { return first_data_row_ < sample_.rows.size(); }

  // Returns the layout that this file gives to its input. Throws if it is unsupported or ambiguous.
  InputLayout DetectLayout() const;

  // A file without a header takes `input_layout`. Throws if a header disagrees with it.
  CsvLayout ApplyLayout(const InputLayout& input_layout) const;

 private:
  std::vector<ColumnDescription> DescribeColumns() const;
  InputLayout SelectCsvColumns() const;
  // These throw if `layout` is not the only reading of the sample.
  void CheckFirstRowIsData(const InputLayout& layout) const;
  void CheckRowsWithoutHeader(const InputLayout& layout) const;
  [[noreturn]] void ThrowAmbiguousHeader(size_t row) const;

  const std::string head_;
  const LayoutRequest request_;
  const CsvSample sample_;
  // In sample_.rows. The row above it is the header, and any rows above that are a title.
  size_t first_data_row_ = 0;
  bool has_known_names_ = false;  // The header is known by its names.
};

inline bool HasDigit(std::string_view field) {
  return std::ranges::any_of(field, absl::ascii_isdigit);
}

// Returns whether `head` has only blank rows.
bool IsBlankText(std::string_view head);

}  // namespace dsgd
