#include "io/sources/columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <arrow/util/uri.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <ranges>
#include <vector>

#include "base/error.h"
#include "base/number_parser.h"
#include "io/csv_id.h"
#include "io/sources/column_sample.h"
#include "io/sources/row_collector.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

using std::string_literals::operator""s;

// Names are normalized, and lists of them are separated and enclosed by spaces.
struct Role {
  std::string_view name;
  std::optional<std::string> InputOptions::* option;
  std::string_view known_names;
};

constexpr std::array<Role, kRoleCount> kRoles = {{
    {"user", &InputOptions::user_column, kUserColumnNames},
    {"item", &InputOptions::item_column,
     " itemid item iid movie movieid track trackid song songid artist artistid product productid "
     "book bookid isbn asin sku "},
    {"value", &InputOptions::value_column,
     " value rating ratings plays playcount count weight score stars "},
    {"time", &InputOptions::time_column, ""},
}};
// Beside a column with one of these names, a text column is an attribute of that id.
constexpr std::string_view kExactIdNames = " userid user itemid item ";
// Any numeric column may be the value instead of one with these names.
constexpr std::string_view kGenericValueNames = " count weight score ";
constexpr std::string_view kTimeNames =
    " timestamp ts time date datetime eventtime createdat updatedat ";
constexpr std::string_view kCalendarFieldNames = " year month week day hour minute ";
constexpr std::string_view kRowIndexNames = " index indexlevel0 unnamed0 ";
// Beside a column whose name contains one of these, the artist may be an attribute of the item.
constexpr std::array<std::string_view, 8> kItemNameParts = {
    "track", "song", "title", "album", "release", "video", "recording", "item"};
constexpr std::string_view kNoValueColumn = "none";

bool IsNameCharacter(unsigned char character) {
  return character >= 0x80 || absl::ascii_isalnum(character);
}

size_t GetLowerCasePrefix(std::string_view name) {
  const auto get_byte = [&](size_t index) -> size_t {
    return static_cast<uint8_t>(absl::ascii_tolower(name[index]));
  };
  return get_byte(0) << 8 | get_byte(1);
}

bool ContainsName(std::string_view names, std::string_view name) {
  return names.find(' ' + NormalizeName(name) + ' ') != std::string_view::npos;
}

bool IsItemColumnName(std::string_view name) {
  return std::ranges::any_of(kItemNameParts,
                             [normalized = NormalizeName(name)](std::string_view part) {
                               return normalized.find(part) != std::string::npos;
                             });
}

bool IsIndex(const std::string& option) {
  return option.size() < 10 && option.find_first_not_of("0123456789") == std::string::npos;
}

class ColumnSelector {
 public:
  ColumnSelector(std::span<const ColumnDescription> columns, const LayoutRequest& request)
      : columns_(columns), request_(request), candidates_(columns.begin(), columns.end()) {
    selected_.fill(kNoColumn);
    // Spark moves a partition column out of the files and into directories named KEY=VALUE.
    for (const auto& [key, value] : ListPartitionKeys(request)) {
      const auto has_key = [&](auto& column) {
        return NormalizeName(column.name) == NormalizeName(key);
      };
      if (std::ranges::any_of(candidates_, has_key) ||
          NormalizeName(key) == NormalizeName(request.options.time_column.value_or(""))) {
        continue;
      }
      candidates_.push_back({std::string(key), [value] { return std::vector{value}; }});
    }
  }

  InputLayout Select() {
    const InputOptions& options = request_.options;
    std::vector<ColumnRole> missing_roles;
    for (const ColumnRole role : {kUserRole, kItemRole, kValueRole}) {
      const auto& option = options.*kRoles[role].option;
      if (role == kUserRole && options.table == TableKind::kUserGroups) {
        SelectByOption(role, FindTableUserName());
      } else if (!option) {
        missing_roles.push_back(role);
      } else if (!IsOptional(role) || option != kNoValueColumn) {
        SelectByOption(role, GetColumnOption(role));
      }
    }
    if (options.time_column) SelectByOption(kTimeRole, GetColumnOption(kTimeRole));
    InputLayout layout;
    layout.set_location(request_.location);
    layout.set_has_names(std::ranges::any_of(columns_, [&](const ColumnDescription& column) {
      return column.name != std::to_string(&column - columns_.data());
    }));
    const bool needs_value =
        std::ranges::count(missing_roles, kValueRole) > 0 && !options.is_value_optional;
    // An index is no known name, so this selects nothing in a file without a header.
    for (const ColumnRole role : missing_roles) {
      if (role != kValueRole || needs_value) SelectByName(role);
    }
    std::erase_if(missing_roles, [&](ColumnRole role) { return selected_[role] != kNoColumn; });
    if (layout.has_names()) {
      CheckMissingNames(missing_roles);
    } else if (!missing_roles.empty()) {
      SelectByPosition(missing_roles);
    }
    if (needs_value) CheckOtherNumbers(layout);
    if (options.is_value_optional) selected_[kValueRole] = kNoColumn;
    for (const int index : selected_) {
      layout.add_column_indexes(index);
      layout.add_column_names(index == kNoColumn ? "" : columns_[index].name);
    }
    if (options.time_column && selected_[kTimeRole] == kNoColumn) {
      layout.set_column_names(kTimeRole, *options.time_column);
    }
    CheckValuesAreNotTimes(layout, columns_, request_);
    return layout;
  }

 private:
  // `suggested_index` is that of a candidate.
  [[noreturn]] void Fail(ColumnRole role, const std::string& cause,
                         int suggested_index = kNoColumn) const {
    const auto names = columns_ | std::views::take(32) | std::views::transform([](auto& column) {
                         return column.name.substr(0, 64);
                       });
    const bool is_column = suggested_index != kNoColumn && !IsPartitionKey(suggested_index);
    throw Error(
        ErrorCode::kInvalidInput,
        "{}: {}; the columns are {}. Set --{}-column to a name or a 0-based index{}{}",
        request_.location, cause, names, kRoles[role].name,
        is_column ? fmt::format(", such as {}", QuoteText(columns_[suggested_index].name)) : "",
        role == kValueRole ? ", or with --objective plays to \"none\" to count each row as 1" : "");
  }

  bool IsPartitionKey(int index) const { return index >= std::ssize(columns_); }

  std::string DescribeCandidate(int index) const {
    return (IsPartitionKey(index) ? "the partition key " : "") + QuoteText(candidates_[index].name);
  }

  bool IsOptional(ColumnRole role) const {
    return role == kValueRole && (request_.options.is_value_optional ||
                                  GetTraits(request_.objective).default_value.has_value());
  }

  const std::string& GetColumnOption(ColumnRole role) const {
    const FileListEntry* entry = request_.list_entry;
    return entry != nullptr && role < entry->indexed_column_names_size() &&
                   !entry->indexed_column_names(role).empty()
               ? entry->indexed_column_names(role)
               : *(request_.options.*kRoles[role].option);
  }

  bool IsSelected(int index) const { return std::ranges::count(selected_, index) > 0; }

  template <typename Predicate>
  std::vector<int> FindColumns(Predicate matches) const {
    std::vector<int> indexes;
    for (int index = 0; index < std::ssize(columns_); ++index) {
      if (matches(columns_[index])) indexes.push_back(index);
    }
    return indexes;
  }

  // Calls matches(index) for the unused columns and partition keys.
  template <typename Predicate>
  std::vector<int> FindCandidates(Predicate matches) const {
    std::vector<int> indexes;
    for (int index = 0; index < std::ssize(candidates_); ++index) {
      if (!IsSelected(index) && matches(index)) indexes.push_back(index);
    }
    return indexes;
  }

  bool HasName(int index, std::string_view names) const {
    return ContainsName(names, candidates_[index].name);
  }

  // Another known name, such as account_id, may stand for other ids than those of the ratings.
  std::string FindTableUserName() const {
    for (const std::string& name :
         {request_.options.user_column.value_or("user_id"), "user_id"s, "user"s}) {
      const auto has_name = [&](auto& column) {
        return NormalizeName(column.name) == NormalizeName(name);
      };
      if (std::ranges::any_of(columns_, has_name)) return name;
    }
    return "user_id";
  }

  void SelectByOption(ColumnRole role, const std::string& option) {
    auto matches = FindColumns([&](auto& column) { return column.name == option; });
    if (matches.empty()) {
      matches = FindColumns([&](auto& column) {
        return IsIndex(option) ? &column - columns_.data() == std::stoi(option)
                               : NormalizeName(column.name) == NormalizeName(option);
      });
    }
    if (matches.empty() && FindPartitionValue(request_, option)) {
      if (role == kTimeRole && option == request_.options.time_column) return;
      Fail(role, fmt::format("the {} column {:?} is a partition key, which is read only as a time "
                             "that is given by name",
                             kRoles[role].name, option));
    }
    // In pandas' header "user_id,item_id,0", the option 0 is both a name and an index.
    if (matches.size() == 1 && IsIndex(option) && !option.empty()) {
      const int index = std::stoi(option);
      if (index != matches[0] && index < std::ssize(columns_) &&
          ContainsName(kRoles[role].known_names, columns_[index].name)) {
        matches.push_back(index);
      }
    }
    if (matches.size() != 1) {
      Fail(role,
           fmt::format("{} column matches {:?}", matches.empty() ? "no" : "more than one", option));
    }
    if (IsSelected(matches[0])) Fail(role, fmt::format("column {:?} is selected twice", option));
    selected_[role] = matches[0];
  }

  void SelectByName(ColumnRole role) {
    auto matches =
        FindCandidates([&](int index) { return HasName(index, kRoles[role].known_names); });
    if (matches.empty()) return;
    const auto is_exact = [&](int index) { return HasName(index, kExactIdNames); };
    if (std::ranges::any_of(matches, is_exact)) {
      std::erase_if(matches, [&](int index) {
        return !is_exact(index) && !AreNumbers(candidates_[index].read_sample());
      });
      std::ranges::stable_partition(matches, is_exact);
    } else if (NormalizeName(candidates_[matches[0]].name).starts_with("artist")) {
      std::ranges::copy(
          FindCandidates([&](int index) { return IsItemColumnName(candidates_[index].name); }),
          std::back_inserter(matches));
    }
    if (matches.size() > 1) FailWithTwoCandidates(role, matches[0], matches[1]);
    if (IsPartitionKey(matches[0])) {
      Fail(role, fmt::format("the {} column {:?} is a partition key, which is not read; "
                             "partition by another column",
                             kRoles[role].name, candidates_[matches[0]].name));
    }
    selected_[role] = matches[0];
  }

  [[noreturn]] void FailWithTwoCandidates(ColumnRole role, int first, int second) const {
    Fail(role,
         fmt::format("both {} and {} could be the {} column", DescribeCandidate(first),
                     DescribeCandidate(second), kRoles[role].name),
         first);
  }

  // A missing value is left to CheckOtherNumbers, unless an id is missing too.
  void CheckMissingNames(std::vector<ColumnRole> roles) const {
    if (roles.empty() || roles[0] == kValueRole) return;
    if (IsOptional(roles.back())) roles.pop_back();
    const auto names = roles | std::views::transform([](auto role) { return kRoles[role].name; });
    Fail(roles[0],
         fmt::format("no column has a known name for the {}", fmt::join(names, " and the ")),
         GetFirstIndex(FindCandidates([&](int index) { return !IsRowIndex(index); })));
  }

  static int GetFirstIndex(const std::vector<int>& indexes) {
    return indexes.empty() ? kNoColumn : indexes[0];
  }

  // pandas leaves its index, the first column, unnamed.
  bool IsRowIndex(int index) const {
    return HasName(index, kRowIndexNames) ||
           (index == 0 && NormalizeName(columns_[0].name).empty());
  }

  bool MayHoldValues(int index) const {
    if (IsRowIndex(index) || HasName(index, kCalendarFieldNames)) return false;
    const std::vector<std::string> fields = candidates_[index].read_sample();
    // pandas' count() keeps the name of the column that it counts.
    if (HasName(index, kTimeNames)) return std::ranges::count(fields, 1.0, ParseValue) > 1;
    return AreNumbers(fields) && !AreNumericTimes(fields, /*includes_day_counts=*/false);
  }

  // An unused number competes with a value column of a generic name, and with counting rows as 1.
  void CheckOtherNumbers(InputLayout& layout) const {
    const int selected = selected_[kValueRole];
    if (selected != kNoColumn && !HasName(selected, kGenericValueNames)) return;
    for (const int index : FindCandidates([&](int index) { return !IsPartitionKey(index); })) {
      if (IsRowIndex(index) || HasName(index, kCalendarFieldNames) || HasName(index, kTimeNames))
        continue;
      layout.add_unused_column_indexes(index);
      layout.add_unused_column_names(columns_[index].name.substr(0, 64));
    }
    const int other =
        GetFirstIndex(FindCandidates([&](int index) { return MayHoldValues(index); }));
    if (other == kNoColumn) {
      if (selected != kNoColumn || IsOptional(kValueRole)) return;
      Fail(kValueRole, "the value column is missing");
    }
    if (selected != kNoColumn) FailWithTwoCandidates(kValueRole, selected, other);
    Fail(kValueRole,
         fmt::format("the value column is ambiguous: it is unknown whether {} holds {}",
                     DescribeCandidate(other), IsOptional(kValueRole) ? "play counts" : "ratings"),
         other);
  }

  // The remaining columns take the remaining roles in order, if their numbers are equal.
  void SelectByPosition(std::vector<ColumnRole> roles) {
    auto candidates = FindCandidates([&](int index) { return !IsPartitionKey(index); });
    // With "none", the column in the value's position is left unread.
    if (request_.options.value_column && selected_[kValueRole] == kNoColumn && roles.size() == 2 &&
        candidates.size() == 3) {
      candidates.pop_back();
    }
    if (IsOptional(roles.back()) && candidates.size() < roles.size()) roles.pop_back();
    if (candidates.size() < roles.size()) {
      Fail(roles.back(), fmt::format("the {} column is missing", kRoles[roles.back()].name));
    }
    if (candidates.size() > roles.size()) {
      Fail(roles.front(), fmt::format("the {} column is ambiguous", kRoles[roles.front()].name),
           candidates[0]);
    }
    for (size_t index = 0; index < roles.size(); ++index) {
      selected_[roles[index]] = candidates[index];
    }
  }

  std::span<const ColumnDescription> columns_;
  const LayoutRequest& request_;
  std::vector<ColumnDescription> candidates_;  // The columns, and then the partition keys.
  std::array<int, kRoleCount> selected_{};
};

std::string DescribeColumn(const InputLayout& layout, int role) {
  const int index = layout.column_indexes(role);
  if (index == kNoColumn) return "absent";
  if (!layout.has_names()) return fmt::format("column {} (no header)", index);
  return fmt::format("column {} ({:?})", index, layout.column_names(role).substr(0, 64));
}

}  // namespace

std::string NormalizeName(std::string_view name) {
  if (name.ends_with(":token") || name.ends_with(":float")) name = name.substr(0, name.rfind(':'));
  std::string result;
  for (const unsigned char character : name) {
    if (IsNameCharacter(character)) {
      result += static_cast<char>(std::tolower(character));
    }
  }
  return result;
}

InputLayout SelectColumns(std::span<const ColumnDescription> columns,
                          const LayoutRequest& request) {
  return ColumnSelector(columns, request).Select();
}

void CheckValuesAreNotTimes(const InputLayout& layout, std::span<const ColumnDescription> columns,
                            const LayoutRequest& request) {
  const int index = layout.column_indexes(kValueRole);
  if (layout.has_names() || request.options.value_column || index == kNoColumn ||
      index >= std::ssize(columns)) {
    return;
  }
  const std::vector<std::string> fields = columns[index].read_sample();
  // A few counts may be in the range of years or day counts by chance, but not a whole sample.
  if (!AreNumericTimes(fields, /*includes_day_counts=*/fields.size() + 1 >= kSampleRowCount))
    return;
  throw Error(ErrorCode::kInvalidInput,
              "{0}: column {1} looks like times; set --value-column to {1} if it holds values, or "
              "with --objective plays to \"none\" to count each row as 1",
              request.location, index);
}

void CheckSameColumns(const InputLayout& first, const InputLayout& second) {
  if (first.location().empty() || second.location().empty()) return;
  const bool compares_names = first.has_names() && second.has_names();
  // A Parquet file says nothing about a CSV file without a header.
  if (first.separator().empty() != second.separator().empty() &&
      !(first.separator().empty() ? second : first).has_names()) {
    return;
  }
  for (int role = 0; role < kRoleCount; ++role) {
    if (compares_names
            ? NormalizeName(first.column_names(role)) == NormalizeName(second.column_names(role))
            : first.column_indexes(role) == second.column_indexes(role)) {
      continue;
    }
    throw Error(ErrorCode::kInvalidInput,
                "{} and {} have different column layouts: the {} is {} in the first and {} in the "
                "second; {}",
                first.location(), second.location(), kRoles[role].name, DescribeColumn(first, role),
                DescribeColumn(second, role),
                compares_names ? "if that is intended, give them as separate inputs"
                               : "add the missing header, or set the column options to indexes");
  }
}

std::vector<std::pair<std::string_view, std::string>> ListPartitionKeys(
    const LayoutRequest& request) {
  std::vector<std::pair<std::string_view, std::string>> keys;
  if (request.list_entry != nullptr) {
    for (const auto& partition : request.list_entry->partition_values()) {
      keys.emplace_back(partition.key(), partition.value());
    }
    return keys;
  }
  const std::string_view location = request.location;
  for (const std::string_view name : absl::StrSplit(location.substr(0, location.rfind('/')), '/')) {
    if (const size_t sign = name.find('='); sign != std::string_view::npos) {
      keys.emplace_back(name.substr(0, sign), arrow::util::UriUnescape(name.substr(sign + 1)));
    }
  }
  return keys;
}

std::optional<std::string> FindPartitionValue(const LayoutRequest& request, std::string_view key) {
  std::optional<std::string> result;
  for (const auto& [name, value] : ListPartitionKeys(request)) {
    if (NormalizeName(name) == NormalizeName(key)) result = value;
  }
  return result;
}

bool HasKnownColumnNames(std::span<const std::string> fields, const InputOptions& options) {
  int known_count = 0;
  for (const Role& role : kRoles) {
    const auto& option = options.*role.option;
    const auto matches_option = [&](auto& field) {
      return NormalizeName(field) == NormalizeName(*option);
    };
    if (option && !IsIndex(*option) && option != kNoValueColumn &&
        std::ranges::any_of(fields, matches_option)) {
      return true;
    }
    known_count += std::ranges::any_of(
        fields, [&](auto& field) { return ContainsName(role.known_names, field); });
  }
  return known_count >= 2;
}

bool IsRoleName(std::string_view field, ColumnRole role, const InputOptions& options) {
  const auto& option = options.*kRoles[role].option;
  return ContainsName(kRoles[role].known_names, field) ||
         (option && !IsIndex(*option) && NormalizeName(field) == NormalizeName(*option));
}

UserNameFilter::UserNameFilter(std::string_view header_name) {
  const std::string names = NormalizeName(header_name).append(kRoles[kUserRole].known_names);
  for (const std::string_view name : absl::StrSplit(names, ' ')) {
    if (name.size() >= 2) prefixes_.set(GetLowerCasePrefix(name));
  }
}

bool UserNameFilter::MayMatch(std::string_view field) const {
  return field.size() < 2 || !IsNameCharacter(field[0]) || !IsNameCharacter(field[1]) ||
         prefixes_[GetLowerCasePrefix(field)];
}

std::vector<std::string> ResolveColumnIndexes(std::span<const std::string> table_columns,
                                              const InputOptions& options) {
  std::vector<std::string> names;
  for (size_t role = 0; role < kRoleCount; ++role) {
    const std::string option = (options.*kRoles[role].option).value_or("");
    size_t index = 0;
    if (ParseWholeText(option, index) && index < table_columns.size() &&
        std::ranges::count(table_columns, option) == 0) {
      names.resize(kRoleCount);
      names[role] = table_columns[index];
    }
  }
  return names;
}

}  // namespace dsgd
