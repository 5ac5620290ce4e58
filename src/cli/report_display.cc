#include "cli/report_display.h"

#include <nlohmann/json.hpp>
#include <vector>

#include "cli/text_format.h"

namespace dsgd {
namespace {

// Adds a column for each metric in the `validation` of `rows`, after `keys`.
std::string FormatMetricTable(Json rows, std::vector<std::string> keys,
                              const std::vector<std::string>& last_keys = {}) {
  Json names = Json::object();
  for (Json& row : rows) {
    const Json metrics = row.at("validation");
    row.update(metrics);
    names.update(metrics);
  }
  for (const auto& entry : names.items()) keys.push_back(entry.key());
  keys.insert(keys.end(), last_keys.begin(), last_keys.end());
  return "\n\n" + FormatTable(rows, keys);
}

}  // namespace

std::string FormatReport(const Json& result) {
  std::string text;
  const bool has_ranking = result.contains("light_users");
  if (has_ranking) {
    Json rows = Json::array();
    for (const char* name : {"light_users", "new_items"})
      rows.emplace_back(result.at(name))["slice"] = name;
    rows.push_back({{"slice", "recent_popularity"}, {"validation", result["recent_popularity"]}});
    text = FormatMetricTable(rows, {"slice", "user_count"});
  }
  if (!result.contains("groups")) return text;
  Json groups = result["groups"];
  for (Json& group : groups) group["group"] = group.at("name");
  std::vector<std::string> last_keys = {"standard_error"};
  if (has_ranking) last_keys.emplace_back("recent_popularity");
  return text +
         FormatMetricTable(groups, {"group", "user_count", "validation_user_count"}, last_keys);
}

}  // namespace dsgd
