#include "io/sources/input_plan.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arrow/buffer.h>
#include <arrow/util/utf8.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <span>

#include "base/proto.h"
#include "io/sources/csv_layout.h"
#include "io/sources/file_readers.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

using arrow::fs::FileInfo;

// The listing looks for a header in this many files, so that its time does not grow with the input.
constexpr size_t kMaxHeaderSearchFiles = 16;
constexpr size_t kMaxReportedNameBytes = 256;

std::optional<std::string> GetReportedName(const InputLayout& layout, ColumnRole role) {
  const std::string& name = layout.column_names(role);
  if (layout.column_indexes(role) == kNoColumn && name.empty()) return std::nullopt;
  arrow::util::InitializeUTF8();
  return name.size() <= kMaxReportedNameBytes && arrow::util::ValidateUTF8(name) ? name
                                                                                 : QuoteText(name);
}

LayoutRequest CreateRequest(const InputFiles& input, const FileInfo& file, const SourceSpec& spec) {
  return {file.path(), spec.options, spec.objective, input.FindListEntry(file.path())};
}

// Advice about columns would mislead for a text such as a licence beside Parquet files.
InputLayout DetectCsvLayout(const CsvLayoutDetector& detector, const FileInfo& file,
                            std::span<const FileInfo> files) {
  try {
    return detector.DetectLayout();
  } catch (const Error& error) {
    const auto is_parquet = [](const FileInfo& other) { return HasParquetName(other.path()); };
    const std::string name = absl::AsciiStrToLower(file.base_name());
    if (error.GetCode() != kInvalid || std::ranges::none_of(files, is_parquet) ||
        absl::StrContains(name, ".csv") || absl::StrContains(name, ".tsv")) {
      throw;
    }
    throw Error(kInvalid,
                "{} is beside Parquet files, but is not Parquet and cannot be read as CSV; if it "
                "has no rows, start its name with '_', and otherwise end it with .csv",
                file.path());
  }
}

InputLayout ChooseInputLayout(const InputFiles& input, std::span<const FileInfo> files,
                              const SourceSpec& spec) {
  const FileInfo& largest = *std::ranges::max_element(files, {}, [](const FileInfo& file) {
    return std::pair(!HasParquetName(file.path()), file.size());
  });
  // Parquet files always have names, so only CSV files depend on the layout.
  auto other_files =
      files | std::views::filter([](auto& file) { return !HasParquetName(file.path()); });
  const FileInfo* header_file = nullptr;  // It has a header and no rows to infer anything from.
  std::string header;
  for (const FileInfo& info : other_files | std::views::take(kMaxHeaderSearchFiles)) {
    const InputFile file = InputFile::Open(info.path(), spec.roots);
    if (file.format == FileFormat::kParquet) break;
    header = file.ReadTextWindow(0);
    const CsvLayoutDetector detector(header, CreateRequest(input, info, spec));
    if (!detector.HasHeader()) continue;
    if (detector.HasDataRows()) return DetectCsvLayout(detector, info, files);
    header_file = &info;
    break;
  }
  const LayoutRequest request = CreateRequest(input, largest, spec);
  const InputFile file = InputFile::Open(largest.path(), spec.roots);
  if (file.format == FileFormat::kParquet) return DetectParquetLayout(file, request);
  const std::string head = file.ReadTextWindow(0);
  const CsvLayoutDetector detector(head, request);
  if (header_file != nullptr && !detector.HasHeader()) {
    return CsvLayoutDetector(header + head, CreateRequest(input, *header_file, spec))
        .DetectLayout();
  }
  return IsBlankText(head) ? InputLayout() : DetectCsvLayout(detector, largest, files);
}

void RefuseIncompleteFiles(const InputFiles& input, const AllowedRoots& roots) {
  for (const auto& [location, error] : input.incomplete_files) {
    // Commit logs are read after the listing, so they also name the files added since.
    if (error.GetCode() != ErrorCode::kNotFound ||
        !GetValueOrThrow(OpenFileSystem(location, roots).GetInfo(), location).IsFile()) {
      throw Error(error);
    }
  }
}

// Erases the incomplete files whose value of the time key is outside `window`. No other key
// tells the times of a file's rows.
void EraseIncompleteFiles(InputFiles& input, const SourceSpec& spec, const TimeWindow& window,
                          TimeParser& key_parser) {
  std::erase_if(input.incomplete_files, [&](const auto& entry) {
    const auto key =
        FindPartitionValue({entry.first, spec.options, spec.objective}, *spec.options.time_column);
    const auto time = key_parser.ParseText(key.value_or(""));
    return time && !window.Contains(*time);
  });
}

// A Parquet file has no footer while it is written. Erases such files of the newest partition, if
// that is after `window`. `keys` holds each file's value of the time key.
void EraseOpenParquetFiles(std::vector<FileInfo>& files, std::span<const std::string> keys,
                           const SourceSpec& spec, const TimeWindow& window,
                           TimeParser& key_parser) {
  constexpr std::string_view kParquetEnd = "PAR1";
  std::optional<RowTime> newest_time;
  for (const std::string& key : keys)
    newest_time = std::max(newest_time, key_parser.ParseText(key));
  if (newest_time < window.until) return;
  std::vector<FileInfo*> newest_files;
  for (size_t index = 0; index < files.size(); ++index) {
    if (key_parser.ParseText(keys[index]) == newest_time) newest_files.push_back(&files[index]);
  }
  RunRequestsInParallel(newest_files.size(), [&](size_t index) {
    FileInfo& info = *newest_files[index];
    const InputFile file = InputFile::Open(info.path(), spec.roots);
    if (file.format != FileFormat::kParquet) return;
    const int64_t offset = info.size() - std::ssize(kParquetEnd);
    if (offset <= 0 ||
        GetValueOrThrow(file.content->ReadAt(offset, std::ssize(kParquetEnd)), info.path())
                ->ToString() != kParquetEnd) {
      info.set_type(arrow::fs::FileType::NotFound);
    }
  });
  std::erase_if(files, std::not_fn(&FileInfo::IsFile));
}

// Files without a header are read in the default order. Throws if a header in the partitions
// outside the window has another.
void CheckExcludedHeaders(const InputFiles& input, std::span<const FileInfo> selected_files,
                          const InputLayout& layout, const SourceSpec& spec) {
  if (layout.has_names() || layout.separator().empty() || selected_files.empty()) return;
  const auto end = std::ranges::find(input.files, selected_files[0].path(), &FileInfo::path);
  const size_t file_count = end - input.files.begin();
  for (size_t index = 0; index < file_count; ++index) {
    if (std::min(index, file_count - 1 - index) >= kMaxHeaderSearchFiles) continue;
    const FileInfo& info = input.files[index];
    InputLayout other;
    try {
      const InputFile file = InputFile::Open(info.path(), spec.roots);
      if (file.format == FileFormat::kParquet) continue;
      other = CsvLayoutDetector(file.ReadTextWindow(0), CreateRequest(input, info, spec))
                  .DetectLayout();
    } catch (const Error&) {
      continue;  // A file outside the window need not be readable.
    }
    if (other.has_names() && other.column_count() == layout.column_count()) {
      CheckSameColumns(other, layout);
    }
  }
}

}  // namespace

bool IsPartitionOutsideWindow(const std::string& location, const SourceSpec& spec) {
  const InputOptions& options = spec.options;
  if (!options.time_column) return false;
  const auto key = FindPartitionValue({location, options, spec.objective}, *options.time_column);
  const auto time = TimeParser(options.time_format).ParseText(key.value_or(""));
  return time && !TimeWindow::FromOptions(options).Contains(*time);
}

std::optional<InputLayout> PlanInput(InputFiles& input, const SourceSpec& spec,
                                     const FileRecorder& record_files) {
  const auto prepare_files = [&](std::span<FileInfo> files) {
    input.LocateFiles(files, spec.roots);
    record_files(files);
    return files;
  };
  const InputOptions& options = spec.options;
  std::vector<FileInfo>& files = input.files;
  if (!options.time_column) {
    RefuseIncompleteFiles(input, spec.roots);
    return ChooseInputLayout(input, prepare_files(files), spec);
  }
  const TimeWindow window = TimeWindow::FromOptions(options);
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const FileInfo& file : files) {
    const LayoutRequest request = CreateRequest(input, file, spec);
    keys.push_back(FindPartitionValue(request, *options.time_column).value_or(""));
  }
  TimeParser key_parser(options.time_format);
  std::vector<FileInfo> selected_files;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto time = key_parser.ParseText(keys[index]);
    if (!time || window.Contains(*time)) selected_files.push_back(files[index]);
  }
  const auto is_skipped = [&](const FileInfo& file) {
    return IsPartitionOutsideWindow(file.path(), spec);
  };
  if (input.has_unread_markers &&
      (selected_files.empty() || std::ranges::any_of(selected_files, is_skipped))) {
    return std::nullopt;
  }
  InputLayout layout = ChooseInputLayout(
      input, prepare_files(selected_files.empty() ? files : selected_files), spec);
  // A column takes precedence over a partition key of the same name.
  if (!layout.location().empty() && layout.column_indexes(kTimeRole) == kNoColumn) {
    CheckTimeFormat(key_parser.GetEvidence(layout.location(), /*is_rating=*/false));
    CheckExcludedHeaders(input, selected_files, layout, spec);
    files = std::move(selected_files);
    EraseIncompleteFiles(input, spec, window, key_parser);
  } else {
    if (input.has_unread_markers) return std::nullopt;
    // The key is the start of a partition, whose rows may be later.
    EraseIncompleteFiles(input, spec, {.until = window.until}, key_parser);
    prepare_files(files);
    EraseOpenParquetFiles(files, keys, spec, window, key_parser);
  }
  RefuseIncompleteFiles(input, spec.roots);
  return layout;
}

void AddInputLayout(const InputLayout& layout, bool is_validation, InputListing& listing) {
  if (layout.location().empty()) return;
  if (!is_validation && !listing.columns.user) {
    listing.columns = {GetReportedName(layout, kUserRole), GetReportedName(layout, kItemRole),
                       GetReportedName(layout, kValueRole), GetReportedName(layout, kTimeRole)};
  }
  if (layout.separator().empty()) return;
  for (const std::string& encoded : listing.csv_layouts) {
    const auto other = ParseProto<InputLayout>(encoded);
    if (other.has_names() != layout.has_names()) {
      CheckSameColumns(other, layout);
    } else if (std::ranges::equal(other.column_indexes(), layout.column_indexes())) {
      return;
    }
  }
  listing.csv_layouts.push_back(layout.SerializeAsString());
}

}  // namespace dsgd
