#include "coordinator/records/item_restrictions.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "coordinator/records/stored_record.h"
#include "io/location.h"

namespace dsgd {
namespace {

// Every record of the transfer repeats them.
constexpr size_t kMaxRestrictionBytes = 16 << 10;

}  // namespace

ItemRestrictions ItemRestrictions::Parse(const Json& json) {
  ItemRestrictions restrictions;
  try {
    restrictions = {ReadNullable<std::vector<std::string>>(json, "group_items")
                        .value_or(restrictions.group_items),
                    ReadNullable<std::string>(json, "exclude_file")};
  } catch (const Json::exception&) {
    throw Error(ErrorCode::kInvalidArgument,
                "group_items must be an array of strings, and exclude_file a string");
  }
  size_t byte_count = 0;
  for (const std::string& location : restrictions.ListLocations()) {
    ValidateLocation(location);
    byte_count += location.size() + 1;
  }
  if (byte_count > kMaxRestrictionBytes) {
    throw Error(ErrorCode::kInvalidArgument,
                "group_items and exclude_file have {} bytes, and the limit is {}; give a directory",
                byte_count, kMaxRestrictionBytes);
  }
  return restrictions;
}

Json ItemRestrictions::ToJson() const {
  Json json = Json::object();
  if (!group_items.empty()) json["group_items"] = group_items;
  if (exclude_file) json["exclude_file"] = *exclude_file;
  return json;
}

std::vector<std::string> ItemRestrictions::ListLocations() const {
  std::vector<std::string> locations = group_items;
  if (exclude_file) locations.push_back(*exclude_file);
  return locations;
}

}  // namespace dsgd
