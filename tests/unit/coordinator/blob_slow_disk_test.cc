// A commit in which some disks are far slower than the others.
#include <gmock/gmock.h>

#include "coordinator/membership/waiting_reason.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkerCount = 12;
constexpr int kShardsPerSegment = 10;

std::string GetWorker(int index) { return fmt::format("worker-{}", index % kWorkerCount); }

// Each worker writes three segments' shards, at 20 ms each unless it is in `task_durations`.
std::vector<Digest> StoreVersion(StorageCluster& cluster,
                                 const std::map<int, Duration>& task_durations) {
  for (int index = 0; index < kWorkerCount; ++index) {
    cluster.processes.at(GetWorker(index)).disk_executor.task_duration =
        task_durations.contains(index) ? task_durations.at(index) : 20ms;
  }
  std::vector<Digest> digests;
  digests.reserve(size_t{kShardsPerSegment} * kWorkerCount);
  for (int shard = 0; shard < kShardsPerSegment * kWorkerCount; ++shard) {
    digests.push_back(cluster.Store(
        std::to_string(shard), {GetWorker(shard), GetWorker(shard + 1), GetWorker(shard + 2)}));
  }
  return digests;
}

TEST(BlobSlowDiskTest, ACommitCopiesFromIdleDisksToIdleDisks) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    StorageCluster cluster(kWorkerCount, kWorkerCount, seed);
    // They would need 12 s and 15 s. Two of them share most of their shards.
    const auto digests = StoreVersion(cluster, {{3, 400ms}, {4, 500ms}, {9, 500ms}});
    BlobDirectory& blobs = cluster.leader->blobs;
    const auto reference = blobs.AddReference(digests, /*is_urgent=*/false);
    EXPECT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable(digests); }, 4s));
    for (const Digest& digest : digests)
      EXPECT_THAT(cluster.ListIntactCopies(digest), testing::SizeIs(testing::Ge(3)));
  }
}

// The commit of 400M users on 64 workers, with a thousandth of the bytes and of the links' rates.
struct LargeCommit {
  static constexpr int kLargeWorkerCount = 64;
  static constexpr int kShardsPerWorker = 32;

  LargeCommit() : cluster(0, 1) {
    cluster.memory_limit_bytes = 8 << 20;
    for (int index = 0; index < kLargeWorkerCount; ++index) {
      cluster.AddNode(GetName(index), index);
      cluster.links.blob_send_rates[GetName(index)] = 250'000;
      cluster.processes.at(GetName(index)).disk_executor.task_duration = 10ms;
    }
    cluster.simulator.RunFor(2s);
    // They would need over 30 s. Two pairs of them share shards.
    for (const int index : {3, 4, 17, 30, 32, 50})
      cluster.processes.at(GetName(index)).disk_executor.task_duration = 320ms;
    for (int shard = 0; shard < kShardsPerWorker * kLargeWorkerCount; ++shard) {
      const int segment = shard / kShardsPerWorker;
      digests.push_back(
          cluster.Store(fmt::format("{:62000}", shard),
                        {GetName(segment), GetName(segment + 1), GetName(segment + 2)}));
    }
    reference = cluster.leader->blobs.AddReference(digests, /*is_urgent=*/false);
  }

  static std::string GetName(int index) {
    return fmt::format("worker-{}", index % kLargeWorkerCount);
  }

  StorageCluster cluster;
  std::vector<Digest> digests;
  ReleaseHandle reference;
};

// The links of six workers need 7 s for the shards of the first pair, after 2 s of their own
// writes.
TEST(BlobSlowDiskTest, AllSlowDisksAreBypassedAtOnceAndDropTheirWrites) {
  LargeCommit commit;
  commit.cluster.simulator.RunFor(12s);
  EXPECT_TRUE(commit.cluster.leader->blobs.AreDurable(commit.digests));
  commit.cluster.simulator.RunFor(3s);
  const SimulatedDisk::Image files = commit.cluster.disks.at("worker-17").GetDurableImage();
  EXPECT_LT(files.size(), 48);
  commit.cluster.simulator.RunFor(10s);
  EXPECT_LE(commit.cluster.disks.at("worker-17").GetDurableImage().size(), files.size());
}

TEST(BlobSlowDiskTest, OnlyAFullDiskGetsTheAdviceToDeleteModels) {
  StorageCluster cluster(kWorkerCount, kWorkerCount);
  const auto get_waiting_reason = [&](const std::string& fault) {
    cluster.processes.at("worker-3").link.SetFault(fault);
    cluster.simulator.RunFor(1s);
    return FindWaitingReason(cluster.leader->membership, /*is_committing=*/true);
  };
  EXPECT_THAT(get_waiting_reason("disk full"), testing::HasSubstr("model delete"));
  EXPECT_THAT(get_waiting_reason("disk stalled"),
              testing::EndsWith("(disk stalled); repair or add disks"));
}

TEST(BlobSlowDiskTest, EquallySlowDisksCopyNothing) {
  StorageCluster cluster(kWorkerCount, kWorkerCount);
  std::map<int, Duration> task_durations;
  for (int index = 0; index < kWorkerCount; ++index) task_durations[index] = 20ms + index * 1ms;
  const auto digests = StoreVersion(cluster, task_durations);
  BlobDirectory& blobs = cluster.leader->blobs;
  const auto reference = blobs.AddReference(digests, /*is_urgent=*/false);
  EXPECT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable(digests); }, 4s));
  for (const Digest& digest : digests)
    EXPECT_THAT(cluster.ListIntactCopies(digest), testing::SizeIs(3));
}

}  // namespace
}  // namespace dsgd
