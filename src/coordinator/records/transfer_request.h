// A publication or an import as its submitter describes it (docs/http-api.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "coordinator/records/item_restrictions.h"
#include "io/versioned_location.h"

namespace dsgd {

inline constexpr uint32_t kMaxPublishedTopK = 100'000;

struct TransferRequest {
  // A repeated request may add `overwrites` or `allows_unverified`.
  bool Repeats(const TransferRequest& other) const {
    return is_import == other.is_import && model == other.model && version == other.version &&
           location == other.location && top_k == other.top_k &&
           keep_versions == other.keep_versions && restrictions == other.restrictions;
  }
  // Unlike VersionedLocation::Parse, it accepts whatever an earlier release has stored.
  bool IsVersioned() const { return ExpandVersion(location, 0) != location; }

  bool is_import = false;
  std::string model;
  std::optional<uint64_t> version;  // The one to publish; empty for the newest.
  std::string location;
  std::string request_id;          // Empty if the submitter does not retry.
  uint32_t top_k = 0;              // 0 publishes no recommendations.
  uint64_t keep_versions = 0;      // Under a versioned location; 0 keeps all.
  bool overwrites = false;         // As in Publication.
  bool allows_unverified = false;  // Whether an import may read a directory without checksums.
  ItemRestrictions restrictions;   // Empty if top_k is 0.
};

}  // namespace dsgd
