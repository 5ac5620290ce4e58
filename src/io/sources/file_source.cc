// Lists input files as byte ranges and reads them, checking that they have not changed.
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <exception>
#include <filesystem>
#include <map>
#include <optional>

#include "io/arrow_library.h"
#include "io/sources/file_listing.h"
#include "io/sources/file_readers.h"
#include "io/sources/file_system.h"
#include "io/sources/file_version.h"
#include "io/sources/group_tables.h"
#include "io/sources/input_plan.h"
#include "io/sources/relative_location.h"

namespace dsgd {
namespace {

using arrow::fs::FileInfo;
using proto::input::SplitDescriptor;

constexpr double kRowsPerSplit = 1 << 20;
constexpr uint32_t kSemanticsRevision = 4;
// A compressed file without rows may be this large, since gzip stores its name.
constexpr int64_t kMaxBlankFileBytes = 512;
constexpr size_t kMaxPreviousLocations = 16;
// S3 reports times in whole seconds, so a recently written object could be replaced within the same
// second. Its entity tag is recorded too. The interval includes a margin for clock skew.
constexpr std::chrono::seconds kRecentWriteInterval(10);

// An S3 listing may report milliseconds that a HEAD request omits.
int64_t GetModificationTime(const FileInfo& info) {
  const std::chrono::nanoseconds time = info.mtime().time_since_epoch();
  return (IsS3Location(info.path()) ? std::chrono::floor<std::chrono::seconds>(time) : time)
      .count();
}

// Samples the largest file of each extension.
std::map<std::string, FileSample> SampleFiles(const std::vector<FileInfo>& files,
                                              const AllowedRoots& roots) {
  std::map<std::string, const FileInfo*> largest_files;
  for (const FileInfo& file : files) {
    const FileInfo*& largest = largest_files[file.extension()];
    if (largest == nullptr || file.size() > largest->size()) largest = &file;
  }
  std::map<std::string, FileSample> samples;
  for (const auto& [extension, info] : largest_files) {
    const InputFile file = InputFile::Open(info->path(), roots);
    samples[extension] =
        file.format == FileFormat::kParquet ? SampleParquetFile(file) : SampleCsvFile(file);
  }
  return samples;
}

SplitDescriptor DescribeFile(const FileInfo& file, const InputFiles& input,
                             const AllowedRoots& roots) {
  SplitDescriptor descriptor;
  descriptor.set_location(file.path());
  descriptor.set_semantics_revision(kSemanticsRevision);
  descriptor.set_file_size(file.size());
  descriptor.set_modified_at_ns(GetModificationTime(file));
  if (IsS3Location(file.path()) &&
      file.mtime() > std::chrono::system_clock::now() - kRecentWriteInterval) {
    descriptor.set_entity_tag(FetchEntityTag(file.path(), roots));
  }
  const auto listed_tag = input.entity_tags.find(file.path());
  const bool has_listed_tag =
      descriptor.entity_tag().empty() && listed_tag != input.entity_tags.end();
  const std::string& tag = has_listed_tag ? listed_tag->second : descriptor.entity_tag();
  descriptor.set_file_version(FindFileVersion(file.path(), tag, roots).value_or(""));
  return descriptor;
}

struct PlannedInput {
  InputLayout layout;
  std::map<std::string, SplitDescriptor> descriptors;  // By location.
  std::map<std::string, FileSample> samples;           // By extension.
};

// Fitted to the peaks in journal/bugs/memory/long-listing-exceeds-limit.md.
uint64_t EstimateListingBytes(const FileInfo& file) { return 1280 + 10 * file.path().size(); }

// Returns nothing if PlanInput does. It adds to `listing_bytes`, as InputListing::estimated_bytes.
std::optional<PlannedInput> PlanAndSampleInput(InputFiles& input, const SourceSpec& spec,
                                               std::atomic<uint64_t>& listing_bytes) {
  const std::vector<std::string> names = ResolveColumnIndexes(input.table_columns, spec.options);
  for (auto& [location, entry] : input.file_list) {
    entry.mutable_indexed_column_names()->Assign(names.begin(), names.end());
  }
  PlannedInput plan;
  // The states are recorded first, so that a change after the layout was chosen is noticed.
  std::optional<InputLayout> layout = PlanInput(input, spec, [&](std::span<const FileInfo> files) {
    for (const FileInfo& file : files) {
      if (!plan.descriptors.contains(file.path())) listing_bytes += EstimateListingBytes(file);
    }
    if (spec.check_listing) spec.check_listing(listing_bytes);
    std::vector<std::pair<const FileInfo*, SplitDescriptor*>> new_files;
    for (const FileInfo& file : files) {
      const auto [entry, is_new] = plan.descriptors.try_emplace(file.path());
      if (is_new) new_files.emplace_back(&file, &entry->second);
    }
    RunRequestsInParallel(new_files.size(), [&](size_t index) {
      *new_files[index].second = DescribeFile(*new_files[index].first, input, spec.roots);
    });
  });
  if (!layout) return std::nullopt;
  plan.layout = *std::move(layout);
  plan.samples = SampleFiles(input.files, spec.roots);
  return plan;
}

// The files are read at their resolved locations, so the name of a link must not state another
// time.
void CheckLinkedTimeKey(const std::string& location, const InputLayout& layout,
                        const SourceSpec& spec) {
  const std::optional<std::string>& key = spec.options.time_column;
  if (!key || layout.location().empty() || layout.column_indexes(kTimeRole) != kNoColumn) return;
  const auto find_time = [&](const std::string& path) {
    return TimeParser(spec.options.time_format)
        .ParseText(
            FindPartitionValue({path + "/", spec.options, spec.objective}, *key).value_or(""));
  };
  const std::string target = ResolveLocation(location, spec.roots);
  if (const auto time = find_time(location); time && time != find_time(target)) {
    throw Error(kInvalid,
                "{} leads to {}, so its time is ambiguous; give that target as the input, or the "
                "directory that holds the link",
                location, target);
  }
}

// The files of a table lack the columns that were added later, and their rows are null there.
void CheckTableValueColumn(const InputFiles& input, const InputLayout& layout,
                           const InputOptions& options) {
  if (layout.location().empty() || layout.column_indexes(kValueRole) != kNoColumn ||
      options.value_column || options.is_value_optional) {
    return;
  }
  for (const std::string& name : input.table_columns) {
    if (!IsRoleName(name, kValueRole, options)) continue;
    throw Error(kInvalid,
                "{}: the value is null, since the file lacks its table's column {}; set "
                "--value-column to \"none\" to count each row as 1",
                layout.location(), QuoteText(name));
  }
}

// Returns a Unix time. The deletion of a local file changes its directory; S3 keeps no such time.
int64_t FindLastChangeMs(const std::string& location, const InputFiles& input) {
  // S3 keeps no time of a deletion, so it cannot rule out a change.
  if (input.is_dataset && IsS3Location(location)) return INT64_MAX;
  constexpr int64_t kNanosecondsPerMs = 1'000'000;
  int64_t changed_at_ms = 0;
  std::vector<std::string> paths = input.subdirectories;
  paths.push_back(location);
  for (const FileInfo& file : input.files) {
    if (IsS3Location(file.path())) {
      changed_at_ms = std::max(changed_at_ms, GetModificationTime(file) / kNanosecondsPerMs);
    } else {
      paths.push_back(file.path());
    }
  }
  struct stat status{};
  const auto add_change_time = [&] {
    changed_at_ms = std::max(
        changed_at_ms, status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / kNanosecondsPerMs);
  };
  for (const std::string& path : paths) {
    if (!IsS3Location(path) && stat(path.c_str(), &status) == 0) add_change_time();
  }
  for (std::filesystem::path path = location; path.has_relative_path(); path = path.parent_path()) {
    if (lstat(path.c_str(), &status) == 0 && S_ISLNK(status.st_mode)) add_change_time();
  }
  return changed_at_ms;
}

void AppendSplits(SplitDescriptor descriptor, const FileSample& sample, bool is_validation,
                  InputListing& listing) {
  const uint64_t size = descriptor.file_size();
  const double row_count = static_cast<double>(size) * sample.rows_per_byte;
  const double max_split_count =
      static_cast<double>(size) / std::max(1.0, static_cast<double>(sample.min_split_bytes));
  const uint64_t split_count =
      std::max(1L, std::lround(std::min(row_count / kRowsPerSplit, max_split_count)));
  for (uint64_t index = 1; index <= split_count; ++index) {
    descriptor.set_begin(descriptor.end());
    descriptor.set_end(index == split_count ? size : size / split_count * index);
    listing.splits.push_back(
        {is_validation,
         static_cast<uint64_t>(std::ceil(row_count / static_cast<double>(split_count))),
         descriptor.SerializeAsString()});
  }
  listing.fingerprint +=
      fmt::format("{:?} {} {}\n", descriptor.location(), size, descriptor.modified_at_ns());
}

// Throws unless `file` has the size and entity tag of `split`, and `expected_time_ns` if that is
// set. Returns its modification time.
int64_t CheckUnchanged(const FileSystemPath& path, const SplitDescriptor& split,
                       std::optional<int64_t> expected_time_ns) {
  const FileInfo info = GetValueOrThrow(path.GetInfo(), split.location(), kInvalid);
  const int64_t time_ns = GetModificationTime(info);
  std::string change;
  if (!info.IsFile()) {
    change = "it is missing";
  } else if (std::cmp_not_equal(info.size(), split.file_size())) {
    change = fmt::format("its size is {} bytes instead of {}", info.size(), split.file_size());
  } else if (expected_time_ns && time_ns != *expected_time_ns) {
    change = "its modification time differs";
  } else if (!split.entity_tag().empty() &&
             FetchEntityTag(path.location, {}) != split.entity_tag()) {
    change = "its ETag differs";
  } else {
    return time_ns;
  }
  // A missing file may be a fault of this machine's mount.
  throw Error(info.IsFile() ? kInvalid : ErrorCode::kNotFound,
              "{}: the file changed after the job listed it: {}", split.location(), change);
}

}  // namespace

void plugin::ListFileSplits(const std::vector<std::string>& inputs, bool is_validation,
                            const SourceSpec& spec, InputListing& listing) {
  std::vector<InputFiles> listed_inputs = ListInputFiles(
      inputs, spec.roots,
      [&](const std::string& location) { return IsPartitionOutsideWindow(location, spec); });
  std::vector<PlannedInput> plans(inputs.size());
  std::vector<std::exception_ptr> memory_errors(inputs.size());
  std::atomic<uint64_t> listing_bytes = listing.estimated_bytes;
  RunRequestsInParallel(inputs.size(), [&](size_t index) {
    CheckTableFiles(listed_inputs[index], spec);
    try {
      std::optional<PlannedInput> plan;
      while (!(plan = PlanAndSampleInput(listed_inputs[index], spec, listing_bytes)))
        listed_inputs[index] = std::move(ListInputFiles({inputs[index]}, spec.roots).front());
      plans[index] = *std::move(plan);
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kResourceExhausted) throw;
      memory_errors[index] = std::current_exception();
    }
  });
  // A refusal names the amount for all inputs.
  listing.estimated_bytes = listing_bytes;
  if (spec.check_listing) spec.check_listing(listing_bytes);
  for (const std::exception_ptr& error : memory_errors) {
    if (error) std::rethrow_exception(error);
  }
  std::vector<std::string> side_files;
  for (size_t input_index = 0; input_index < inputs.size(); ++input_index) {
    const InputFiles& input = listed_inputs[input_index];
    auto& [layout, descriptors, samples] = plans[input_index];
    CheckLinkedTimeKey(inputs[input_index], layout, spec);
    CheckTableValueColumn(input, layout, spec.options);
    AddInputLayout(layout, is_validation, listing);
    std::ranges::copy(input.side_files, std::back_inserter(side_files));
    listing.changed_at_ms =
        std::max(listing.changed_at_ms, FindLastChangeMs(inputs[input_index], input));
    std::vector<std::string> previous_locations;
    for (const FileInfo& file : input.files) {
      SplitDescriptor descriptor = std::move(descriptors.at(file.path()));
      descriptors.erase(file.path());
      listing.has_file_versions &= !descriptor.file_version().empty();
      descriptor.set_may_be_empty(input.is_dataset);
      if (const auto* entry = input.FindListEntry(file.path())) {
        *descriptor.mutable_list_entry() = *entry;
      }
      *descriptor.mutable_layout() = layout;
      descriptor.set_input_directory_size(input.directory.empty() && !input.is_dataset
                                              ? file.path().size()
                                              : input.directory.size());
      if (const auto& key = spec.options.time_column;
          key && !layout.location().empty() && layout.column_indexes(kTimeRole) == kNoColumn) {
        const LayoutRequest request = {file.path(), spec.options, spec.objective,
                                       input.FindListEntry(file.path())};
        descriptor.set_time_key(FindPartitionValue(request, *key).value_or(""));
      }
      if (!layout.separator().empty() && layout.has_names()) {
        for (const std::string& previous : previous_locations)
          *descriptor.add_previous_locations() = EncodeRelativeLocation(previous, file.path());
      }
      if (file.size() > kMaxBlankFileBytes) previous_locations.clear();
      if (previous_locations.size() == kMaxPreviousLocations) {
        previous_locations.erase(previous_locations.begin() + 1);
      }
      previous_locations.push_back(file.path());
      AppendSplits(std::move(descriptor), samples.at(file.extension()), is_validation, listing);
    }
  }
  if (!side_files.empty()) {
    listing.warnings.push_back(fmt::format("skipped {} side file(s) without rows, such as {:?}",
                                           side_files.size(), side_files.front()));
  }
}

SplitSummary plugin::ReadFileSplit(const SplitDescriptor& split, const SourceSpec& spec,
                                   const std::function<void(const RatingBatch&)>& consume) {
  const FileSystemPath path = OpenFileSystem(split.location(), spec.roots);
  // A PUT that its client retried can complete after the listing, with the same content and a later
  // time, so an entity tag takes precedence. The time must still be constant during the read,
  // because the tag would miss a change that was reverted.
  const int64_t time_ns = CheckUnchanged(
      path, split,
      split.entity_tag().empty() ? std::optional(split.modified_at_ns()) : std::nullopt);
  const FileListEntry* list_entry = split.has_list_entry() ? &split.list_entry() : nullptr;
  const ReadRequest request{
      {split.location(), spec.options, spec.objective, list_entry}, split, consume};
  SplitSummary summary;
  try {
    const InputFile file = InputFile::Open(split.location(), spec.roots);
    summary = file.format == FileFormat::kParquet ? ReadParquetRange(file, request, *spec.footers)
                                                  : ReadCsvRange(file, request, spec.roots);
  } catch (const Error&) {
    // A concurrent write is the real cause of any malformed row or refused range that it produced.
    CheckUnchanged(path, split, time_ns);
    throw;
  }
  CheckUnchanged(path, split, time_ns);
  return summary;
}

}  // namespace dsgd
