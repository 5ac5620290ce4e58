#include "node/catalog_file.h"

#include <gtest/gtest.h>

#include "blob/blob_names.h"
#include "support/simulation/simulated_disk.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

class CatalogFileTest : public testing::Test {
 protected:
  CatalogFileTest() { RestartNode(); }

  void RestartNode() {
    catalog_.reset();
    loop_ = std::make_unique<SimulatedProcess>(simulator_);
    disk_.LosePower();
    catalog_ = std::make_unique<CatalogFile>(*loop_, *loop_, disk_, blob_disk_, "/data", "cluster");
  }

  bool AcceptLeader(const std::string& catalog_id, uint64_t rollback_time_ms = 0) {
    proto::link::CatalogState state;
    state.set_id(catalog_id);
    state.set_rollback_time_ms(rollback_time_ms);
    return catalog_->AcceptLeader(state, [] {});
  }

  bool JoinCatalog(const std::string& catalog_id, uint64_t rollback_time_ms = 0) {
    AcceptLeader(catalog_id, rollback_time_ms);
    simulator_.RunFor(2s);
    return AcceptLeader(catalog_id, rollback_time_ms);
  }

  Digest WriteBlob(const std::string& text, const std::string& owner = "") {
    const Digest digest = Digest::Compute(text);
    blob_disk_.WriteFile(GetBlobName(digest), Buffer::CopyFrom(text));
    if (!owner.empty()) blob_disk_.WriteFile(GetOwnerMarkerName(digest, owner), {});
    return digest;
  }

  bool MayDeleteBlob(const Digest& digest) const {
    return catalog_->MayDeleteBlob(digest, /*is_released=*/false);
  }

  void FindBlob(const Digest& digest) {
    EXPECT_FALSE(catalog_->AcceptFoundBlobs({digest}));
    simulator_.RunFor(2s);
    EXPECT_TRUE(catalog_->AcceptFoundBlobs({digest}));
  }

  Simulator simulator_{1};
  SimulatedDisk disk_{simulator_};
  SimulatedDisk blob_disk_{simulator_};
  std::unique_ptr<SimulatedProcess> loop_;
  std::unique_ptr<CatalogFile> catalog_;
};

TEST_F(CatalogFileTest, TheIdIsDurableBeforeTheFirstSessionAndBindsOnlyBlobs) {
  EXPECT_FALSE(AcceptLeader("first"));
  EXPECT_TRUE(JoinCatalog("first"));
  RestartNode();
  EXPECT_TRUE(JoinCatalog("second"));
  const Digest blob = WriteBlob("shard", catalog_->GetBlobOwner());
  RestartNode();
  EXPECT_FALSE(JoinCatalog("first"));
  EXPECT_FALSE(MayDeleteBlob(blob));
  EXPECT_TRUE(AcceptLeader("second"));
  EXPECT_TRUE(MayDeleteBlob(blob));
}

TEST_F(CatalogFileTest, AFullDiskOfAnEarlierReleaseJoinsOnlyItsOwnCatalog) {
  const Digest blob = WriteBlob("shard");
  disk_.SetFull(true);
  for (int start_count = 0; start_count < 2; ++start_count) {
    RestartNode();
    EXPECT_FALSE(JoinCatalog("legacy-other"));
    EXPECT_TRUE(JoinCatalog("legacy-cluster"));
    EXPECT_TRUE(MayDeleteBlob(blob));
  }
}

TEST_F(CatalogFileTest, ARollbackRetainsBlobsDespiteAFullDiskAndRestarts) {
  JoinCatalog("first");
  const Digest old_blob = WriteBlob("old", catalog_->GetBlobOwner());
  for (const bool is_full : {true, false}) {
    disk_.SetFull(is_full);
    EXPECT_TRUE(AcceptLeader("first", 5));
    EXPECT_FALSE(MayDeleteBlob(old_blob));
    simulator_.RunFor(2s);
    EXPECT_FALSE(MayDeleteBlob(old_blob));
    RestartNode();
  }
  const Digest new_blob = WriteBlob("new", catalog_->GetBlobOwner());
  JoinCatalog("first", 5);
  EXPECT_FALSE(MayDeleteBlob(old_blob));
  EXPECT_TRUE(MayDeleteBlob(new_blob));

  disk_.CorruptFile("retained_blobs");
  RestartNode();
  JoinCatalog("first", 5);
  EXPECT_FALSE(MayDeleteBlob(old_blob));

  disk_.RemoveFile("retained_blobs");
  disk_.SyncDirectory();
  RestartNode();
  JoinCatalog("first", 5);
  EXPECT_TRUE(MayDeleteBlob(old_blob));
}

TEST_F(CatalogFileTest, ACopyOfARetainedBlobIsKeptUntilItIsReleased) {
  JoinCatalog("first");
  const Digest first = WriteBlob("first", catalog_->GetBlobOwner());
  const Digest second = WriteBlob("second", catalog_->GetBlobOwner());
  const Digest other = WriteBlob("other", catalog_->GetBlobOwner());
  for (const Digest& blob : {first, second}) catalog_->RetainBlob(blob);
  simulator_.RunFor(500ms);
  RestartNode();
  EXPECT_FALSE(catalog_->MayDeleteBlob(first, /*is_released=*/true));
  JoinCatalog("first");
  EXPECT_FALSE(MayDeleteBlob(first));
  EXPECT_FALSE(MayDeleteBlob(second));
  EXPECT_TRUE(MayDeleteBlob(other));
  EXPECT_TRUE(catalog_->MayDeleteBlob(first, /*is_released=*/true));
}

TEST_F(CatalogFileTest, TheOperatorCanFreeADiskThatWasFullAtARollback) {
  JoinCatalog("first");
  const Digest blob = WriteBlob("shard", catalog_->GetBlobOwner());
  disk_.SetCapacity(disk_.ReadFile("catalog").size());
  JoinCatalog("first", 5);
  RestartNode();
  JoinCatalog("first", 5);
  EXPECT_FALSE(MayDeleteBlob(blob));
  disk_.RemoveFile("retained_blobs");
  disk_.SyncDirectory();
  RestartNode();
  JoinCatalog("first", 5);
  EXPECT_TRUE(MayDeleteBlob(blob));
}

TEST_F(CatalogFileTest, AVolumeThatIsMountedAfterTheStartKeepsItsBlobs) {
  JoinCatalog("first");
  // The second image is that of an earlier release.
  for (const SimulatedDisk::Image& image : {disk_.GetDurableImage(), SimulatedDisk::Image()}) {
    disk_.Erase();
    blob_disk_.Erase();
    RestartNode();
    EXPECT_TRUE(JoinCatalog("second"));
    disk_.RestoreImage(image);
    const Digest blob = WriteBlob("shard");
    EXPECT_EQ(JoinCatalog("second"), image.empty());
    EXPECT_FALSE(MayDeleteBlob(blob));
    RestartNode();
    EXPECT_TRUE(JoinCatalog(image.empty() ? "legacy-cluster" : "first"));
  }
}

TEST_F(CatalogFileTest, ALateVolumeKeepsTheBlobsOfARollback) {
  // The rollback follows or precedes the volume's last use.
  for (const uint64_t rollback_time_ms : {0, 5}) {
    const Digest blob = WriteBlob("shard");
    disk_.Erase();
    RestartNode();
    JoinCatalog("legacy-cluster", rollback_time_ms);
    const SimulatedDisk::Image image = disk_.GetDurableImage();
    disk_.Erase();
    blob_disk_.Erase();
    RestartNode();
    JoinCatalog("legacy-cluster", 5);
    disk_.RestoreImage(image);
    WriteBlob("shard");
    JoinCatalog("legacy-cluster", 5);
    FindBlob(blob);
    EXPECT_FALSE(MayDeleteBlob(blob));
    RestartNode();
    EXPECT_TRUE(JoinCatalog("legacy-cluster", 5));
    EXPECT_FALSE(MayDeleteBlob(blob));
  }
}

TEST_F(CatalogFileTest, TheFileOfALateVolumeLetsItsBlobsBeDeleted) {
  JoinCatalog("first");
  const std::string owner = catalog_->GetBlobOwner();
  const SimulatedDisk::Image image = disk_.GetDurableImage();
  disk_.Erase();
  RestartNode();
  JoinCatalog("first");
  disk_.RestoreImage(image);
  const Digest blob = WriteBlob("shard", owner);
  simulator_.RunFor(2s);
  EXPECT_TRUE(JoinCatalog("first"));
  FindBlob(blob);
  EXPECT_TRUE(MayDeleteBlob(blob));
}

TEST_F(CatalogFileTest, ABlobThatWasAwayDuringAChangeOfTheCatalogIsKept) {
  JoinCatalog("first");
  for (const auto& [catalog_id, rollback_time_ms] : {std::pair("second", 0), {"second", 5}}) {
    const std::string owner = catalog_->GetBlobOwner();
    RestartNode();
    JoinCatalog(catalog_id, rollback_time_ms);
    const Digest old_blob = WriteBlob("old " + owner, owner);
    const Digest new_blob = WriteBlob("new " + owner, catalog_->GetBlobOwner());
    for (int start_count = 0; start_count < 2; ++start_count) {
      RestartNode();
      JoinCatalog(catalog_id, rollback_time_ms);
      EXPECT_FALSE(MayDeleteBlob(old_blob));
      EXPECT_TRUE(MayDeleteBlob(new_blob));
    }
  }
}

TEST_F(CatalogFileTest, AVolumeOfAnEarlierReleaseMayAppearBeforeTheFirstLeader) {
  WriteBlob("shard");
  EXPECT_FALSE(JoinCatalog("first"));
  EXPECT_TRUE(JoinCatalog("legacy-cluster"));
}

TEST_F(CatalogFileTest, AFoundBlobIsKeptAndLetsTheNodeReturnToItsCatalog) {
  for (const std::string catalog_id : {"first", "second"}) {
    blob_disk_.Erase();
    RestartNode();
    EXPECT_TRUE(JoinCatalog(catalog_id));
    const Digest blob = WriteBlob("shard");
    FindBlob(blob);
    EXPECT_FALSE(MayDeleteBlob(blob));
  }
  RestartNode();
  EXPECT_TRUE(JoinCatalog("first"));
}

}  // namespace
}  // namespace dsgd
