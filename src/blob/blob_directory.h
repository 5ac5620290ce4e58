// Knows which nodes hold each blob, from their own reports. It keeps three copies of every
// referenced blob in different failure domains and deletes unreferenced ones.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"
#include "base/release_handle.h"
#include "blob/blob_placement.h"
#include "protocol/membership_view.h"

namespace dsgd {

// One instance per leadership term, on the event loop. Before control returns to the loop, its
// owner references all stored versions or calls DeferSettling.
class BlobDirectory {
 public:
  BlobDirectory(EventLoop& loop, MembershipView& membership, ConfirmLeadership confirm_leadership);
  ~BlobDirectory();

  // The blobs are referenced until the returned handle is released. Copying starts after a short
  // delay unless `is_urgent`, since the replicas of a segment each write a copy themselves. The
  // nodes report these blobs ahead of their inventories.
  [[nodiscard]] ReleaseHandle AddReference(std::vector<Digest> digests, bool is_urgent);
  // For blobs that `writer_count` nodes are writing. If those are too few, each blob's copying is
  // urgent as soon as they have written it.
  [[nodiscard]] ReleaseHandle AddWriterReference(std::vector<Digest> digests, size_t writer_count);

  // A checkpoint is needed when the three workers that wrote a shard are lost, so its blobs get a
  // fourth copy if there is a fourth worker. AreDurable does not wait for it.
  [[nodiscard]] ReleaseHandle AddCheckpointReference(std::vector<Digest> digests);
  // Whether the blobs have all the copies that AddCheckpointReference asks for.
  bool HaveExtraCopies(const std::vector<Digest>& digests) const;

  // For the shards of a committed version, which are located and repaired as the inventories
  // arrive. `committed_at_ms` orders the versions in a handover. If `is_optional`, a blob
  // without any copy does not count as under-replicated.
  [[nodiscard]] ReleaseHandle AddVersionReference(std::vector<Digest> digests,
                                                  int64_t committed_at_ms = 0,
                                                  bool is_optional = false);

  // A blob that a node retains (CatalogBinding) has a version's reference, unless a version has
  // referenced it in this term or it is among `digests`, whose version the catalog has deleted.
  void ReleaseRetainedBlobs(const std::vector<Digest>& digests);
  // Whether a live node retains one of `digests`, or the directory is not settled.
  bool MayHaveRetainedCopies(const std::vector<Digest>& digests) const;
  // Makes the version references that have begun or ended so far not count as such a release.
  void KeepRetainedBlobs(const std::vector<Digest>& digests);
  // Until the returned handle is released, the repair of versions' shards that still have two
  // copies leaves most of their holders' links to a job.
  [[nodiscard]] ReleaseHandle ThrottleRepair();

  // The directory is not settled, and so deletes nothing, until the returned handle is released.
  [[nodiscard]] ReleaseHandle DeferSettling();

  // No unreferenced blob is deleted until the returned handle is released. It covers blobs that
  // workers are writing and whose digests are not yet known.
  [[nodiscard]] ReleaseHandle SuspendDeletion();
  // The same, except for shards of deleted versions that have not been written again, since the
  // caller's writes may be waiting for their space.
  [[nodiscard]] ReleaseHandle ProtectNewBlobs();

  // A meta node fetches a further copy of a referenced blob, for readers that do not reach its
  // holders, and keeps it until the returned handle is released. Returns null if none is in
  // service.
  [[nodiscard]] ReleaseHandle AddMetaNodeCopy(const Digest& digest);

  // Whether each blob is fsynced on three staying nodes, in as many failure domains and hosts as
  // the nodes that can receive a copy allow. A cluster with fewer than three nodes in total needs a
  // copy on each.
  bool AreDurable(const std::vector<Digest>& digests) const;
  // The same, but the copies of workers whose disks are full count too.
  bool AreStored(const std::vector<Digest>& digests) const;

  // Whether a live node holds each blob.
  bool AreReadable(const std::vector<Digest>& digests) const;

  // Returns the live nodes that hold the blob, those with a disk fault last.
  std::vector<const NodeRecord*> ListHolders(const Digest& digest) const;

  // Returns 0 if no node has reported the blob.
  uint64_t GetBlobSize(const Digest& digest) const;

  // Calls `listener` after copies were reported, until the returned handle is released.
  [[nodiscard]] ReleaseHandle AddListener(std::function<void()> listener);

  // It includes the nodes without a session in this term.
  void SetClusterSize(ClusterSize size);

  // Whether the nodes that were running when the term began have reported their copies.
  bool IsSettled() const;
  // Whether the node has reported all of its copies in its current session.
  bool HasInventory(const std::string& node_name) const;
  // As IsSettled, but only for the blobs of AddReference. That takes one round trip.
  bool AreReferencesLocated() const;

  // Returns the number of referenced blobs that are not durable.
  size_t CountUnderReplicatedBlobs() const;
  // Returns the number of those that belong to a version, as opposed to being saved by a job. It is
  // 0 until the directory is settled.
  size_t CountUnderReplicatedVersionShards() const;

  // Whether a version or a checkpoint may lack a copy that can be made, and that nodes with `role`
  // could hold. A blob without a readable copy or a working target does not count.
  bool IsRepairing(NodeRole role) const;
  // Whether the leaving node may hold a blob that has fewer than kHandoverCopyCount copies on
  // staying nodes, and that another node could receive.
  bool IsHandingOver(const std::string& node_name) const;
  // Whether such a blob belongs to a version, and has at most one copy on a staying node. All other
  // traffic should wait then. It is false while a target has stalled, since the holders may be cut
  // off.
  bool HasUrgentHandover() const;

  // Returns how many nodes, besides the leaving ones, can fail without the loss of a version's
  // shard: at most kBlobCopyCount - 1, and 0 until the directory is settled.
  size_t CountToleratedFailures() const;

  // Names the nodes that have no room for further copies.
  std::vector<std::string> ListWarnings() const;
  // Whether fewer than three workers can receive a copy, and a node has no room for one.
  bool LacksSpace() const;

  // Returns the number of copies on a live node.
  size_t CountCopies(const std::string& node_name) const;
  // It is also true until the node has reported its whole inventory.
  bool HasReferencedCopies(const std::string& node_name) const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace dsgd
