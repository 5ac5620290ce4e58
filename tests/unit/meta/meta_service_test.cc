// Failures of meta nodes with real etcd members, under a continuous write load.
#include "meta/meta_service.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "meta/etcd_member_process.h"
#include "meta/etcd_meta_store.h"
#include "net/http_client.h"
#include "unit/meta/local_meta_cluster.h"

namespace dsgd {
namespace {

using ::testing::IsEmpty;

// Checks the final state through the snapshot of one more term.
void ExpectNoLostWrite(LocalMetaCluster& cluster) {
  const uint64_t term_count = cluster.GetTermCount();
  const size_t leader = cluster.WaitForWrite();
  cluster.Kill(leader);
  cluster.Start(leader);
  WaitUntil("a new term starts", [&] { return cluster.GetTermCount() > term_count; });
  cluster.WaitForWrite();
  EXPECT_THAT(cluster.GetLostKeys(), IsEmpty());
}

class ClusterSizeTest : public testing::TestWithParam<size_t> {};

TEST_P(ClusterSizeTest, KeepsWritesAcrossCrashesOfAllNodes) {
  LocalMetaCluster cluster(GetParam());
  cluster.StartAll();
  for (int round = 0; round < 2; ++round) {
    cluster.KillAll();
    cluster.StartAll();
  }
  ExpectNoLostWrite(cluster);
}

TEST_P(ClusterSizeTest, RestartsEtcdAfterItExits) {
  LocalMetaCluster cluster(GetParam());
  cluster.StartAll();
  cluster.SignalEtcd(0, SIGKILL);
  WaitUntil("the exit is noticed", [&] { return cluster.GetState(0) != "voting"; });
  cluster.StartAll();
  ExpectNoLostWrite(cluster);
}

TEST_P(ClusterSizeTest, ResumesWritingAfterSpaceAlarms) {
  LocalMetaCluster cluster(GetParam());
  cluster.StartAll();
  const MetaServiceConfig config = cluster.GetConfig(0);
  HttpClient http({.tls = config.tls.Read()});
  for (const char* member_id : {"1", "18446744073709551615"}) {
    const Json request = {{"action", "ACTIVATE"}, {"memberID", member_id}, {"alarm", "NOSPACE"}};
    const HttpResponse response =
        http.Send({.method = "POST",
                   .url = GetEtcdClientUrl(config.nodes[0]) + "/v3/maintenance/alarm",
                   .body = request.dump()});
    ASSERT_TRUE(response.ParseJson().contains("alarms"));
  }
  ExpectNoLostWrite(cluster);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ClusterSizeTest, testing::Values(1, 3, 5));

enum class DiskFault : uint8_t { kEmpty, kOld };

class DiskFaultTest : public testing::TestWithParam<DiskFault> {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    cluster_.BackUpDisk(3);
    cluster_.BackUpDisk(4);
    cluster_.WaitForWrite();
  }

  void DamageDisk(size_t index) {
    if (GetParam() == DiskFault::kEmpty) return cluster_.WipeDisk(index);
    cluster_.RestoreDisk(index);
  }

  // Leaves every node stopped, with the latest writes on nodes 2, 3 and 4 only.
  void WriteToThreeNodesAndStop() {
    cluster_.Kill(0);
    cluster_.Kill(1);
    cluster_.WaitForWrite();
    cluster_.KillAll();
  }

  // Starts a node, and expects that the running ones wait instead of forming a quorum.
  void ExpectToWaitAfterStart(size_t index) {
    const uint64_t term_count = cluster_.GetTermCount();
    cluster_.Start(index);
    cluster_.WaitForState(index, "waiting: a restart without a running quorum needs every");
    EXPECT_EQ(cluster_.GetTermCount(), term_count);
  }

  LocalMetaCluster cluster_{5};
};

// With etcd alone, nodes 0, 1 and 4 elect a leader that lacks the writes.
TEST_P(DiskFaultTest, DamagedNodeFormsNoQuorumWithLaggingNodes) {
  WriteToThreeNodesAndStop();
  DamageDisk(4);
  cluster_.Start(0);
  cluster_.Start(1);
  ExpectToWaitAfterStart(4);
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

TEST_P(DiskFaultTest, RecoversWritesFromTheirOnlyRemainingCopy) {
  WriteToThreeNodesAndStop();
  DamageDisk(3);
  DamageDisk(4);
  for (const size_t index : {0, 1, 3}) cluster_.Start(index);
  ExpectToWaitAfterStart(4);
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

TEST_P(DiskFaultTest, TwoDamagedNodesRegainFullFaultTolerance) {
  for (const size_t index : {3, 4}) cluster_.Kill(index);
  for (const size_t index : {3, 4}) DamageDisk(index);
  cluster_.StartAll();
  for (const size_t index : {0, 1}) cluster_.Kill(index);
  cluster_.WaitForWrite();
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

INSTANTIATE_TEST_SUITE_P(Faults, DiskFaultTest,
                         testing::Values(DiskFault::kEmpty, DiskFault::kOld));

class FiveNodeTest : public testing::Test {
 protected:
  void SetUp() override { cluster_.StartAll(); }

  void StartForced(size_t index) {
    MetaServiceConfig config = cluster_.GetConfig(index);
    config.force_recovery = true;
    cluster_.Start(index, config);
  }

  LocalMetaCluster cluster_{5};
};

TEST_F(FiveNodeTest, ReplacesMemberWhileAnotherIsDown) {
  cluster_.Kill(0);
  cluster_.Kill(1);
  cluster_.WipeDisk(1);
  cluster_.Start(1);
  cluster_.WaitForState(1, "voting");
  cluster_.Kill(2);
  cluster_.WaitForWrite();
  EXPECT_THAT(cluster_.GetLostKeys(), IsEmpty());
}

TEST_F(FiveNodeTest, ReplacesMemberWhileAnotherIsPaused) {
  cluster_.SetPaused(0, true);
  cluster_.Kill(1);
  cluster_.WipeDisk(1);
  cluster_.Start(1);
  cluster_.WaitForState(1, "voting");
  cluster_.SetPaused(0, false);
  ExpectNoLostWrite(cluster_);
}

TEST_F(FiveNodeTest, PausedLeaderIsReplacedAndStepsDown) {
  const size_t leader = cluster_.WaitForWrite();
  cluster_.SetPaused(leader, true);
  EXPECT_NE(cluster_.WaitForWrite(), leader);
  cluster_.SetPaused(leader, false);
  WaitUntil("the old leader steps down", [&] { return !cluster_.IsLeader(leader); });
  ExpectNoLostWrite(cluster_);
}

TEST_F(FiveNodeTest, LeaderWithoutQuorumStepsDown) {
  const size_t leader = cluster_.WaitForWrite();
  for (const size_t offset : {1, 2, 3}) cluster_.SetPaused((leader + offset) % 5, true);
  WaitUntil("the leader steps down", [&] { return !cluster_.IsLeader(leader); });
  for (const size_t offset : {1, 2, 3}) cluster_.SetPaused((leader + offset) % 5, false);
  ExpectNoLostWrite(cluster_);
}

TEST_F(FiveNodeTest, RunningMinorityJoinsRestartOfMajority) {
  for (const size_t index : {0, 1, 2}) cluster_.Kill(index);
  cluster_.WipeDisk(0);
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

// Faults also strike during replacements and restart rounds. --gtest_shuffle varies the seed.
TEST_F(FiveNodeTest, SurvivesRandomCrashesWithTwoUnreliableDisks) {
  std::mt19937 random(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed()
                                              : 1);
  for (int round = 0; round < 12; ++round) {
    std::vector<size_t> indices = {0, 1, 2, 3, 4};
    std::ranges::shuffle(indices, random);
    indices.resize(std::array{1, 1, 2, 2, 3, 5}[random() % 6]);
    for (const size_t index : indices) cluster_.Kill(index);
    for (const size_t index : indices) {
      if (index >= 3 && random() % 2 == 0) cluster_.WipeDisk(index);
      cluster_.Start(index);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % 2000));
  }
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

TEST_F(FiveNodeTest, RecoversFromTwoLostDisksDuringAReplacement) {
  cluster_.Kill(0);
  cluster_.Kill(1);
  cluster_.WaitForWrite();
  cluster_.KillAll();
  for (const size_t index : {3, 4}) cluster_.WipeDisk(index);
  EtcdDirectory(cluster_.GetConfig(2).data_directory).BeginEmptyReplacement();
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

TEST_F(FiveNodeTest, TwoLostDisksAndAnEmptiedDirectoryLoseNoWrite) {
  cluster_.Kill(0);
  cluster_.Kill(1);
  cluster_.WaitForWrite();
  cluster_.KillAll();
  for (const size_t index : {0, 1, 2}) cluster_.WipeDisk(index);
  std::filesystem::create_directories(cluster_.GetConfig(2).data_directory / "etcd");
  for (size_t index = 0; index < 5; ++index) cluster_.Start(index);
  cluster_.WaitForState(0, "waiting: too many meta nodes have lost their disks");
  cluster_.Kill(0);
  StartForced(0);
  cluster_.StartAll();
  ExpectNoLostWrite(cluster_);
}

TEST_F(FiveNodeTest, ForcedRecoveryRestartsThreeNodes) {
  cluster_.KillAll();
  cluster_.Start(0);
  cluster_.Start(1);
  StartForced(2);
  cluster_.WaitForWrite();
  cluster_.StartAll();
  EXPECT_THAT(cluster_.GetLostKeys(), IsEmpty());
}

TEST_F(FiveNodeTest, EmptyMajorityWaitsForForcedRecovery) {
  // The latest writes are then on both remaining disks.
  cluster_.Kill(0);
  cluster_.Kill(1);
  cluster_.WaitForWrite();
  const uint64_t term_count = cluster_.GetTermCount();
  cluster_.KillAll();
  for (const size_t index : {0, 1, 2}) cluster_.WipeDisk(index);
  for (size_t index = 0; index < 5; ++index) cluster_.Start(index);
  cluster_.WaitForState(0, "waiting: too many meta nodes have lost their disks");
  EXPECT_EQ(cluster_.GetTermCount(), term_count);
  cluster_.Kill(0);
  StartForced(0);
  cluster_.StartAll();
  EXPECT_THAT(cluster_.GetLostKeys(), IsEmpty());
  cluster_.KillAll();
  cluster_.StartAll();
}

void WaitForClusterVersion(const LocalMetaCluster& cluster, const std::string& etcd_binary) {
  const MetaServiceConfig config = cluster.GetConfig(0);
  const EtcdVersion expected = ReadSupportedEtcdVersion(etcd_binary);
  HttpClient http({.tls = config.tls.Read()});
  WaitUntil("the etcd cluster has version " + expected.ToString(), [&] {
    const Json versions =
        http.Send({.url = GetEtcdClientUrl(config.nodes[0]) + "/version"}).ParseJson();
    return EtcdVersion::Parse(versions.at("etcdcluster").get<std::string>()) == expected;
  });
}

// The parameter is the number of nodes that restart at a time.
class EtcdUpgradeTest : public testing::TestWithParam<size_t> {};

TEST_P(EtcdUpgradeTest, KeepsWritesFromTheBundledEtcd) {
  LocalMetaCluster cluster(5, DSGD_ETCD_BINARY);
  cluster.StartAll();
  WaitForClusterVersion(cluster, DSGD_ETCD_BINARY);
  cluster.SetEtcdBinary(GetEtcdBinaryUnderTest());
  for (size_t index = 0; index < 5; ++index) {
    cluster.Kill(index);
    if ((index + 1) % GetParam() == 0) cluster.StartAll();
  }
  WaitForClusterVersion(cluster, GetEtcdBinaryUnderTest());
  ExpectNoLostWrite(cluster);
}

INSTANTIATE_TEST_SUITE_P(RestartedNodeCounts, EtcdUpgradeTest, testing::Values(1, 5));

TEST(MetaServiceTest, UsesExternalEndpointsWithOrWithoutATrailingSlash) {
  LocalMetaCluster provider(1);
  provider.StartAll();
  provider.WaitForWrite();  // Its first term must precede the keys of another cluster_id.
  LocalMetaCluster user(2);
  const MetaServiceConfig provider_config = provider.GetConfig(0);
  for (const size_t index : {0, 1}) {
    MetaServiceConfig config = user.GetConfig(index);
    config.cluster_id = "other";
    config.tls = provider_config.tls;
    config.external_endpoints = {GetEtcdClientUrl(provider_config.nodes[0]) +
                                 (index == 0 ? "" : "/")};
    user.Start(index, config);
  }
  const size_t leader = user.WaitForWrite();
  user.Kill(leader);
  EXPECT_NE(user.WaitForWrite(), leader);
  EXPECT_THAT(user.GetLostKeys(), IsEmpty());
  EXPECT_EQ(provider.WaitForWrite(), 0);
}

TEST(MetaServiceTest, ABlockedMainLoopKeepsItsTerm) {
  LocalMetaCluster cluster(3);
  cluster.StartAll();
  const MetaServiceConfig config = cluster.GetConfig(0);
  const ClusterKeys keys(config.cluster_id);
  HttpClient http({.tls = config.tls.Read()});
  const auto read_revision = [&](const std::string& key) {
    const HttpResponse response =
        http.Send({.method = "POST",
                   .url = GetEtcdClientUrl(config.nodes[0]) + "/v3/kv/txn",
                   .body = MakeTransaction({}, {MakeGet(key)}).dump()});
    return GetEntry(response.ParseJson(), 0).revision;
  };
  const size_t leader = cluster.WaitForWrite();
  const uint64_t term = read_revision(keys.leader);
  cluster.SetMainLoopPaused(leader, true);
  // These renewals take longer than the election timeout and the lease.
  const uint64_t expected_revision = read_revision(keys.heartbeat) + 20;
  WaitUntil("the term is renewed",
            [&] { return read_revision(keys.heartbeat) >= expected_revision; });
  cluster.SetMainLoopPaused(leader, false);
  EXPECT_EQ(cluster.WaitForWrite(), leader);
  EXPECT_EQ(read_revision(keys.leader), term);
}

TEST(MetaServiceTest, EtcdPortsRequireClientCertificate) {
  LocalMetaCluster cluster(1);
  cluster.StartAll();
  const MetaServiceConfig config = cluster.GetConfig(0);
  HttpClient trusted({.tls = config.tls.Read()});
  HttpClient anonymous({.tls = {.ca_pem = config.tls.Read().ca_pem}});
  for (const auto& url : {GetEtcdClientUrl(config.nodes[0]), GetEtcdPeerUrl(config.nodes[0])}) {
    EXPECT_EQ(trusted.Send({.url = url + "/version"}).status, 200);
    EXPECT_THROW(anonymous.Send({.url = url + "/version"}), Error);
  }
}

}  // namespace
}  // namespace dsgd
