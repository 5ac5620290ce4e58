// Chooses the columns of a file from its column names and the options. Values can only cause an
// error (journal/design/input-layout.md).
#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/input_layout.pb.h"
#include "io/input_options.h"
#include "model/options.h"

namespace dsgd {

using proto::input::FileListEntry;
using proto::input::InputLayout;

// Indexes InputLayout::column_indexes and column_names.
enum ColumnRole : uint8_t { kUserRole, kItemRole, kValueRole, kTimeRole, kRoleCount };

inline constexpr int kNoColumn = -1;

struct ColumnDescription {
  std::string name;  // In a file without a header, the index.
  // Returns the first fields, or none if the type rules out numbers.
  std::function<std::vector<std::string>()> read_sample;
};

// What the choice of a file's layout depends on, besides its content.
struct LayoutRequest {
  const std::string& location;
  const InputOptions& options;
  Objective objective;
  const FileListEntry* list_entry = nullptr;  // Null unless the input is a file list.
};

// Returns a layout with the location and the columns. A column with a name is never chosen by its
// position. Throws kInvalidInput, naming the option to use, if a column is missing or ambiguous.
InputLayout SelectColumns(std::span<const ColumnDescription> columns, const LayoutRequest& request);

// For a file without names, which is read by position. Throws kInvalidInput if the value column of
// `layout` holds times.
void CheckValuesAreNotTimes(const InputLayout& layout, std::span<const ColumnDescription> columns,
                            const LayoutRequest& request);

// Throws kInvalidInput unless the two files give their columns the same roles: by name if both have
// names, and otherwise by index.
void CheckSameColumns(const InputLayout& first, const InputLayout& second);

// Returns the file's partition keys and their values, outermost first.
std::vector<std::pair<std::string_view, std::string>> ListPartitionKeys(
    const LayoutRequest& request);

// Returns the file's value of the partition key `key`: that of its list entry if it has one, and
// otherwise the decoded VALUE of the innermost directory named `key`=VALUE.
std::optional<std::string> FindPartitionValue(const LayoutRequest& request, std::string_view key);

// Returns whether `fields` holds a name given in `options`, or two of the well-known names.
bool HasKnownColumnNames(std::span<const std::string> fields, const InputOptions& options);

// Returns whether `field` is the name that `options` gives to `role`, or a well-known name for it.
bool IsRoleName(std::string_view field, ColumnRole role, const InputOptions& options);

// Returns `name` without letter case, spaces, punctuation and the type in RecBole's
// "user_id:token".
std::string NormalizeName(std::string_view name);

// Rules out most fields by their first two bytes, many times faster than NormalizeName.
class UserNameFilter {
 public:
  explicit UserNameFilter(std::string_view header_name);

  // Returns true at least if `field` is `header_name` or a well-known name of the user column.
  bool MayMatch(std::string_view field) const;

 private:
  std::bitset<size_t{1} << 16> prefixes_;
};

// Returns FileListEntry::indexed_column_names for a table with `table_columns`.
std::vector<std::string> ResolveColumnIndexes(std::span<const std::string> table_columns,
                                              const InputOptions& options);

}  // namespace dsgd
