// Watches the blobs that an attempt fetches before it trains: the shards of its checkpoint, its
// warm start and the version that it is compared with.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "blob/blob_directory.h"
#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// One instance serves one attempt. The references outlive it.
class FetchedBlobs {
 public:
  FetchedBlobs(const JobRunSpec& spec, BlobDirectory& blobs, const WorkerView& workers)
      : spec_(spec), blobs_(blobs), workers_(workers) {}

  // Returns RunState.version_shards_digest for an attempt that starts now.
  std::string ComputeVersionShardsDigest() const;
  // Whether a restoration has replaced a shard since the attempt started.
  bool HaveVersionShardsChanged(const RunState& state) const;

  // Whether only excluded workers have a shard of the checkpoint. It is false once the attempt
  // trains.
  bool IsCheckpointIsolated(const RunState& state) const;
  // Ends an ingest or a load that has made no progress for too long, and has the
  // meta nodes relay a version's blobs before that.
  std::optional<AttemptEnd> CheckProgress(const RunState& state, bool is_ingesting,
                                          Duration stalled_time);
  void StopRelaying() { relayed_blobs_.clear(); }

 private:
  std::vector<Digest> SelectIsolatedBlobs(std::vector<Digest> digests) const;
  void RelayIsolatedBlobs();

  const JobRunSpec& spec_;
  BlobDirectory& blobs_;
  const WorkerView& workers_;
  std::map<Digest, ReleaseHandle> relayed_blobs_;
};

}  // namespace dsgd
