#include "coordinator/jobs/required_manifests.h"

#include <memory>

#include "coordinator/catalog/version_catalog.h"
#include "coordinator/jobs/job_queue.h"

namespace dsgd {

std::vector<std::string> ListRequiredManifests(const KeyValueMap& snapshot) {
  try {
    return VersionCatalog::ListRequiredKeys(snapshot, JobQueue::ListVersionsInUse(snapshot));
  } catch (const Error&) {
    return {};  // The coordinator reads the same records, and reports the damaged one.
  }
}

void ReadRequiredManifests(MetaStore& store, KeyValueMap snapshot,
                           const std::function<void(const KeyValueMap&)>& on_read) {
  const std::vector<std::string> keys = ListRequiredManifests(snapshot);
  if (keys.empty()) return on_read(snapshot);
  const auto result = std::make_shared<KeyValueMap>(std::move(snapshot));
  for (const std::string& key : keys) {
    store.ReadPrefix(key,
                     [result, on_read, is_last = key == keys.back()](const KeyValueMap& values) {
                       for (const auto& [name, value] : values) (*result)[name] = value;
                       if (is_last) on_read(*result);
                     });
  }
}

}  // namespace dsgd
