// The files that restrict the items of a publication's recommendations. A worker reads them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"

namespace dsgd {

struct ItemRestrictions {
  // Reads the keys `group_items` and `exclude_file` of a request or a record. Throws
  // kInvalidArgument if one is malformed.
  static ItemRestrictions Parse(const Json& json);
  // Returns an object with those of the two keys that are set.
  Json ToJson() const;

  bool empty() const { return group_items.empty() && !exclude_file; }
  std::vector<std::string> ListLocations() const;
  bool operator==(const ItemRestrictions&) const = default;

  std::vector<std::string> group_items;     // Inputs with the columns `group` and `item_id`.
  std::optional<std::string> exclude_file;  // As in io/id_list.h.
};

}  // namespace dsgd
