// Reads ratings from CSV and Parquet files. Errors in their content are kInvalidInput.
//
// To add a format:
// 1. Write its reader as parquet_reader.cc does, and declare it here. One function estimates rows
//    per byte, one passes the file's columns to SelectColumns, and one gives the rows of a byte
//    range to a RowCollector, which validates them. Each row must belong to exactly one range,
//    however the file is divided.
// 2. Add it to FileFormat in input_file.h, and to the functions that detect, plan, sample and read
//    a file by its format. Listing, S3, change detection and ArrowLibrary need no change.
// 3. Test it in tests/unit/io/ with ReadRows and ReadRanges.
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
