// The stored GateHistory of each model: one record of bounded size, which retention does not
// affect.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "coordinator/catalog/version_catalog.h"
#include "gate/gate_history.h"
#include "meta/meta_store.h"

namespace dsgd {

bool IsImported(const ModelVersion& version);

// State changes in memory when its transaction is queued.
class GateHistoryStore {
 public:
  GateHistoryStore(MetaStore& store, const VersionCatalog& versions, const KeyValueMap& snapshot);

  // Updates the model's history to end with its newest version. Each job's start calls it, so it
  // sees each version before a later one can retire it. A rollback or a deletion removes the
  // records of the versions that it has undone, and an import all. Returns false until the catalog
  // has read the manifests.
  bool RecordVersions(const std::string& model);

  // Returns the history that ends with the version `number`, whose metadata is `metadata`.
  GateHistory GetHistory(const std::string& model, uint64_t number,
                         const ModelMetadata& metadata) const;

 private:
  MetaStore& store_;
  const VersionCatalog& versions_;
  std::map<std::string, GateHistory> histories_;  // By model.
};

}  // namespace dsgd
