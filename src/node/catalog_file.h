// A node's CatalogBinding, in checksummed files of its data directory. `catalog` holds the
// newest known state of the catalog. `retained_blobs` lists the blobs that no leader can tell from
// garbage: those that were written beside another file, or before the catalog lost writes,
// and the copies that were made of those.
// `adopted_blobs` lists those of a release before 0.5.0.
#pragma once

#include <set>
#include <string>

#include "base/event_loop.h"
#include "protocol/catalog_binding.h"
#include "storage/disk.h"

namespace dsgd {

class CatalogFile final : public CatalogBinding {
 public:
  // Reads the files of `disk`, whose path is `directory`, and throws on an I/O error. Later disk
  // work runs on `executor`, whose tasks both disks must outlive.
  CatalogFile(EventLoop& loop, Executor& executor, Disk& disk, Disk& blob_disk,
              std::string directory, std::string cluster_id);

  const proto::link::CatalogState& GetState() const override { return state_; }
  bool AcceptsAnyCatalog() const override { return accepts_any_catalog_; }
  bool AcceptLeader(const proto::link::CatalogState& leader_state,
                    std::function<void()> on_stored) override;
  bool MayDeleteBlob(const Digest& digest, bool is_released) const override;
  void RetainBlob(const Digest& digest) override;
  bool IsAdoptedBlob(const Digest& digest) const override;
  bool AcceptFoundBlobs(const std::set<Digest>& digests) override;
  std::string GetBlobOwner() const override;

 private:
  struct Update;

  void LoadFiles();
  void RunTick();
  void StartUpdate();
  void FinishUpdate(Update& update);
  void LogErrorOnce(const std::string& message);

  EventLoop& loop_;
  Executor& executor_;
  Disk& disk_;
  Disk& blob_disk_;
  const std::string directory_;
  const std::string cluster_id_;
  proto::link::CatalogState state_;
  proto::link::CatalogState stored_state_;  // What a restart would load.
  std::set<std::string> retained_digests_;
  std::set<std::string> unstored_digests_;  // Those of them that the next update adds to the file.
  std::set<std::string> adopted_digests_;
  // New for each volume and each catalog that it joins, so another one shows another volume.
  std::string directory_id_;
  std::string stored_directory_id_;
  std::set<Digest> found_digests_;    // The next update checks them.
  std::set<Digest> checked_digests_;  // The files were read after these had been found.
  bool has_file_ = false;
  bool accepts_any_catalog_ = false;
  bool has_accepted_leader_ = false;
  bool is_updating_ = false;
  std::function<void()> on_stored_;
  std::string last_error_;
  CallbackScope scope_;
};

}  // namespace dsgd
