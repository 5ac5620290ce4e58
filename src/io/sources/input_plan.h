// Chooses the layout that the files of one input share. Errors are kInvalidInput.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "io/arrow_library.h"
#include "io/sources/columns.h"
#include "io/sources/file_listing.h"

namespace dsgd {

using FileRecorder = std::function<void(std::span<const arrow::fs::FileInfo>)>;

// Returns whether the partition key of the time column puts `location` outside the time window.
bool IsPartitionOutsideWindow(const std::string& location, const SourceSpec& spec);

// Returns the layout of one input, and removes the partitions outside the time window from
// input.files. The layout is that of the first CSV header among the first few files, or else of the
// largest file. Each file with names is compared with it when it is read, so another order of the
// files cannot change the columns.
//
// It calls `record_files` with each remaining file, perhaps twice, before it reads that file.
// It returns nothing if input.has_unread_markers, but the partitions outside the window are needed.
std::optional<InputLayout> PlanInput(InputFiles& input, const SourceSpec& spec,
                                     const FileRecorder& record_files);

// Records the layout of one more input in `listing`. Separate inputs may name their columns
// differently, but it throws if CSV without a header would be read in another column order than CSV
// with one.
void AddInputLayout(const InputLayout& layout, bool is_validation, InputListing& listing);

}  // namespace dsgd
