// Nights keep their cached days through the loss of a worker or a disk.
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/proto.h"
#include "ingest/cache/snapshot.h"
#include "simulation/job_sequence_test.h"
#include "simulation/planted_bugs.h"

namespace dsgd {
namespace {

// Its first read finds the process at its memory limit.
class MemoryErrorSource final : public InputSource {
 public:
  explicit MemoryErrorSource(std::shared_ptr<const InputSource> source)
      : source_(std::move(source)) {}

  InputListing ListSplits() const override { return source_->ListSplits(); }
  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    if (!std::exchange(has_failed_, true))
      throw Error(ErrorCode::kResourceExhausted, "not enough memory");
    return source_->ReadSplit(split, consume);
  }

 private:
  const std::shared_ptr<const InputSource> source_;
  mutable bool has_failed_ = false;
};

class CachedNightTest : public JobSequenceTest {
 protected:
  // The window has `day_count` days from January `first_day`.
  std::string SubmitNight(int first_day, int day_count = 5, const std::string& model = "m",
                          const std::string& input = "/plays") {
    const std::string log =
        fmt::format("synthetic:users=300,plays_per_day=3,days={},first_day=2027-01-{:02}",
                    day_count, first_day);
    scenario.inputs[input] = OpenInputSource(
        {.inputs = {log}, .time_column = "day", .exclude_user_file = exclude_user_file},
        Objective::kPlays, {});
    if (has_memory_error)
      scenario.inputs[input] = std::make_shared<MemoryErrorSource>(scenario.inputs[input]);
    JobRequest request = CreateRequest(input);
    request.model = model;
    request.input.time_column = "day";
    request.options.objective = Objective::kPlays;
    request.reuses_segments = !forces_ingest;
    if (keeps_one_version) request.keep_versions = 1;
    return SubmitJob(request);
  }

  // Returns the number of reused days, after the workers have had the time for their copies.
  int FinishNight(const std::string& job_id) {
    status = WaitForJob(job_id, 3min);
    EXPECT_EQ(status.at("state"), "committed") << status.dump();
    simulator.RunFor(10s);
    return status.at("dataset").at("reused_partition_count");
  }

  void ReplaceDisk(const std::string& name) {
    CrashNode(name);
    cluster->nodes.at(name).disk.Erase();
    cluster->StartProcess(name);
  }

  size_t CountSnapshots() {
    size_t count = 0;
    for (auto& [name, node] : cluster->nodes) {
      for (const FileEntry& file : node.disk.ListFiles())
        count += file.name.find("-10000") != std::string::npos && file.name.ends_with(".0") ? 1 : 0;
    }
    return count;
  }

  bool keeps_one_version = false;
  bool has_memory_error = false;
  bool forces_ingest = false;
  std::optional<std::string> exclude_user_file;
  Json status;
};

TEST_F(CachedNightTest, AnotherModelOfTheSameInputDoesNotHideTheCachedDays) {
  StartCluster(3);
  const auto run_night = [&](const std::string& input, int first_day) {
    FinishNight(SubmitNight(first_day + 5, 1, "short", input));
    return FinishNight(SubmitNight(first_day, 6, "long", input));
  };
  run_night("/first.files.json", 1);
  EXPECT_EQ(run_night("/first.files.json", 2), 5);
  EXPECT_EQ(run_night("/second.files.json", 3), 5);
  EXPECT_EQ(status.at("cache_miss_reason"), "1 partition is new, changed or not cached");
}

TEST_F(CachedNightTest, ALostDiskGetsItsSnapshotsBack) {
  StartCluster(6);
  FinishNight(SubmitNight(1));
  for (const char* name : {"worker-1", "worker-2", "worker-0"}) {
    ReplaceDisk(name);
    simulator.RunFor(10s);
    EXPECT_EQ(CountSnapshots(), 12);
  }
  EXPECT_EQ(FinishNight(SubmitNight(2)), 4);
}

TEST_F(CachedNightTest, AStandbyOfTheSlotsSegmentHasTheCopy) {
  StartCluster(6);
  FinishNight(SubmitNight(1));
  EXPECT_THAT(
      cluster->FindProcess("worker-1")->segment_files.ListFiles(),
      testing::Contains(testing::Field(&FileEntry::name, testing::EndsWith("-1000002.copy"))));
}

TEST_F(CachedNightTest, SeveralPartsOfACopyAreUnderWayAtOnce) {
  StartCluster(2);
  int pending_count = 0;
  int max_pending_count = 0;
  cluster->links.on_send = [&](const Address& sender, const Address&, Channel channel,
                               Packet& packet) {
    if (channel != Channel::kStoredSegments ||
        ParseProto<proto::store::SegmentPartTransfer>(packet.header).has_offered_snapshot())
      return;
    pending_count += sender == "worker-1" ? 1 : -1;
    max_pending_count = std::max(max_pending_count, pending_count);
  };
  SnapshotLabel label;
  for (const char* name : {"worker-0", "worker-1"}) {
    label.add_holders(name);
    cluster->FindProcess(name)->segments->RetainDatasets({"a"});
  }
  std::vector<Buffer> parts;
  for (const char letter : std::string_view("abcdefg"))
    parts.push_back(Buffer::CopyFrom(std::string(4 << 20, letter)));
  cluster->FindProcess("worker-0")->segments->StoreSnapshot("a", 0, label, parts);
  simulator.RunFor(5s);
  EXPECT_EQ(max_pending_count, 4);
  std::vector<Buffer> copied_parts;
  cluster->FindProcess("worker-1")->segments->LoadSnapshot("a-1000000", [&](auto buffers) {
    copied_parts = std::move(buffers);
  });
  simulator.RunFor(1s);
  EXPECT_TRUE(std::ranges::equal(copied_parts, parts, {}, &Buffer::AsText, &Buffer::AsText));
}

TEST_F(CachedNightTest, TwoLostDisksCostOneNight) {
  StartCluster(6);
  FinishNight(SubmitNight(1));
  ReplaceDisk("worker-1");
  ReplaceDisk("worker-2");
  simulator.RunFor(10s);
  EXPECT_EQ(FinishNight(SubmitNight(2)), 0);
  EXPECT_THAT(status.at("cache_miss_reason").get<std::string>(),
              testing::HasSubstr("4 partitions are cached for only some users"));
  EXPECT_EQ(FinishNight(SubmitNight(3)), 4);
}

TEST_F(CachedNightTest, ASnapshotThatVanishesAfterItsOfferIsReplacedWithinTheAttempt) {
  scenario.max_task_delay = 50ms;
  StartCluster(4);
  FinishNight(SubmitNight(1));
  bool has_vanished = false;
  cluster->links.on_deliver = [&](const Address& sender, const Address&, Channel channel,
                                  Packet& packet) {
    if (sender != "worker-1" || channel != Channel::kToCoordinator) return;
    ChangeReports(packet, [&](proto::job::Report& report) {
      if (report.status().snapshot_bytes() == 0 || std::exchange(has_vanished, true)) return;
      Disk& files = cluster->FindProcess(sender)->segment_files;
      for (const FileEntry& file : files.ListFiles()) files.RemoveFile(file.name);
    });
  };
  EXPECT_EQ(FinishNight(SubmitNight(2)), 4);
  EXPECT_TRUE(has_vanished);
  EXPECT_EQ(status.at("attempt"), 1);
}

// Slot 0 assigns the splits, so it reads first.
TEST_F(CachedNightTest, ASlotThatLacksMemoryBesideALaterSlotCostsNoCachedDay) {
  StartCluster(2);
  FinishNight(SubmitNight(1));
  has_memory_error = true;
  cluster->links.blocked.emplace("worker-1", "worker-0");
  const std::string job_id = SubmitNight(2);
  simulator.RunFor(200ms);
  CrashNode("worker-1");
  EXPECT_EQ(FinishNight(job_id), 4);
  EXPECT_EQ(status.at("attempt"), 2);
}

TEST_F(CachedNightTest, NoCopyIsMadeDuringAJobOrOutlivesItsVersion) {
  StartCluster(4);
  FinishNight(SubmitNight(1));
  size_t packet_count = 0;
  cluster->links.on_deliver = [&](const Address&, const Address&, Channel channel, Packet& packet) {
    packet_count += channel == Channel::kStoredSegments ? packet.attachments.size() : 0;
  };
  const std::string job_id = SubmitNight(2);
  while (GetStatus(job_id).at("state") != "committed") EXPECT_EQ(packet_count, 0);
  FinishNight(job_id);
  EXPECT_EQ(packet_count, 4);
  EXPECT_EQ(CountSnapshots(), 8);
  CallLeader(&Coordinator::DeleteVersions, "m", 1, 2);
  simulator.RunFor(10s);
  EXPECT_EQ(CountSnapshots(), 0);
}

// The disk is lost at each moment of a night, and its worker returns at once or after the night.
TEST_F(CachedNightTest, ADiskThatIsLostDuringANightCostsNoCachedDay) {
  scenario.max_task_delay = 20ms;
  StartCluster(6);
  FinishNight(SubmitNight(1));
  for (int night = 2; night < 22; ++night) {
    SCOPED_TRACE(night);
    const std::string job_id = SubmitNight(night);
    simulator.RunFor((night - 2) / 2 * 60ms);
    const std::string name = fmt::format("worker-{}", 1 + night % 5);
    CrashNode(name);
    cluster->nodes.at(name).disk.Erase();
    if (night % 2 == 0) cluster->StartProcess(name);
    // A snapshot that is lost after ingest leaves the previous night's copy.
    EXPECT_GE(FinishNight(job_id), 3) << status.dump();
    if (night % 2 != 0) cluster->StartProcess(name);
    simulator.RunFor(10s);
  }
}

class OnlyVersionTest : public CachedNightTest {
 protected:
  void SetUp() override {
    keeps_one_version = true;
    StartCluster(6);
    FinishNight(SubmitNight(1));
  }

  void LoseDiskInTraining(const std::string& job_id) {
    bool is_training = false;
    cluster->on_progress = [&](const std::string&, const ProgressEvent&) { is_training = true; };
    ASSERT_TRUE(simulator.RunUntil([&] { return is_training; }, 10s));
    ReplaceDisk("worker-1");
    cluster->on_progress = [](const std::string&, const ProgressEvent&) {};
    ASSERT_EQ(FinishNight(job_id), 4);
    simulator.RunFor(5s);
  }

  // Of the files of all snapshots and segments.
  size_t CountStoredDatasets() {
    std::set<std::string> ids;
    for (const std::string& name : cluster->worker_names) {
      for (const FileEntry& file : cluster->FindProcess(name)->segment_files.ListFiles())
        ids.insert(file.name.substr(0, file.name.find('-')));
    }
    return ids.size();
  }
};

// The new snapshot has no copy yet, and the previous one's version is deleted.
TEST_F(OnlyVersionTest, ADiskThatIsLostInTrainingCostsTheNextNightOneDay) {
  LoseDiskInTraining(SubmitNight(2));
  EXPECT_EQ(CountStoredDatasets(), 1);
  EXPECT_EQ(CountSnapshots(), 12);
  EXPECT_EQ(FinishNight(SubmitNight(3)), 3);
  const Json cached_digest = status.at("digest");
  forces_ingest = true;
  EXPECT_EQ(FinishNight(SubmitNight(3)), 0);
  EXPECT_EQ(status.at("digest"), cached_digest);
}

TEST_F(OnlyVersionTest, NoRowOfAnExpiredDayOutlivesTheVersion) {
  LoseDiskInTraining(SubmitNight(2));
  SegmentStore& store = *cluster->FindProcess("worker-0")->segments;
  size_t row_count = 0;
  for (const SegmentManifest& manifest : store.ListRetainedSnapshots()) {
    if (manifest.segment().was_owned()) continue;
    const std::string name = GetSegmentName(manifest.dataset().id(), manifest.segment().segment());
    store.LoadSnapshot(name, [&](std::vector<Buffer> buffers) {
      const auto snapshot = shuffle::Snapshot::Decode(std::move(buffers));
      std::vector<uint16_t> indices;
      for (const auto& partition : snapshot.header.partitions())
        indices.push_back(partition.key().empty() ? 1 : 0);
      EXPECT_EQ(std::ranges::count(indices, 1), 1);
      shuffle::PairRows pairs;
      for (const Buffer& block : snapshot.blocks) {
        for (shuffle::BlockReader reader(block); reader.ReadRecord();) {
          reader.DecodePairs(shuffle::RowFormat(snapshot.header), indices, pairs);
          row_count += pairs.GetRowCount();
          EXPECT_THAT(std::span(pairs.partitions).first(pairs.GetRowCount()), testing::Each(0));
        }
      }
    });
  }
  simulator.RunFor(1s);
  EXPECT_GT(row_count, 0);
}

TEST_F(OnlyVersionTest, WithoutALossEveryCopyHasTheNewestDay) {
  FinishNight(SubmitNight(2));
  EXPECT_EQ(CountStoredDatasets(), 1);
  ReplaceDisk("worker-1");
  simulator.RunFor(10s);
  EXPECT_EQ(FinishNight(SubmitNight(3)), 4);
}

using KnownIssueCacheTest = OnlyVersionTest;

// The previous copy may have rows of the newly excluded users, so it is deleted with its version.
TEST_F(KnownIssueCacheTest, ADiskThatIsLostInAJobWithOtherExcludedUsersCostsTheNextNight) {
  const std::string path = fmt::format("{}excluded-users-{}.txt", testing::TempDir(), getpid());
  std::ofstream(path) << "nobody\n";
  exclude_user_file = path;
  LoseDiskInTraining(SubmitNight(2));
  EXPECT_EQ(CountStoredDatasets(), 1);
  EXPECT_EQ(FinishNight(SubmitNight(3)), 0);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace dsgd
