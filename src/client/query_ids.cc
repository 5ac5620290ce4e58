#include "client/query_ids.h"

#include "io/csv_id.h"

namespace dsgd {

std::vector<std::string> ResolveQueryIds(const FactorSource& model, Side side,
                                         const std::vector<std::string>& ids, Executor& executor) {
  const bool is_numeric = model.GetInfo().GetIdType(side) != IdType::kString;
  std::vector<std::string> results;
  std::set<IdView> changed_ids;
  for (const std::string& id : ids) {
    results.push_back(ParseCsvId(id, is_numeric));
    if (!is_numeric && results.back() != id) changed_ids.insert(IdView::FromText(id));
  }
  const auto literal_rows = FindRows(model, side, changed_ids, executor);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (literal_rows.contains(IdView::FromText(ids[index]))) results[index] = ids[index];
  }
  return results;
}

}  // namespace dsgd
