#include "client/query_ids.h"

#include "io/csv_id.h"
#include "io/excluded_ids.h"
#include "ranking/model_ids.h"

namespace dsgd {
namespace {

bool HasIntegerIds(const FactorSource& model, Side side) {
  return model.GetInfo().GetIdType(side) != IdType::kString;
}

}  // namespace

std::vector<std::string> ResolveQueryIds(const FactorSource& model, Side side,
                                         const std::vector<std::string>& ids, Executor& executor) {
  std::vector<std::string> results;
  std::set<IdView> changed_ids;
  for (const std::string& id : ids) {
    results.push_back(ParseCsvId(id));
    if (!HasIntegerIds(model, side) && results.back() != id)
      changed_ids.insert(IdView::FromText(id));
  }
  const auto literal_rows = FindRows(model, side, changed_ids, executor);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (literal_rows.contains(IdView::FromText(ids[index]))) results[index] = ids[index];
  }
  return results;
}

std::vector<std::string> ResolveExcludedItems(const FactorSource& model, IdList list,
                                              Executor& executor) {
  const bool has_integer_ids = HasIntegerIds(model, Side::kItems);
  std::vector<std::string> texts;
  if (!has_integer_ids && list.format != IdList::Format::kJson) texts = list.ListTexts();
  std::erase_if(texts, IsPlainId);
  const auto exact_rows = FindRows(model, Side::kItems, ViewIds(texts), executor);
  list.is_exact_id = [&](auto text) { return exact_rows.contains(IdView::FromText(text)); };
  const ExcludedIds excluded(list);
  if (has_integer_ids) excluded.RequireIntegers();
  if (excluded.HasOtherReadings()) {
    RunParallelFor(executor, model.GetPartCount(), [&](size_t part) {
      const IdColumn items = ListPartIds(model, Side::kItems, part);
      for (size_t row = 0; row < items.size(); ++row) excluded.CheckId(items[row]);
    });
  }
  std::vector<std::string> ids;
  list.VisitEntries([&](const ListEntry& entry) { ids.push_back(entry.id.ToText()); });
  return ids;
}

}  // namespace dsgd
