#include "client/query_ids.h"

#include <set>
#include <utility>
#include <vector>

#include "io/csv_id.h"

namespace dsgd {

std::vector<std::string> ResolveQueryIds(const FactorSource& model, Side side,
                                         std::vector<std::string> ids, Executor& executor) {
  const DatasetSummary dataset = ModelInfo::Parse(model.GetMetadata()).dataset;
  const bool is_numeric =
      (side == Side::kUsers ? dataset.user_id_type : dataset.item_id_type) != IdType::kString;
  std::vector<std::pair<std::string*, std::string>> replacements;
  std::set<IdView> literal_ids;
  for (std::string& id : ids) {
    std::string parsed = ParseCsvId(id, is_numeric);
    if (parsed == id) continue;
    replacements.emplace_back(&id, std::move(parsed));
    if (!is_numeric) literal_ids.insert(IdView::FromText(id));
  }
  if (!literal_ids.empty()) {
    const auto rows = FindRows(model, side, literal_ids, executor);
    std::erase_if(replacements, [&](const auto& replacement) {
      return rows.contains(IdView::FromText(*replacement.first));
    });
  }
  for (auto& [id, parsed] : replacements) *id = std::move(parsed);
  return ids;
}

}  // namespace dsgd
