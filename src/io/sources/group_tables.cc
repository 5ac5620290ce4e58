#include "io/sources/group_tables.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <regex>

#include "io/sources/csv_layout.h"
#include "io/sources/file_system.h"
#include "io/sources/input_file.h"

namespace dsgd {
namespace {

constexpr size_t kMaxDateBytes = 64;

// A description may name the columns too, but not in a first line with separators.
bool HasTableHeader(const std::string& location, const SourceSpec& spec) {
  const std::string head = InputFile::Open(location, spec.roots).ReadTextWindow(0);
  if (NormalizeName(head.substr(0, head.find('\n'))).find("group") == std::string::npos)
    return false;
  try {
    return CsvLayoutDetector(head, {location, spec.options, spec.objective})
               .DetectLayout()
               .separator() != " ";
  } catch (const Error&) {
    return false;
  }
}

// Returns those of the file's directories and partition values that are a date or a part of one.
std::string FormatDatePartitions(const std::string& location, const FileListEntry* list_entry) {
  static const std::regex pattern(
      R"((month|week|day|hour|dt|ds)=.*|([^=]*=)?(19|20)\d\d(-[01]\d|[01]\d[0-3]\d)(\D.*)?)");
  std::vector<std::string> names = absl::StrSplit(location.substr(0, location.rfind('/')), '/');
  if (list_entry != nullptr) {
    names.clear();
    for (const auto& partition : list_entry->partition_values())
      names.push_back(partition.key() + '=' + partition.value().substr(0, kMaxDateBytes));
  }
  std::erase_if(names, [](const std::string& name) { return !std::regex_match(name, pattern); });
  return fmt::to_string(fmt::join(names, "/"));
}

// The union of daily snapshots would keep every licence that has ended.
void RefuseSnapshots(const InputFiles& input) {
  std::string first;
  for (const arrow::fs::FileInfo& file : input.files) {
    const std::string dates = FormatDatePartitions(file.path(), input.FindListEntry(file.path()));
    if (first.empty()) first = dates;
    if (dates.empty() || dates == first) continue;
    throw Error(kInvalid,
                "{}: the table has the partitions {} and {}, but no time window applies to it; "
                "give the current partition, or each one if they add up",
                file.path(), first, dates);
  }
}

}  // namespace

void CheckTableFiles(const InputFiles& input, const SourceSpec& spec) {
  if (!spec.options.table) return;
  for (const std::string& location : input.side_files) {
    if (!HasTableHeader(location, spec)) continue;
    throw Error(kInvalid,
                "{} has the table's header but the name of a side file; rename or remove it",
                location);
  }
  if (spec.options.table == TableKind::kGroupItems) RefuseSnapshots(input);
}

}  // namespace dsgd
