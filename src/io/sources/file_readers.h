// Reads ratings from CSV and Parquet files. Errors in their content are kInvalidInput.
#pragma once

#include "io/footer_cache.h"
#include "io/sources/input_file.h"
#include "io/sources/row_collector.h"

namespace dsgd {

// What a sample of one file predicts about files of its kind.
struct FileSample {
  double rows_per_byte = 0;
  uint64_t min_split_bytes = 0;
};

FileSample SampleCsvFile(const InputFile& file);
FileSample SampleParquetFile(const InputFile& file);

// The result is empty if the file has no rows.
InputLayout DetectParquetLayout(const InputFile& file, const LayoutRequest& request);

// A plain file is divided at a row boundary near each end of the byte range; a compressed one
// belongs to the range that starts at 0. Rows are numbered from 1, as in a spreadsheet: the header
// and empty rows count.
SplitSummary ReadCsvRange(const InputFile& file, const ReadRequest& request,
                          const AllowedRoots& roots);

// The byte range owns the row groups whose midpoints it holds.
SplitSummary ReadParquetRange(const InputFile& file, const ReadRequest& request,
                              FooterCache& footers);

}  // namespace dsgd
