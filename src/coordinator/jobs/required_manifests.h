// A new leader's snapshot has the keys of all manifests, but none of their values. The coordinator
// needs a few of those before it starts; VersionCatalog reads the rest in the background.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "meta/meta_store.h"

namespace dsgd {

std::vector<std::string> ListRequiredManifests(const KeyValueMap& snapshot);

// Calls `on_read` with `snapshot` and the values of those manifests, unless the term ends first.
void ReadRequiredManifests(MetaStore& store, KeyValueMap snapshot,
                           const std::function<void(const KeyValueMap&)>& on_read);

}  // namespace dsgd
