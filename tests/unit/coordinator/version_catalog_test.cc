#include "coordinator/catalog/version_catalog.h"

#include <gmock/gmock.h>

#include "coordinator/jobs/job_sources.h"
#include "model/shard.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

std::string GetModelDigest(const Digest& shard) { return ComputeModelDigest({&shard, 1}).ToHex(); }

class VersionCatalogTest : public testing::Test {
 protected:
  VersionCatalog& GetVersions() { return cluster.leader->versions; }

  // The version has one shard, whose content is `text`.
  Digest CommitVersion(const std::string& text, std::optional<uint64_t> keep_versions = {}) {
    const Digest shard = cluster.Store(text, {"worker-0", "worker-1", "worker-2"});
    std::vector<MetaWrite> writes;
    GetVersions().AddVersion(
        {.model = "m", .digest = GetModelDigest(shard), .metadata_text = "{}", .shards = {shard}},
        keep_versions, writes);
    cluster.leader->store.Commit(writes, [] {});
    cluster.simulator.RunFor(100ms);
    return shard;
  }

  std::vector<uint64_t> ListNumbers() {
    std::vector<uint64_t> numbers;
    for (const Json& version : GetVersions().ListVersions("m"))
      numbers.push_back(version["version"]);
    return numbers;
  }

  StorageCluster cluster{3, 3};
};

TEST_F(VersionCatalogTest, RetentionDeletesShardsAndNeverReusesNumbers) {
  const Digest first = CommitVersion("first");
  CommitVersion("second");
  CommitVersion("third", 2);
  EXPECT_THAT(ListNumbers(), ElementsAre(2, 3));
  EXPECT_THROW(GetVersions().GetVersion("m", 1), Error);
  CommitVersion("fourth", 1);
  cluster.simulator.RunFor(10s);
  EXPECT_THAT(cluster.ListIntactCopies(first), IsEmpty());
  EXPECT_THAT(cluster.etcd.values, SizeIs(2));  // The manifest and its summary.
  cluster.ElectLeader("meta-1");
  CommitVersion("fifth", 10);
  EXPECT_THAT(ListNumbers(), ElementsAre(4, 5));
}

TEST_F(VersionCatalogTest, ALeaseOutlastsRetentionAndChangesOfLeader) {
  const Digest first = CommitVersion("first");
  EXPECT_EQ(GetVersions().LeaseVersion("m", std::nullopt, "reader").number, 1);
  CommitVersion("second", 1);
  for (const char* leader : {"meta-1", "meta-2", "meta-0"}) {
    cluster.ElectLeader(leader);
    cluster.simulator.RunFor(50s);
    EXPECT_EQ(GetVersions().LeaseVersion("m", 1, "reader").digest, GetModelDigest(first));
    EXPECT_THROW(GetVersions().LeaseVersion("m", 1, "new-reader"), Error);
    cluster.simulator.RunFor(50s);
    EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
  }
  cluster.simulator.RunFor(20s);
  EXPECT_THAT(cluster.ListIntactCopies(first), IsEmpty());
  EXPECT_THROW(GetVersions().LeaseVersion("m", 1, "reader"), Error);
  EXPECT_THAT(cluster.etcd.values, SizeIs(2));
}

TEST_F(VersionCatalogTest, ARollbackIsANewVersionAndIsIdempotent) {
  const Digest first = CommitVersion("first");
  CommitVersion("second");
  EXPECT_EQ(GetVersions().RollBack("m", 1, "undo").at("version"), 3);
  cluster.simulator.RunFor(100ms);
  cluster.ElectLeader("meta-1");
  EXPECT_EQ(GetVersions().RollBack("m", 1, "undo").at("version"), 3);
  EXPECT_THROW(GetVersions().RollBack("m", 2, "undo"), Error);
  CommitVersion("fourth", 2);
  cluster.simulator.RunFor(10s);
  EXPECT_EQ(GetVersions().GetVersion("m", 3).digest, GetModelDigest(first));
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
}

TEST_F(VersionCatalogTest, DeletingAWholeModelFreesItsShardsAndKeepsItsLastNumber) {
  const Digest first = CommitVersion("first");
  const Digest second = CommitVersion("second");
  EXPECT_THAT(GetVersions().DeleteVersions({"m", 1, 2}), ElementsAre(1, 2));
  EXPECT_THAT(GetVersions().ListModels(), IsEmpty());
  EXPECT_THROW(GetVersions().GetVersion("m", std::nullopt), Error);
  cluster.simulator.RunFor(10s);
  EXPECT_THAT(cluster.ListIntactCopies(first), IsEmpty());
  EXPECT_THAT(cluster.ListIntactCopies(second), IsEmpty());
  EXPECT_THAT(cluster.etcd.values, SizeIs(1));
  cluster.ElectLeader("meta-1");
  CommitVersion("third");
  EXPECT_THAT(GetVersions().DeleteVersions({"m", 1, 2}), IsEmpty());
  cluster.ElectLeader("meta-2");
  CommitVersion("fourth");
  EXPECT_THAT(ListNumbers(), ElementsAre(3, 4));
  EXPECT_THROW(GetVersions().DeleteVersions({"m", 1, 5}), Error);
  EXPECT_THROW(GetVersions().DeleteVersions({"other", 1, 1}), Error);
}

TEST_F(VersionCatalogTest, RetentionCountsOnlyTheVersionsThatRemain) {
  for (const char* text : {"first", "second", "third", "fourth"}) CommitVersion(text);
  GetVersions().DeleteVersions({"m", 4, 4});
  GetVersions().DeleteVersions({"m", 3, 3});
  EXPECT_EQ(GetVersions().GetVersion("m", std::nullopt).number, 2);
  EXPECT_THROW(GetVersions().RollBack("m", 3, ""), Error);
  CommitVersion("fifth", 2);
  EXPECT_THAT(ListNumbers(), ElementsAre(2, 5));
}

TEST_F(VersionCatalogTest, ALeaseOutlastsADeletionAndRestoresNoVersion) {
  const Digest first = CommitVersion("first");
  GetVersions().LeaseVersion("m", 1, "reader");
  const Digest second = CommitVersion("second", 1);
  const Digest third = CommitVersion("third");
  GetVersions().LeaseVersion("m", 3, "reader");
  GetVersions().DeleteVersions({"m", 2, 3});
  cluster.simulator.RunFor(10s);
  cluster.ElectLeader("meta-1");
  cluster.simulator.RunFor(10s);
  EXPECT_EQ(GetVersions().FindNewest("m"), nullptr);
  EXPECT_EQ(GetVersions().LeaseVersion("m", 3, "reader").digest, GetModelDigest(third));
  EXPECT_THROW(GetVersions().LeaseVersion("m", 3, "new-reader"), Error);
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
  EXPECT_THAT(cluster.ListIntactCopies(second), IsEmpty());
  EXPECT_THAT(cluster.ListIntactCopies(third), SizeIs(3));
  cluster.simulator.RunFor(70s);
  EXPECT_THAT(cluster.ListIntactCopies(third), IsEmpty());
}

TEST_F(VersionCatalogTest, ADeletionThatDidNotCommitDeletesNoShard) {
  const Digest first = CommitVersion("first");
  cluster.leader->store.CutOff();
  GetVersions().DeleteVersions({"m", 1, 1});
  cluster.simulator.RunFor(20s);
  cluster.ElectLeader("meta-1");
  EXPECT_THAT(ListNumbers(), ElementsAre(1));
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
}

TEST_F(VersionCatalogTest, ShardsThatAJobIsSavingDoNotCountAsShardsOfAVersion) {
  BlobDirectory& blobs = cluster.leader->blobs;
  CommitVersion("first");
  const auto reference = blobs.AddReference({Digest::Compute("unwritten")}, /*is_urgent=*/false);
  EXPECT_EQ(blobs.CountUnderReplicatedBlobs(), 1);
  EXPECT_EQ(blobs.CountUnderReplicatedVersionShards(), 0);
  cluster.processes.erase("worker-0");
  EXPECT_TRUE(cluster.simulator.RunUntil(
      [&] { return blobs.CountUnderReplicatedVersionShards() == 1; }, 5s));
  cluster.simulator.RunFor(10s);
  EXPECT_EQ(blobs.CountUnderReplicatedVersionShards(), 0);
}

TEST_F(VersionCatalogTest, ADamagedShardListDeletesNoShard) {
  const Digest first = CommitVersion("first");
  std::string& record = cluster.etcd.values.lower_bound(kManifestPrefix)->second;
  record.at(record.find_first_of("0123456789", record.find(first.ToHex()))) ^= 1;
  cluster.ElectLeader("meta-1");
  cluster.simulator.RunFor(20s);
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));

  CommitVersion("second", 1);
  cluster.simulator.RunFor(20s);
  EXPECT_THAT(cluster.ListIntactCopies(first), IsEmpty());
}

TEST_F(VersionCatalogTest, ANewLeaderReadsOlderManifestsLaterAndRequestedOnesFirst) {
  std::vector<Digest> shards(100);
  for (size_t index = 0; index < shards.size(); ++index)
    shards[index] = CommitVersion(std::to_string(index));
  cluster.etcd.max_latency = 1s;
  cluster.ElectLeader("meta-1");
  const auto is_unavailable =
      testing::Throws<Error>(testing::Property(&Error::GetCode, ErrorCode::kUnavailable));
  EXPECT_THAT(GetVersions().FindNewest("m")->shards, ElementsAre(shards.back()));
  EXPECT_THAT([&] { GetVersions().GetVersion("m", 1); }, is_unavailable);
  cluster.simulator.RunFor(4s);
  EXPECT_THAT(GetVersions().GetVersion("m", 1).shards, ElementsAre(shards.front()));
  EXPECT_THAT(ListNumbers(), SizeIs(100));
  EXPECT_THAT([&] { GetVersions().DeleteVersions({"m", 3, 100}); }, is_unavailable);
  CommitVersion("next");
  cluster.simulator.RunFor(4min);
  EXPECT_THAT(ListNumbers(), SizeIs(101));
  const Json versions = GetVersions().ListVersions("m");
  EXPECT_THAT(GetVersions().ListKnownVersions("m", 2), ElementsAre(versions[99], versions[100]));
  for (const Digest& shard : shards) EXPECT_THAT(cluster.ListIntactCopies(shard), SizeIs(3));
}

TEST_F(VersionCatalogTest, AJobThatWaitsForAManifestHasSelectedNoWarmStart) {
  for (const char* text : {"a", "b", "c"}) CommitVersion(text);
  cluster.etcd.max_latency = 1s;
  cluster.ElectLeader("meta-1");
  StorageCluster::Leader& leader = *cluster.leader;
  VersionRestorer restorer(cluster.processes.at("meta-1").loop, leader.store, leader.membership,
                           leader.blobs, leader.versions, leader.snapshot, [] {});
  QueuedJob job{.request = {.model = "m"}};
  job.request.warm_start = {.model = "m"};
  job.request.quality_gate.max_regression = 0.05;
  GateHistoryStore histories(leader.store, leader.versions, leader.snapshot);
  ASSERT_FALSE(JobSources(leader.versions, restorer, leader.blobs, histories).SelectVersions(job));
  EXPECT_EQ(job.request.warm_start.value().version, std::nullopt);
}

TEST_F(VersionCatalogTest, AddsTheSummariesThatAnEarlierReleaseDidNotStore) {
  for (const char* text : {"first", "second", "third"}) CommitVersion(text);
  const Json expected = GetVersions().ListVersions("m");
  std::erase_if(cluster.etcd.values,
                [](const auto& entry) { return !entry.first.starts_with(kManifestPrefix); });
  cluster.ElectLeader("meta-1");
  EXPECT_THROW(GetVersions().ListVersions("m"), Error);
  cluster.simulator.RunFor(2s);
  EXPECT_THAT(cluster.etcd.values, SizeIs(6));
  cluster.ElectLeader("meta-2");
  EXPECT_EQ(GetVersions().ListVersions("m"), expected);
}

TEST_F(VersionCatalogTest, AnUnreadableOlderManifestIsNamedAndDeletesNoShard) {
  const Digest first = CommitVersion("first");
  CommitVersion("second");
  cluster.etcd.values.lower_bound(kManifestPrefix)->second = "{";
  cluster.ElectLeader("meta-1");
  cluster.simulator.RunFor(20s);
  EXPECT_THAT([&] { GetVersions().GetVersion("m", 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(kManifestPrefix)));
  EXPECT_EQ(GetVersions().GetVersion("m", 2).number, 2);
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
}

TEST_F(VersionCatalogTest, AListedManifestThatIsReadAsMissingDeletesNoShard) {
  const Digest first = CommitVersion("first");
  CommitVersion("second");
  cluster.ElectLeader("meta-1");
  cluster.etcd.values.erase(cluster.etcd.values.lower_bound(kManifestPrefix));
  cluster.simulator.RunFor(20s);
  EXPECT_THAT([&] { GetVersions().GetVersion("m", 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(kManifestPrefix)));
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
}

TEST_F(VersionCatalogTest, ASummaryWithoutItsManifestDeletesNoShard) {
  const Digest first = CommitVersion("first");
  CommitVersion("second");
  cluster.etcd.values.erase(cluster.etcd.values.lower_bound(kManifestPrefix));
  cluster.ElectLeader("meta-1");
  cluster.simulator.RunFor(20s);
  EXPECT_THAT([&] { GetVersions().GetVersion("m", 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(kManifestPrefix)));
  EXPECT_THAT(cluster.ListIntactCopies(first), SizeIs(3));
}

TEST_F(VersionCatalogTest, ARollbackIsNotRepeatedAfterItsVersionIsDeleted) {
  CommitVersion("first");
  CommitVersion("second");
  GetVersions().RollBack("m", 1, "undo");
  CommitVersion("fourth");
  GetVersions().DeleteVersions({"m", 3, 3});
  for (const char* leader : {"meta-1", "meta-2"}) {
    cluster.simulator.RunFor(10s);
    EXPECT_EQ(GetVersions().RollBack("m", 1, "undo").at("version"), 3);
    EXPECT_THROW(GetVersions().RollBack("m", 2, "undo"), Error);
    EXPECT_THAT(ListNumbers(), ElementsAre(1, 2, 4));
    cluster.ElectLeader(leader);
  }
}

TEST_F(VersionCatalogTest, ARollbackNeedsDurableShards) {
  CommitVersion("first");
  CommitVersion("second");
  const auto roll_back = [&] { GetVersions().RollBack("m", 1, "undo"); };
  const auto throws_code = [](ErrorCode code) {
    return testing::Throws<Error>(testing::Property(&Error::GetCode, code));
  };
  for (const char* name : {"worker-0", "worker-1", "worker-2"}) cluster.processes.erase(name);
  cluster.simulator.RunFor(30s);
  EXPECT_THAT(roll_back, throws_code(ErrorCode::kConflict));
  cluster.ElectLeader("meta-1");
  EXPECT_THAT(roll_back, throws_code(ErrorCode::kUnavailable));
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2));
  for (const char* name : {"worker-0", "worker-1", "worker-2"}) cluster.StartNode(name);
  cluster.simulator.RunFor(10s);
  roll_back();
  EXPECT_THAT(ListNumbers(), ElementsAre(1, 2, 3));
}

TEST_F(VersionCatalogTest, RefusesARecordOfAnotherFormatVersion) {
  CommitVersion("first");
  cluster.etcd.values.lower_bound(kManifestPrefix)->second = R"({"format_version": 4})";
  EXPECT_THAT([&] { cluster.ElectLeader("meta-1"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("format version is 4")));
}

}  // namespace
}  // namespace dsgd
