#include "io/id_list.h"

#include <absl/strings/ascii.h>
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

bool IsJsonList(const std::string& location) { return location.ends_with(".ids.json"); }

// visit(entry) receives a std::string_view.
void VisitEntries(const std::string& location, const AllowedRoots& roots, const auto& visit) {
  const std::string content = ReadListText(location, roots);
  std::string_view text = content;
  if (text.find('\0') != text.npos) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has NUL bytes, as UTF-16 does; save it as UTF-8 text with one id per line",
                location);
  }
  if (IsJsonList(location)) {
    std::vector<std::string> entries;
    try {
      ParseJsonText(text).get_to(entries);
    } catch (const Json::exception&) {
      throw Error(ErrorCode::kInvalidInput, "{} is not a JSON array of strings", location);
    }
    std::ranges::for_each(entries, visit);
    return;
  }
  // On later lines, ParseCsvId removes a byte order mark.
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  for (const std::string_view line : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
    if (!line.empty() && line != kByteOrderMark) visit(line);
  }
}

void VisitPossibleIds(std::string_view entry, bool is_numeric, const auto& visit) {
  if (entry.size() <= kMaxIdBytes) visit(IdView::FromText(entry));
  // Most ids are the same as a CSV field, which takes longer to parse than to check.
  const auto is_plain = [](char byte) { return absl::ascii_isalnum(byte) || byte == '-'; };
  if (std::ranges::all_of(entry, is_plain)) return;
  const std::string field = ParseCsvId(std::string(entry), is_numeric);
  if (field != entry && field.size() <= kMaxIdBytes) visit(IdView::FromText(field));
}

}  // namespace

std::vector<std::string> ReadIdList(const std::string& location, const AllowedRoots& roots) {
  std::vector<std::string> entries;
  VisitEntries(location, roots, [&](std::string_view entry) { entries.emplace_back(entry); });
  return entries;
}

IdColumn ListPossibleIds(const std::vector<std::string>& entries, bool is_numeric) {
  IdColumn ids;
  for (const std::string& entry : entries)
    VisitPossibleIds(entry, is_numeric, [&](IdView id) { ids.Append(id); });
  return ids;
}

uint64_t VisitUserList(const std::string& location, const AllowedRoots& roots,
                       const std::function<void(IdView)>& visit) {
  uint64_t digest = 1;
  VisitEntries(location, roots, [&](std::string_view entry) {
    const auto is_separator = [](char byte) { return byte == ',' || byte == ';' || byte == '\t'; };
    const std::string_view field = absl::StripAsciiWhitespace(entry);
    const bool is_quoted = field.starts_with('"') && field.find('"', 1) == field.size() - 1;
    if (!is_quoted && !IsJsonList(location) && std::ranges::any_of(field, is_separator)) {
      throw Error(ErrorCode::kInvalidInput,
                  "--exclude-user-file {} has a line with a separator, {:?}; give one id per "
                  "line, in quotes if it has a comma, a semicolon or a tab",
                  location, entry.substr(0, kMaxIdBytes));
    }
    VisitPossibleIds(entry, /*is_numeric=*/true, [&](IdView id) {
      digest += id.ComputeHash(MixBits(1));
      visit(id);
    });
  });
  return digest;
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
