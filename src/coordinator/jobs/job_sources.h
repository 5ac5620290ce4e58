// The versions that jobs read: a warm start's, and the one that the quality gate compares with.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/catalog/gate_history_store.h"
#include "coordinator/jobs/job_run.h"
#include "coordinator/jobs/queued_job.h"
#include "coordinator/transfer/version_restorer.h"

namespace dsgd {

class JobSources {
 public:
  JobSources(VersionCatalog& versions, VersionRestorer& restorer, const BlobDirectory& blobs,
             GateHistoryStore& histories)
      : versions_(versions), restorer_(restorer), blobs_(blobs), histories_(histories) {}

  // Decides the versions and sets is_started. Returns false, and leaves `job` unchanged, until the
  // catalog has read their manifests. Throws Error if the warm start's version does not exist.
  bool SelectVersions(QueuedJob& job) const;
  static void UndoSelection(QueuedJob& job);
  // Retention and promotions do not delete the job's versions while the result exists.
  [[nodiscard]] std::vector<ReleaseHandle> PinVersions(const QueuedJob& job) const;

  // These need a started job whose versions are pinned.
  JobRunSpec CreateRunSpec(const QueuedJob& job) const;
  // It also asks for the restoration of a version that lacks a shard.
  VersionShards RequestShards(const QueuedJob& job) const;
  // Whether the compared version has its shards, but no copy of its trained pairs.
  bool LacksOnlyTrainedPairs(const QueuedJob& job) const;
  static void SkipTrainedPairs(QueuedJob& job);

 private:
  Json DescribeBaseline(const QueuedJob& job) const;
  const ModelVersion& GetPinnedVersion(const std::string& model,
                                       std::optional<uint64_t> number) const;
  std::vector<Digest> ListTrainedPairBlobs(const QueuedJob& job) const;

  VersionCatalog& versions_;
  VersionRestorer& restorer_;
  const BlobDirectory& blobs_;
  GateHistoryStore& histories_;
};

}  // namespace dsgd
