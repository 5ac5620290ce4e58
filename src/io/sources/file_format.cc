#include "io/sources/file_format.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/utf8.h>
#include <parquet/exception.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "io/sources/csv_layout.h"
#include "io/sources/csv_reader.h"
#include "io/sources/file_system.h"
#include "io/sources/parquet_reader.h"
#include "io/sources/text_file.h"

namespace dsgd {
namespace {

using arrow::fs::FileInfo;

// The listing looks for a header in this many files, so that its time does not grow with the input.
constexpr size_t kMaxHeaderSearchFiles = 16;
// More than the magic number, since an S3 error reply has to fit in the buffer of the read.
constexpr int64_t kFormatProbeBytes = 4096;
constexpr size_t kMaxReportedNameBytes = 256;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidInput;

enum class Format : uint8_t { kParquet, kCsv, kGzipCsv };

bool HasParquetName(const std::string& location) { return location.ends_with(".parquet"); }

Format DetectFormat(arrow::io::RandomAccessFile& file, const std::string& location) {
  if (HasParquetName(location)) return Format::kParquet;
  const std::string magic =
      GetValueOrThrow(file.ReadAt(0, kFormatProbeBytes), location, kInvalid)->ToString();
  if (magic.starts_with("PAR1")) return Format::kParquet;
  return magic.starts_with("\x1f\x8b") ? Format::kGzipCsv : Format::kCsv;
}

// Returns nothing for a Parquet file.
std::optional<std::string> ReadCsvHead(const RandomAccessFilePointer& file,
                                       const std::string& location) {
  const Format format = DetectFormat(*file, location);
  if (format == Format::kParquet) return std::nullopt;
  return TextFile(file, format == Format::kGzipCsv, location).ReadWindow(0);
}

std::optional<std::string> GetReportedName(const InputLayout& layout, ColumnRole role) {
  const std::string& name = layout.column_names(role);
  if (layout.column_indexes(role) == kNoColumn && name.empty()) return std::nullopt;
  arrow::util::InitializeUTF8();
  return name.size() <= kMaxReportedNameBytes && arrow::util::ValidateUTF8(name) ? name
                                                                                 : QuoteText(name);
}

// Returns read(), and converts the Parquet library's exceptions to Error.
template <typename Reader>
auto TranslateParquetErrors(const std::string& location, Reader read) {
  try {
    return read();
  } catch (const parquet::ParquetStatusException& error) {
    throw MakeArrowError(error.status(), location, kInvalid);
  } catch (const parquet::ParquetException& error) {
    throw Error(kInvalid, "{}: {}", location, error.what());
  }
}

// The warnings name no file, so that a glob of many files gives each once.
void AddLayoutWarnings(const InputLayout& layout, std::vector<std::string>& warnings) {
  const auto add_warning = [&](const std::string& warning) {
    if (std::ranges::count(warnings, warning) == 0) warnings.push_back(warning);
  };
  if (layout.has_field_ids()) {
    add_warning(
        "the input's Parquet columns have field ids, as the data files of an Iceberg table do; "
        "such files may hold deleted and replaced rows, so train on a file list from "
        "dsgd.write_file_list");
  }
  if (IsUncertainTimeFormat(layout.inferred_time_format())) {
    add_warning(
        fmt::format("as Unix seconds, the first times of {} are before 1974; they were read as "
                    "with --time-format {}, so set that option to confirm or change it",
                    QuoteText(layout.column_names(kTimeRole)), layout.inferred_time_format()));
  }
}

InputLayout ChooseInputLayout(const InputFiles& input, std::span<const FileInfo> files,
                              const FileOpener& open_file, const InputOptions& options,
                              Objective objective) {
  // Parquet files always have names, so only CSV files depend on the layout.
  auto other_files =
      files | std::views::filter([](auto& file) { return !HasParquetName(file.path()); });
  for (const FileInfo& file : other_files | std::views::take(kMaxHeaderSearchFiles)) {
    const LayoutRequest request{file.path(), options, objective, input.FindListEntry(file.path())};
    const auto head = ReadCsvHead(open_file(file.path()), file.path());
    if (!head) break;
    if (HasCsvHeader(*head, request)) return DetectCsvLayout(*head, request);
  }
  const FileInfo& largest = *std::ranges::max_element(files, {}, [](const FileInfo& file) {
    return std::pair(!HasParquetName(file.path()), file.size());
  });
  const LayoutRequest request{largest.path(), options, objective,
                              input.FindListEntry(largest.path())};
  const auto file = open_file(largest.path());
  const auto head = ReadCsvHead(file, largest.path());
  if (!head) {
    return TranslateParquetErrors(largest.path(),
                                  [&] { return DetectParquetLayout(file, request); });
  }
  return IsBlankText(*head) ? InputLayout() : DetectCsvLayout(*head, request);
}

}  // namespace

InputLayout PlanInput(InputFiles& input, const FileOpener& open_file, const InputOptions& options,
                      Objective objective) {
  std::vector<FileInfo>& files = input.files;
  if (!options.time_column) return ChooseInputLayout(input, files, open_file, options, objective);
  const TimeWindow window = TimeWindow::FromOptions(options);
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const FileInfo& file : files) {
    const LayoutRequest request{file.path(), options, objective, input.FindListEntry(file.path())};
    keys.push_back(FindPartitionValue(request, *options.time_column).value_or(""));
  }
  const std::string key_format = InferTimeFormat(keys);
  TimeParser key_parser(options.time_format, key_format);
  std::vector<FileInfo> selected_files;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto time = key_parser.ParseText(keys[index]);
    if (!time || window.Contains(*time)) selected_files.push_back(files[index]);
  }
  InputLayout layout = ChooseInputLayout(input, selected_files.empty() ? files : selected_files,
                                         open_file, options, objective);
  // A column takes precedence over a partition key of the same name.
  if (!layout.location().empty() && layout.column_indexes(kTimeRole) == kNoColumn) {
    if (!options.time_format && key_format == kSmallUnixTimes) {
      throw Error(kInvalid,
                  "{}: the partition key {:?} is not a whole date; choose another --time-column, "
                  "or set --time-format",
                  layout.location(), *options.time_column);
    }
    layout.set_inferred_time_format(key_format);
    files = std::move(selected_files);
  }
  if (options.time_format) layout.clear_inferred_time_format();
  return layout;
}

void AddInputLayout(const InputLayout& layout, bool is_validation, InputListing& listing) {
  if (layout.location().empty()) return;
  AddLayoutWarnings(layout, listing.warnings);
  if (!is_validation && !listing.columns.user) {
    listing.columns = {GetReportedName(layout, kUserRole), GetReportedName(layout, kItemRole),
                       GetReportedName(layout, kValueRole), GetReportedName(layout, kTimeRole)};
  }
  if (layout.separator().empty()) return;
  for (const std::string& encoded : listing.csv_layouts) {
    InputLayout other;
    DSGD_CHECK(other.ParseFromString(encoded));
    if (other.has_names() != layout.has_names()) {
      CheckSameColumns(other, layout);
    } else if (std::ranges::equal(other.column_indexes(), layout.column_indexes())) {
      return;
    }
  }
  listing.csv_layouts.push_back(layout.SerializeAsString());
}

FileSample SampleFile(const RandomAccessFilePointer& file, const std::string& location) {
  const Format format = DetectFormat(*file, location);
  if (format == Format::kParquet) return SampleParquetFile(file, location);
  return SampleCsvFile(file, format == Format::kGzipCsv, location);
}

SplitSummary ReadFileRange(const RandomAccessFilePointer& file, const ReadRequest& request) {
  const Format format = DetectFormat(*file, request.location);
  if (format != Format::kParquet) return ReadCsvRange(file, format == Format::kGzipCsv, request);
  return TranslateParquetErrors(request.location, [&] { return ReadParquetRange(file, request); });
}

}  // namespace dsgd
