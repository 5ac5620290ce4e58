#include "meta/etcd_directory.h"

#include <gmock/gmock.h>

#include "unit/meta/local_meta_cluster.h"

namespace dsgd {
namespace {

// Has the directory of a real etcd member.
class EtcdDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    cluster_.KillAll();
    original_ = directory_.RecoverAndInspect();
    ASSERT_TRUE(original_.has_history());
  }

  LocalMetaCluster cluster_{1};
  const std::filesystem::path parent_ = cluster_.GetConfig(0).data_directory;
  EtcdDirectory directory_{parent_};
  proto::meta::DiskState original_;
};

TEST_F(EtcdDirectoryTest, RollsBackAnUncommittedReplacement) {
  directory_.BeginEmptyReplacement();
  EXPECT_EQ(directory_.RecoverAndInspect().SerializeAsString(), original_.SerializeAsString());
  directory_.BeginSeedReplacement();
  EXPECT_EQ(directory_.RecoverAndInspect().SerializeAsString(), original_.SerializeAsString());
  std::filesystem::rename(parent_ / "etcd", parent_ / "etcd.previous");
  EXPECT_EQ(directory_.RecoverAndInspect().SerializeAsString(), original_.SerializeAsString());
}

TEST_F(EtcdDirectoryTest, CompletesAReplacementThatHasItsGeneration) {
  directory_.BeginSeedReplacement();
  std::ofstream(parent_ / "etcd/generation") << original_.generation() + 1;
  const proto::meta::DiskState disk = directory_.RecoverAndInspect();
  EXPECT_EQ(disk.generation(), original_.generation() + 1);
  EXPECT_EQ(disk.etcd_cluster_id(), original_.etcd_cluster_id());
  ASSERT_EQ(disk.ancestry().forks_size(), 1);
  EXPECT_EQ(disk.ancestry().forks(0).last_index(), original_.last_index());
  EXPECT_FALSE(std::filesystem::exists(parent_ / "etcd.previous"));
}

TEST_F(EtcdDirectoryTest, IgnoresADamagedRestartHistory) {
  proto::meta::RestartHistory history;
  history.add_restarts()->set_id(2);
  directory_.WriteRestartHistory(history);
  EXPECT_EQ(directory_.RecoverAndInspect().restart_history().restarts_size(), 1);
  std::fstream(parent_ / "etcd/restart_history").seekp(-1, std::ios::end).put(3);
  const proto::meta::DiskState disk = directory_.RecoverAndInspect();
  EXPECT_TRUE(disk.has_damaged_restart_history());
  EXPECT_EQ(disk.restart_history().restarts_size(), 0);
}

TEST_F(EtcdDirectoryTest, AnEmptyRestartHistoryFileIsDamaged) {
  EXPECT_FALSE(directory_.RecoverAndInspect().has_damaged_restart_history());
  directory_.WriteRestartHistory({});
  EXPECT_FALSE(directory_.RecoverAndInspect().has_damaged_restart_history());
  std::filesystem::resize_file(parent_ / "etcd/restart_history", 0);
  EXPECT_TRUE(directory_.RecoverAndInspect().has_damaged_restart_history());
}

TEST_F(EtcdDirectoryTest, AMissingRestartHistoryIsDamagedExceptInAnEarlierRelease) {
  EXPECT_FALSE(original_.has_damaged_restart_history());
  std::filesystem::remove(parent_ / "etcd/restart_history");
  EXPECT_TRUE(directory_.RecoverAndInspect().has_damaged_restart_history());
  std::filesystem::remove(parent_ / "etcd/node_name");
  EXPECT_FALSE(directory_.RecoverAndInspect().has_damaged_restart_history());
}

TEST_F(EtcdDirectoryTest, KeepsTheLastDirectoryOfAnEarlierGeneration) {
  for (int count = 0; count < 3; ++count) {
    directory_.BeginEmptyReplacement();
    directory_.CommitReplacement(original_.generation() + 1);
  }
  const proto::meta::DiskState disk = directory_.RecoverAndInspect();
  EXPECT_FALSE(disk.has_history());
  EXPECT_TRUE(disk.has_discarded_history());
}

}  // namespace
}  // namespace dsgd
