#include "coordinator/catalog/known_items.h"

#include <nlohmann/json.hpp>
#include <string>

#include "base/digest_list.h"

namespace dsgd {

void to_json(Json& json, const KnownItems& items) {
  Json segments = Json::array();
  for (const std::vector<Digest>& blobs : items.segment_blobs) {
    Json& digests = segments.emplace_back(Json::array());
    for (const Digest& blob : blobs) digests.push_back(blob.ToHex());
  }
  json = {{"segment_blobs", std::move(segments)},
          {"includes_validation_pairs", items.includes_validation_pairs}};
}

void from_json(const Json& json, KnownItems& items) {
  items = {.includes_validation_pairs = json.at("includes_validation_pairs")};
  for (const Json& digests : json.at("segment_blobs")) {
    items.segment_blobs.push_back(ParseDigests(digests.get<std::vector<std::string>>()));
  }
}

}  // namespace dsgd
