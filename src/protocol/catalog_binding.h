// Ties a node's data to the catalog that it was written for
// (journal/bugs/metadata/foreign-catalog.md).
#pragma once

#include <fmt/format.h>

#include <functional>
#include <set>
#include <string>

#include "base/hash.h"
#include "protocol/link.pb.h"

namespace dsgd {

// Methods and callbacks run on the event loop.
class CatalogBinding {
 public:
  virtual ~CatalogBinding() = default;

  // Returns the newest state that a leader has confirmed. Its id is empty if there was none.
  virtual const proto::link::CatalogState& GetState() const = 0;
  // Whether the node would also join a catalog with another id.
  virtual bool AcceptsAnyCatalog() const = 0;

  // Returns whether the node may obey a leader whose catalog has `leader_state`. If it has to store
  // the id first, it returns false and later calls `on_stored`.
  virtual bool AcceptLeader(const proto::link::CatalogState& leader_state,
                            std::function<void()> on_stored) = 0;

  // False if the blob may belong to a version that the leader's catalog does not know, unless the
  // leader has been told so and answers that the copy `is_released`.
  virtual bool MayDeleteBlob(const Digest& digest, bool is_released) const = 0;
  // Makes MayDeleteBlob false, also after a restart. It is for a new copy of a retained blob.
  virtual void RetainBlob(const Digest& digest) = 0;
  // Whether a release before 0.5.0 wrote the blob. It stored no state that could show a catalog to
  // be outdated, so only a leader that has had a reference to the blob may delete it.
  virtual bool IsAdoptedBlob(const Digest& digest) const = 0;

  // For blobs that appeared on the disk, as when a volume is mounted. Returns whether MayDeleteBlob
  // covers them. If not, it checks their origin in the background, and the caller asks again.
  virtual bool AcceptFoundBlobs(const std::set<Digest>& digests) = 0;
  // Returns the name that new blobs are marked with. A blob without that marker is retained.
  virtual std::string GetBlobOwner() const = 0;
};

// `leader_catalog` is "catalog ID", or a description such as "an empty catalog".
inline std::string DescribeCatalogMismatch(const std::string& directory,
                                           const std::string& stored_id,
                                           const std::string& leader_catalog) {
  return fmt::format(
      "{} belongs to catalog {}, but the meta nodes have {}; nothing was deleted. Restore the "
      "data directories of the meta nodes, or correct cluster_id. To discard the old cluster's "
      "data instead, restart the node with an empty data directory",
      directory, stored_id, leader_catalog);
}

}  // namespace dsgd
