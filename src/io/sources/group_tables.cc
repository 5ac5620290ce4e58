#include "io/sources/group_tables.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <regex>

#include "base/number_parser.h"
#include "io/sources/csv_layout.h"
#include "io/sources/file_system.h"
#include "io/sources/input_file.h"
#include "io/time_parser.h"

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

bool IsDatePartition(const std::string& name) {
  constexpr double kMinDateNumber = 1e5;  // A year or a count of days may be an id too.
  static const std::regex pattern(
      R"((month|week|day|hour|dt|ds)=.*|)"
      R"(([^=]*=)?(19|20)\d\d(([-._/]|%2F)[01]\d|[01]\d[0-3]\d)(\D.*)?)",
      std::regex::icase);
  if (std::regex_match(name, pattern)) return true;
  const std::string value = name.substr(name.find('=') + 1);
  double number = 0;
  return ParseWholeText(value, number) ? number >= kMinDateNumber && FitsTimeFormat(number)
                                       : ParseCalendarTime(value).has_value();
}

// Returns those of the file's directories and partition values that are a date or a part of one.
std::string FormatDatePartitions(const std::string& location, const FileListEntry* list_entry) {
  static const std::regex year(R"((year=)?(19|20)\d\d)", std::regex::icase);
  static const std::regex date_field(R"((month=)?\d\d?)", std::regex::icase);
  std::vector<std::string> names = absl::StrSplit(location.substr(0, location.rfind('/')), '/');
  if (list_entry != nullptr) {
    names.clear();
    for (const auto& partition : list_entry->partition_values())
      names.push_back(partition.key() + '=' + partition.value().substr(0, kMaxDateBytes));
  }
  std::vector<std::string> dates;
  bool is_date = false;
  for (size_t index = 0; index < names.size(); ++index) {
    // The fields of a date may be directories, as in 2027/01/08.
    is_date = IsDatePartition(names[index]) ||
              (is_date && std::regex_match(names[index], date_field)) ||
              (index + 1 < names.size() && std::regex_match(names[index], year) &&
               std::regex_match(names[index + 1], date_field));
    if (is_date) dates.push_back(names[index]);
  }
  return fmt::to_string(fmt::join(dates, "/"));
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
