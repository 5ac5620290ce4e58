// Samples and reads an open file in the format that its name or first bytes indicate, and chooses
// the layout that the files of one input share. Errors are kInvalidInput.
#pragma once

#include <arrow/filesystem/filesystem.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/sources/file_listing.h"
#include "io/sources/row_collector.h"

namespace dsgd {

using RandomAccessFilePointer = std::shared_ptr<arrow::io::RandomAccessFile>;
using FileOpener = std::function<RandomAccessFilePointer(const std::string& location)>;

// Returns the layout of one input, and removes the partitions outside the time window from
// input.files. The layout is that of the first CSV header among the first
// few files, or else of the largest file. Each file with names is compared with it when it is read,
// so another order of the files cannot change the columns.
InputLayout PlanInput(InputFiles& input, const FileOpener& open_file, const InputOptions& options,
                      Objective objective);

// Records the layout of one more input in `listing`. Separate inputs may name their columns
// differently, but it throws if CSV without a header would be read in another column order than CSV
// with one.
void AddInputLayout(const InputLayout& layout, bool is_validation, InputListing& listing);

FileSample SampleFile(const RandomAccessFilePointer& file, const std::string& location);

SplitSummary ReadFileRange(const RandomAccessFilePointer& file, const ReadRequest& request);

}  // namespace dsgd
