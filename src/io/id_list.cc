#include "io/id_list.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/arrow_library.h"
#include "io/csv_id.h"
#include "io/location.h"

namespace dsgd {
namespace {

// A local file may be a pipe, whose name does not resolve and which Arrow cannot read.
std::string ReadListText(const std::string& location, const AllowedRoots& roots) {
  if (IsS3Location(location)) return GetArrowLibrary().read_whole_file(location, roots);
  std::ifstream file(roots.empty() ? location : ResolveLocation(location, roots));
  std::string text;
  for (std::string line; std::getline(file, line);) text.append(line).push_back('\n');
  if (!file.eof()) throw Error(ErrorCode::kInvalidInput, "cannot read {}", location);
  return text;
}

}  // namespace

std::vector<std::string> ReadIdList(const std::string& location, const AllowedRoots& roots) {
  std::string text = ReadListText(location, roots);
  if (text.find('\0') != std::string::npos) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has NUL bytes, as UTF-16 does; save it as UTF-8 text with one id per line",
                location);
  }
  if (location.ends_with(".ids.json")) {
    try {
      return ParseJsonText(text).get<std::vector<std::string>>();
    } catch (const Json::exception&) {
      throw Error(ErrorCode::kInvalidInput, "{} is not a JSON array of strings", location);
    }
  }
  // On later lines, ParseCsvId removes a byte order mark.
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return absl::StrSplit(text, absl::ByAnyChar("\r\n"), [](std::string_view line) {
    return !line.empty() && line != kByteOrderMark;
  });
}

IdColumn ListPossibleIds(const std::vector<std::string>& entries, bool is_numeric) {
  IdColumn ids;
  for (const std::string& entry : entries) {
    const IdView id = IdView::FromText(entry);
    if (entry.size() <= kMaxIdBytes) ids.Append(id);
    if (id.kind != IdKind::kText) continue;
    const std::string field = ParseCsvId(entry, is_numeric);
    if (field != entry && field.size() <= kMaxIdBytes) ids.Append(IdView::FromText(field));
  }
  return ids;
}

std::optional<std::string> DescribeTextIds(const std::vector<std::string>& entries) {
  const auto is_text = [](const std::string& entry) {
    return IdView::FromText(ParseCsvId(entry, /*is_numeric=*/true)).kind == IdKind::kText;
  };
  const auto first_text = std::ranges::find_if(entries, is_text);
  if (first_text == entries.end()) return std::nullopt;
  return fmt::format(
      "the model's item ids are integers, but {} of the {} excluded ids are not, such as {:?}",
      std::ranges::count_if(entries, is_text), entries.size(), *first_text);
}

}  // namespace dsgd
