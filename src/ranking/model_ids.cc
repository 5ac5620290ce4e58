#include "ranking/model_ids.h"

#include "ranking/id_index.h"

namespace dsgd {

IdColumn ListPartIds(const FactorSource& model, Side side, uint32_t part) {
  IdColumn ids;
  model.ScanPart(side, part, {}, [&](const FactorBatch& batch) {
    for (size_t row = 0; row < batch.size(); ++row) ids.Append(batch.GetId(row));
  });
  return ids;
}

IdColumn ListModelIds(const FactorSource& model, Side side, Executor& executor) {
  std::vector<IdColumn> parts(model.GetPartCount());
  RunParallelFor(executor, parts.size(),
                 [&](size_t part) { parts[part] = ListPartIds(model, side, part); });
  return ConcatenateIds(std::move(parts));
}

}  // namespace dsgd
