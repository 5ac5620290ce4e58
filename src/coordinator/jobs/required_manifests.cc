#include "coordinator/jobs/required_manifests.h"

#include <memory>
#include <set>
#include <utility>

#include "coordinator/catalog/version_catalog.h"
#include "coordinator/jobs/queued_job.h"

namespace dsgd {

std::vector<std::string> ListRequiredManifests(const KeyValueMap& snapshot) {
  try {
    std::set<VersionId> versions;
    for (const QueuedJob& job : QueuedJob::ReadAll(snapshot)) {
      if (job.is_started) versions.merge(job.ListSourceVersions());
    }
    return VersionCatalog::ListRequiredKeys(snapshot, std::move(versions));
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
