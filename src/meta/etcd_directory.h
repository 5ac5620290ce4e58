// The data directory of a meta node's etcd member, and its replacement as one transaction.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "meta/etcd_binary.h"
#include "meta/etcd_wal.h"
#include "meta/supervisor.pb.h"

namespace dsgd {

// Between a Begin method and CommitReplacement, etcd runs on a provisional `etcd/`, and the log
// that counts in restart rounds is unchanged in `etcd.previous/`. Methods block and throw.
class EtcdDirectory {
 public:
  explicit EtcdDirectory(const std::filesystem::path& parent);

  const std::filesystem::path& GetPath() const { return path_; }
  const std::filesystem::path& GetPreviousPath() const { return previous_path_; }

  // Rolls back a replacement that was not committed, and returns what the directory then holds.
  proto::meta::DiskState RecoverAndInspect();

  void BeginEmptyReplacement();
  // Gives the empty replacement a raft log that has the ids and no entry.
  void CreateEmptyLog(uint64_t cluster_id, uint64_t member_id);
  // The replacement is a copy, prepared for --force-new-cluster. It supersedes the logs of its
  // generation up to its own end, or up to `skipped_position` if that is later.
  void BeginSeedReplacement(LogPosition skipped_position = {});
  // Deletes the seed's copy of the database if its log holds every entry since the bootstrap. etcd
  // then rebuilds the database, as a learner does.
  void DeleteDatabaseIfLogIsComplete();
  // Marks the replacement as a voter's directory of `generation`. The replaced one is kept as
  // `etcd.discarded/` until the next replacement, or for good as `etcd.discarded.GENERATION/` if
  // its generation or history differs, since it may then hold writes that the replacement lacks.
  void CommitReplacement(uint64_t generation);

  // The mark lasts until the directory is replaced: after a restart, the damage may be
  // undetectable.
  void MarkDamaged();
  void WriteRestartHistory(const proto::meta::RestartHistory& history);

  // The version of etcd that last ran on the directory. Releases before 0.3.0 did not write it.
  std::optional<EtcdVersion> ReadVersion() const;
  void WriteVersion(EtcdVersion version);

  // The node that last ran etcd on the directory, or "" if a release before 0.5.0 did.
  std::string ReadNodeName() const;
  void WriteNodeName(const std::string& name);

 private:
  void DiscardPrevious();

  const std::filesystem::path parent_;
  const std::filesystem::path path_;
  const std::filesystem::path previous_path_;
};

}  // namespace dsgd
