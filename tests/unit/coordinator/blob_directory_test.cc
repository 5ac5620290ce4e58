#include "blob/blob_directory.h"

#include <gmock/gmock.h>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

const std::vector<std::string> kFirstWorkers = {"worker-0", "worker-1", "worker-2"};

std::set<std::string> ListDomains(StorageCluster& cluster, const Digest& digest) {
  std::set<std::string> domains;
  for (const auto& name : cluster.ListIntactCopies(digest))
    domains.insert(cluster.domains.at(name));
  return domains;
}

TEST(BlobDirectoryTest, AJobsBlobsDoNotWaitForLargeInventories) {
  StorageCluster cluster(4, 4);
  std::vector<Digest> shards(12'000);
  SimulatedDisk::Image image;
  for (size_t index = 0; index < shards.size(); ++index) {
    const Buffer content = Buffer::CopyFrom(std::to_string(index));
    shards[index] = Digest::Compute(content.AsText());
    image[shards[index].ToHex() + ".blob"] = content;
  }
  for (const std::string& name : kFirstWorkers) {
    cluster.disks.at(name).RestoreImage(image);
    cluster.StartNode(name);
  }
  cluster.ElectLeader("meta-1");
  BlobDirectory& blobs = cluster.leader->blobs;
  const auto version_reference = blobs.AddVersionReference(shards);
  const std::vector<Digest> job_blobs = {std::ranges::max(shards),
                                         cluster.Store("new", kFirstWorkers)};
  const auto job_reference = blobs.AddReference(job_blobs, /*is_urgent=*/false);
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable(job_blobs); }, 5s));
  EXPECT_GT(blobs.CountUnderReplicatedBlobs(), shards.size() / 2);

  // No event handles a whole inventory, whether it arrives or is lost.
  size_t previous_count = blobs.CountUnderReplicatedBlobs();
  const auto has_count = [&](size_t expected_count) {
    const size_t count = blobs.CountUnderReplicatedBlobs();
    EXPECT_NEAR(count, std::exchange(previous_count, count), 5000);
    return count == expected_count && blobs.IsSettled();
  };
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return has_count(0); }, 10s));
  cluster.processes.erase("worker-0");
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return has_count(shards.size() + 1); }, 10s));
  cluster.StartNode("worker-0");
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return has_count(0); }, 10s));
}

TEST(BlobDirectoryTest, ReplicatesEvenlyAcrossFailureDomains) {
  StorageCluster cluster(9, 3);
  std::vector<Digest> digests(300);
  for (size_t index = 0; index < digests.size(); ++index) {
    digests[index] = cluster.Store(std::to_string(index), {fmt::format("worker-{}", index % 9)});
  }
  BlobDirectory& blobs = cluster.leader->blobs;
  const auto reference = blobs.AddReference(digests, true);
  EXPECT_EQ(blobs.CountUnderReplicatedBlobs(), 300);
  bool is_durable = false;
  const auto listener = blobs.AddListener([&] { is_durable = blobs.AreDurable(digests); });
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return is_durable; }, 900ms));
  EXPECT_EQ(blobs.CountUnderReplicatedBlobs(), 0);
  for (const Digest& digest : digests) {
    EXPECT_THAT(cluster.ListIntactCopies(digest), SizeIs(3));
    EXPECT_THAT(ListDomains(cluster, digest), SizeIs(3));
  }
  for (int index = 0; index < 9; ++index) {
    EXPECT_NEAR(blobs.CountCopies(fmt::format("worker-{}", index)), 100, 25);
  }
}

TEST(BlobDirectoryTest, ThreeCopiesInTwoOfThreeDomainsAreNotDurable) {
  StorageCluster cluster(6, 3);
  const Digest digest = cluster.Store("shard", {"worker-0", "worker-1", "worker-3"});
  const auto reference = cluster.leader->blobs.AddReference({digest}, false);
  cluster.simulator.RunFor(500ms);
  EXPECT_FALSE(cluster.leader->blobs.AreDurable({digest}));
  cluster.simulator.RunFor(15s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), SizeIs(3));
  EXPECT_THAT(ListDomains(cluster, digest), SizeIs(3));
}

TEST(BlobDirectoryTest, CopiesAJobsBlobsOnlyAfterItsSecondCopiesHaveEnded) {
  StorageCluster cluster(4, 4);
  std::vector<Digest> digests(10);
  for (size_t index = 0; index < digests.size(); ++index) {
    digests[index] = cluster.Store(std::to_string(index), {"worker-0"});
  }
  BlobDirectory& blobs = cluster.leader->blobs;
  const auto reference = blobs.AddReference(digests, /*is_urgent=*/false);
  const auto write_copies = [&](const std::string& worker, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      cluster.Store(std::to_string(index), {worker});
      cluster.simulator.RunFor(500ms);
    }
  };
  write_copies("worker-1", digests.size());
  EXPECT_EQ(blobs.CountCopies("worker-2") + blobs.CountCopies("worker-3"), 0);
  write_copies("worker-2", 3);
  EXPECT_TRUE(blobs.AreDurable(digests));
}

TEST(BlobDirectoryTest, CopiesABlobOfTwoWritersOnceBothHaveWrittenIt) {
  StorageCluster cluster(4, 4);
  const Digest written = cluster.Store("written", {"worker-0", "worker-1"});
  const Digest unfinished = cluster.Store("unfinished", {"worker-0"});
  const auto reference = cluster.leader->blobs.AddWriterReference({written, unfinished}, 2);
  cluster.simulator.RunFor(500ms);
  EXPECT_THAT(cluster.ListIntactCopies(written), SizeIs(3));
  EXPECT_THAT(cluster.ListIntactCopies(unfinished), SizeIs(1));
  cluster.simulator.RunFor(2s);  // The second writer has failed.
  EXPECT_THAT(cluster.ListIntactCopies(unfinished), SizeIs(3));
}

TEST(BlobDirectoryTest, CheckpointsDoNotDelayTheRepairOfAVersionAfterItsQueryEnds) {
  StorageCluster cluster(4, 4);
  BlobDirectory& blobs = cluster.leader->blobs;
  const Digest shard = cluster.Store("shard", {"worker-0"});
  cluster.simulator.RunFor(500ms);
  auto query = blobs.AddReference({shard}, /*is_urgent=*/false);
  const auto version = blobs.AddVersionReference({shard});
  query.reset();
  for (int index = 0; index < 10; ++index) {
    const std::string content = std::to_string(index);
    const auto checkpoint = blobs.AddReference({Digest::Compute(content)}, /*is_urgent=*/false);
    cluster.Store(content, {"worker-0", "worker-1", "worker-2"});
    cluster.simulator.RunFor(500ms);
  }
  EXPECT_TRUE(blobs.AreDurable({shard}));
}

TEST(BlobDirectoryTest, MetaNodesStandInUntilThereAreThreeWorkers) {
  StorageCluster cluster(1, 1);
  const Digest digest = cluster.Store("shard", {"worker-0"});
  const auto reference = cluster.leader->blobs.AddReference({digest}, true);
  cluster.simulator.RunFor(1s);
  EXPECT_THAT(cluster.ListIntactCopies(digest),
              ElementsAre(StartsWith("meta"), StartsWith("meta"), "worker-0"));
  cluster.AddNode("worker-1", 1);
  cluster.AddNode("worker-2", 2);
  cluster.simulator.RunFor(15s);
  EXPECT_EQ(cluster.ListIntactCopies(digest), kFirstWorkers);
}

TEST(BlobDirectoryTest, RepairsACorruptCopyAndALostDisk) {
  StorageCluster cluster(4, 4);
  const Digest digest = cluster.Store("shard", kFirstWorkers);
  const auto reference = cluster.leader->blobs.AddReference({digest}, false);
  cluster.simulator.RunFor(1s);
  cluster.disks.at("worker-0").CorruptFile(digest.ToHex() + ".blob");
  cluster.processes.erase("worker-1");
  cluster.disks.at("worker-1").Erase();
  cluster.simulator.RunFor(15s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), ElementsAre("worker-0", "worker-2", "worker-3"));
}

TEST(BlobDirectoryTest, ASurplusCopyIsNotDeletedInFavourOfCorruptOnes) {
  StorageCluster cluster(4, 4);
  const Digest digest = cluster.Store("shard", kFirstWorkers);
  const auto reference = cluster.leader->blobs.AddReference({digest}, false);
  cluster.simulator.RunFor(100ms);
  for (const auto& name : kFirstWorkers)
    cluster.disks.at(name).CorruptFile(digest.ToHex() + ".blob");
  cluster.Store("shard", {"worker-3"});
  cluster.simulator.RunFor(30s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), testing::AllOf(SizeIs(3), Contains("worker-3")));
}

TEST(BlobDirectoryTest, DeletesUnreferencedBlobsUnlessSuspended) {
  StorageCluster cluster(3, 3);
  auto suspension = cluster.leader->blobs.SuspendDeletion();
  const Digest digest = cluster.Store("shard", kFirstWorkers);
  cluster.simulator.RunFor(30s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), SizeIs(3));
  suspension.reset();
  cluster.simulator.RunFor(5s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), IsEmpty());
}

TEST(BlobDirectoryTest, ADeposedLeaderDeletesNothing) {
  StorageCluster cluster(3, 3);
  cluster.etcd.StartTerm();
  const Digest digest = cluster.Store("shard", kFirstWorkers);
  cluster.simulator.RunFor(60s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), SizeIs(3));
}

TEST(BlobDirectoryTest, ADeletionInFlightSparesANewWriteOfTheSameBlob) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    StorageCluster cluster(3, 3, seed);
    BlobDirectory& blobs = cluster.leader->blobs;
    const Digest digest = cluster.Store("shard", kFirstWorkers);
    cluster.simulator.RunFor(1s);
    cluster.links.max_delay = 5ms;
    ASSERT_TRUE(cluster.simulator.RunUntil([&] { return blobs.ListHolders(digest).empty(); }, 5s));
    const auto reference = blobs.AddReference({digest}, false);
    cluster.Store("shard", kFirstWorkers);
    ASSERT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable({digest}); }, 900ms));
    EXPECT_FALSE(
        cluster.simulator.RunUntil([&] { return cluster.ListIntactCopies(digest).size() < 3; }, 5s))
        << "seed " << seed;
  }
}

TEST(BlobDirectoryTest, CopiesLeaveDrainingAndFullNodes) {
  StorageCluster cluster(5, 5);
  const Digest digest = cluster.Store("shard", kFirstWorkers);
  const auto reference = cluster.leader->blobs.AddReference({digest}, false);
  cluster.simulator.RunFor(1s);
  cluster.leader->membership.SetDraining("worker-0", true);
  cluster.disks.at("worker-1").SetFull(true);
  EXPECT_TRUE(cluster.leader->blobs.HasReferencedCopies("worker-0"));
  EXPECT_FALSE(
      cluster.simulator.RunUntil([&] { return cluster.ListIntactCopies(digest).size() < 3; }, 30s));
  EXPECT_THAT(cluster.ListIntactCopies(digest), ElementsAre("worker-2", "worker-3", "worker-4"));
  EXPECT_FALSE(cluster.leader->blobs.HasReferencedCopies("worker-0"));
  EXPECT_THAT(cluster.leader->membership.GetNodes().at("worker-1").fault, StartsWith("disk full"));
}

TEST(BlobDirectoryTest, ChoosesAnotherTargetIfOneCannotReachTheSource) {
  StorageCluster cluster(4, 4);
  cluster.links.blocked = {{"worker-2", "worker-0"}, {"worker-2", "worker-1"}};
  const Digest digest = cluster.Store("shard", {"worker-0", "worker-1"});
  cluster.simulator.RunFor(100ms);
  const auto reference = cluster.leader->blobs.AddReference({digest}, true);
  cluster.simulator.RunFor(5s);
  ASSERT_FALSE(cluster.leader->blobs.AreDurable({digest}));
  cluster.simulator.RunFor(10s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), ElementsAre("worker-0", "worker-1", "worker-3"));
}

TEST(BlobDirectoryTest, ACommitDoesNotWaitForTheOnlyTargetIfThatIsCutOff) {
  // With three workers a meta node stands in, and with five a worker of another domain.
  for (const size_t worker_count : {3, 5}) {
    StorageCluster cluster(worker_count, 3);
    for (const auto& [name, process] : cluster.processes) {
      if (name.starts_with("worker")) cluster.links.blocked.emplace("worker-2", name);
    }
    BlobDirectory& blobs = cluster.leader->blobs;
    const Digest digest = cluster.Store("shard", {"worker-0", "worker-1"});
    const auto reference = blobs.AddReference({digest}, /*is_urgent=*/true);
    ASSERT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable({digest}); }, 15s));
    EXPECT_THAT(cluster.ListIntactCopies(digest), SizeIs(3));
    cluster.links.blocked.clear();
    cluster.simulator.RunFor(60s);
    EXPECT_THAT(cluster.ListIntactCopies(digest), testing::AllOf(SizeIs(3), Contains("worker-2")));
  }
}

TEST(BlobDirectoryTest, ANodeMayHoldCopiesUntilItHasListedItsDisk) {
  StorageCluster cluster(3, 3);
  const auto reference =
      cluster.leader->blobs.AddVersionReference({cluster.Store("shard", kFirstWorkers)});
  cluster.simulator.RunFor(1s);
  struct UnlistableDisk : SimulatedDisk {
    using SimulatedDisk::SimulatedDisk;
    std::vector<FileEntry> ListFiles() override { throw Error(ErrorCode::kIo, "cannot list"); }
  } disk(cluster.simulator);
  NodeIdentity identity = cluster.processes.at("worker-0").link.GetIdentity();
  ++identity.incarnation;
  cluster.processes.erase("worker-0");
  cluster.processes.try_emplace("worker-0", cluster, identity, disk);
  cluster.simulator.RunFor(5s);
  EXPECT_TRUE(cluster.leader->membership.GetNodes().at("worker-0").is_live);
  EXPECT_TRUE(cluster.leader->blobs.HasReferencedCopies("worker-0"));
  cluster.processes.erase("worker-0");
}

TEST(BlobDirectoryTest, ACorruptCopyIsDeletedOnlyWithItsBlob) {
  StorageCluster cluster(3, 3);
  const Digest digest = cluster.Store("shard", kFirstWorkers);
  auto reference = cluster.leader->blobs.AddVersionReference({digest});
  cluster.simulator.RunFor(1s);
  const std::string file = digest.ToHex() + ".blob";
  const auto count_files = [&] {
    return std::ranges::count_if(kFirstWorkers, [&](const std::string& name) {
      return std::ranges::count(cluster.disks.at(name).ListFiles(), file, &FileEntry::name) > 0;
    });
  };
  for (const auto& name : kFirstWorkers) cluster.disks.at(name).CorruptFile(file);
  cluster.simulator.RunFor(30s);
  EXPECT_THAT(cluster.leader->blobs.ListHolders(digest), IsEmpty());
  EXPECT_EQ(count_files(), 3);
  reference.reset();
  cluster.simulator.RunFor(15s);
  EXPECT_EQ(count_files(), 0);
}

TEST(BlobDirectoryTest, AFailedWriteIsAFaultOnlyWhileItsBlobIsNeeded) {
  StorageCluster cluster(3, 3);
  cluster.disks.at("worker-0").SetCapacity(10'000);
  auto suspension = cluster.leader->blobs.SuspendDeletion();
  cluster.Store(std::string(20'000, 's'), kFirstWorkers);
  cluster.simulator.RunFor(15s);
  const NodeRecord& node = cluster.leader->membership.GetNodes().at("worker-0");
  EXPECT_THAT(node.fault, StartsWith("disk full"));
  suspension.reset();
  cluster.simulator.RunFor(5s);
  EXPECT_EQ(node.fault, "");
}

TEST(BlobDirectoryTest, DisksThatARepairHasFilledAreFreedWhenTheWorkerReturns) {
  StorageCluster cluster(4, 4);
  for (auto& [name, disk] : cluster.disks)
    disk.SetCapacity(name.starts_with("meta") ? 15'000 : 365'000);
  std::vector<Digest> digests;
  for (int index = 0; index < 40; ++index) {
    std::vector<std::string> holders = {"worker-0", "worker-1", "worker-2", "worker-3"};
    holders.erase(holders.begin() + index % 4);
    digests.push_back(cluster.Store(fmt::format("{:10000}", index), holders));
  }
  BlobDirectory& blobs = cluster.leader->blobs;
  const auto reference = blobs.AddVersionReference(digests);
  cluster.simulator.RunFor(5s);
  cluster.processes.erase("worker-3");
  cluster.simulator.RunFor(20s);
  const auto& nodes = cluster.leader->membership.GetNodes();
  ASSERT_THAT(nodes.at("worker-0").fault, StartsWith("disk full"));
  cluster.StartNode("worker-3");
  const auto lacks_copies = [&](const Digest& digest) {
    return cluster.ListIntactCopies(digest).size() < 3;
  };
  for (int second = 0; second < 60; ++second) {
    cluster.simulator.RunFor(1s);
    ASSERT_FALSE(std::ranges::any_of(digests, lacks_copies));
  }
  EXPECT_EQ(blobs.CountUnderReplicatedBlobs(), 0);
  for (const auto& [name, node] : nodes) {
    EXPECT_EQ(node.fault, "") << name;
    EXPECT_LE(blobs.CountCopies(name), 32) << name;
  }
}

TEST(BlobDirectoryTest, ASmallDiskThatIsAloneInItsDomainIsNotRefilled) {
  StorageCluster cluster(5, 3);
  cluster.disks.at("worker-2").SetCapacity(55'000);
  std::vector<Digest> digests(10);
  for (size_t index = 0; index < digests.size(); ++index) {
    digests[index] =
        cluster.Store(fmt::format("{:10000}", index), {"worker-0", "worker-1", "worker-3"});
  }
  const auto reference = cluster.leader->blobs.AddVersionReference(digests);
  cluster.simulator.RunFor(60s);
  const NodeRecord& node = cluster.leader->membership.GetNodes().at("worker-2");
  const bool has_changed = cluster.simulator.RunUntil(
      [&, was_eligible = node.IsEligible()] { return node.IsEligible() != was_eligible; }, 60s);
  EXPECT_FALSE(has_changed);
  EXPECT_TRUE(node.IsEligible());
  BlobDirectory& blobs = cluster.leader->blobs;
  EXPECT_TRUE(blobs.AreDurable(digests));
  const auto count_files = [&] { return cluster.disks.at("worker-2").ListFiles().size(); };
  EXPECT_EQ(count_files(), 4);
  EXPECT_THAT(blobs.ListWarnings(), testing::ElementsAre(testing::HasSubstr("worker-2")));

  cluster.ElectLeader("meta-1");
  const auto next_reference = cluster.leader->blobs.AddVersionReference(digests);
  cluster.simulator.RunFor(20s);
  EXPECT_EQ(count_files(), 4);
  cluster.disks.at("worker-2").SetCapacity(200'000);
  cluster.simulator.RunFor(20s);
  EXPECT_EQ(count_files(), digests.size());
  EXPECT_THAT(cluster.leader->blobs.ListWarnings(), IsEmpty());
}

TEST(BlobDirectoryTest, VersionShardsMoveFromFullWorkersToMetaNodes) {
  for (const int worker_count : {3, 4}) {
    StorageCluster cluster(worker_count, worker_count);
    const std::vector<Digest> digests = {cluster.Store("shard", kFirstWorkers)};
    BlobDirectory& blobs = cluster.leader->blobs;
    const auto reference = blobs.AddVersionReference(digests);
    cluster.simulator.RunFor(5s);
    for (const char* name : {"worker-0", "worker-1"}) cluster.disks.at(name).SetCapacity(0);
    cluster.simulator.RunFor(60s);
    ASSERT_THAT(cluster.leader->membership.GetNodes().at("worker-0").fault,
                StartsWith("disk full"));
    EXPECT_EQ(blobs.CountUnderReplicatedBlobs(), 0);
    EXPECT_EQ(blobs.CountCopies("worker-0"), 0);
    EXPECT_THAT(cluster.ListIntactCopies(digests.front()), SizeIs(3));
  }
}

TEST(BlobDirectoryTest, ACancelledWriteCallsItsCallback) {
  StorageCluster cluster(3, 3);
  cluster.disks.at("worker-0").SetCapacity(10'000);
  const std::string content(20'000, 's');
  int call_count = 0;
  cluster.processes.at("worker-0")
      .blobs.Store(Digest::Compute(content), Buffer::CopyFrom(content), [&] { ++call_count; });
  cluster.simulator.RunFor(15s);
  EXPECT_EQ(call_count, 1);
  EXPECT_THAT(cluster.leader->blobs.ListHolders(Digest::Compute(content)), IsEmpty());
}

TEST(BlobDirectoryTest, AWorkerReceivesCheckpointsAfterItsPartitionEnds) {
  StorageCluster cluster(4, 4);
  BlobDirectory& blobs = cluster.leader->blobs;
  for (const std::string& name : kFirstWorkers) cluster.links.blocked.emplace("worker-3", name);
  auto reference = blobs.AddCheckpointReference({cluster.Store("first", kFirstWorkers)});
  cluster.simulator.RunFor(60s);
  reference.reset();
  cluster.simulator.RunFor(10s);
  cluster.links.blocked.clear();
  const Digest digest = cluster.Store("second", kFirstWorkers);
  reference = blobs.AddCheckpointReference({digest});
  cluster.simulator.RunFor(10s);
  EXPECT_THAT(cluster.ListIntactCopies(digest), SizeIs(4));
}

TEST(BlobDirectoryTest, AFetchSkipsCorruptAndDeadSources) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    StorageCluster cluster(4, 4, seed);
    const std::string text = fmt::format("shard {}", seed);
    const Digest digest = cluster.Store(text, kFirstWorkers);
    const auto suspension = cluster.leader->blobs.SuspendDeletion();
    cluster.simulator.RunFor(100ms);
    cluster.disks.at("worker-0").CorruptFile(digest.ToHex() + ".blob");
    cluster.processes.erase("worker-1");
    std::string fetched;
    const auto fetch =
        cluster.processes.at("worker-3").blobs.Fetch(digest, [&](const Buffer& content) {
          fetched = content.AsText();
        });
    cluster.simulator.RunFor(4s);
    EXPECT_EQ(fetched, text);
  }
}

// Between repairs, two nodes fail in a random way and the leader may change.
TEST(BlobDirectoryTest, NoTwoFailuresLoseAVersion) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    StorageCluster cluster(2 + seed % 5, 1 + seed % 4, seed);
    Simulator& simulator = cluster.simulator;
    ModelVersion version{.model = "model"};
    for (int index = 0; index < 5; ++index) {
      version.shards.push_back(cluster.Store(std::to_string(index), {"worker-0"}));
    }
    std::vector<MetaWrite> writes;
    cluster.leader->versions.AddVersion(version, std::nullopt, writes);
    cluster.leader->store.Commit(writes, [] {});
    const auto is_repaired = [&] {
      return std::ranges::all_of(version.shards, [&](const Digest& shard) {
        return cluster.ListIntactCopies(shard).size() >= 3;
      });
    };
    for (int round = 0; round < 8; ++round) {
      simulator.RunFor(simulator.DrawDuration(5s));
      ASSERT_TRUE(simulator.RunUntil(is_repaired, 60s)) << "seed " << seed << " round " << round;
      std::set<std::string> victims;
      while (victims.size() < 2) {
        victims.insert(fmt::format("worker-{}", simulator.DrawInteger(2 + seed % 5)));
      }
      for (const std::string& name : victims) {
        cluster.processes.erase(name);
        SimulatedDisk& disk = cluster.disks.at(name);
        disk.LosePower();
        if (simulator.DrawBool(0.3)) disk.Erase();
        for (const FileEntry& file : disk.ListFiles()) {
          if (simulator.DrawBool(0.2)) disk.CorruptFile(file.name);
        }
      }
      if (simulator.DrawBool(0.5)) cluster.ElectLeader(fmt::format("meta-{}", round % 3));
      simulator.RunFor(simulator.DrawDuration(5s));
      for (const std::string& name : victims) cluster.StartNode(name);
    }
    simulator.RunFor(60s);
    for (const Digest& shard : version.shards) {
      EXPECT_THAT(cluster.ListIntactCopies(shard), SizeIs(3)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace dsgd
