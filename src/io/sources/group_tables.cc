#include "io/sources/group_tables.h"

#include <map>

#include "base/number_parser.h"
#include "io/sources/csv_layout.h"
#include "io/sources/file_system.h"
#include "io/sources/input_file.h"
#include "io/time_parser.h"

namespace dsgd {
namespace {

bool HasTableHeader(const std::string& location, const SourceSpec& spec) {
  const std::string head = InputFile::Open(location, spec.roots).ReadTextWindow(0);
  try {
    return CsvLayoutDetector(head, {location, spec.options, spec.objective})
        .DetectLayout()
        .has_names();
  } catch (const Error&) {
    return false;
  }
}

bool IsDatePartition(std::string_view key, const std::string& value) {
  double number = 0;
  return NormalizeName(key) == "day" ||
         (ParseWholeText(value, number) ? FitsTimeFormat(number)
                                        : ParseCalendarTime(value).has_value());
}

// The union of daily snapshots would keep every licence that has ended.
void RefuseSnapshots(const InputFiles& input, const SourceSpec& spec) {
  std::map<std::string, std::string> dates_by_key;
  for (const arrow::fs::FileInfo& file : input.files) {
    for (const auto& [key, value] : ListPartitionKeys(
             {file.path(), spec.options, spec.objective, input.FindListEntry(file.path())})) {
      if (!IsDatePartition(key, value)) continue;
      const std::string& first = dates_by_key.try_emplace(std::string(key), value).first->second;
      if (first == value) continue;
      throw Error(kInvalid,
                  "{0}: the table has the partitions {1}={2} and {1}={3}, but no time window "
                  "applies to it; give the current partition, or each one if they add up",
                  file.path(), key, first, value);
    }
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
  if (spec.options.table == TableKind::kGroupItems) RefuseSnapshots(input, spec);
}

}  // namespace dsgd
