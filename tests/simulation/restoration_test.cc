// Every copy of a version's shards is lost, and its publication remains. The checks read the
// simulated disks.
#include <gmock/gmock.h>

#include <fstream>

#include "model/shard.h"
#include "simulation/transfer_cluster.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

using Rows = std::map<std::pair<Side, std::string>, std::vector<float>>;  // Factors, then the bias.

constexpr const char* kFirstManifestKey = "catalog/versions/m/00000000000000000001";

// Has version 1 of the model m, which is published to ROOT/1.
class RestorationTest : public testing::Test {
 protected:
  explicit RestorationTest(uint32_t user_count = 200, uint32_t rank = 8) : rank_(rank) {
    DSGD_CHECK(mkdtemp(root_.data()) != nullptr);
    cluster_.cluster.on_progress = [](const std::string&, const ProgressEvent&) {};
    std::vector<TestRating> ratings(std::max(3 * user_count, 2000U));
    for (size_t index = 0; index < ratings.size(); ++index) {
      ratings[index] = {std::to_string(index % user_count), std::to_string(index % 37),
                        static_cast<float>(1 + index % 7)};
    }
    cluster_.scenario.inputs["/ratings"] =
        std::make_shared<MemoryInputSource>(std::move(ratings), std::vector<TestRating>(), 1000);
    WaitForJob(SubmitJob("m", /*is_warm_start=*/false));
    PublishVersion(1, root_ + "/{version}");
    manifest_ = GetManifest();
    rows_ = ReadDurableRows();
  }
  ~RestorationTest() override { fs::remove_all(root_); }

  std::string SubmitJob(const std::string& model, bool is_warm_start,
                        const std::function<void(JobRequest&)>& change_request = {}) {
    JobRequest request{.model = model, .request_id = fmt::format("job-{}", ++job_count_)};
    request.input.inputs = {"/ratings"};
    request.options = {.rank = rank_, .epochs = 2, .grid_size = 6};
    if (is_warm_start) request.warm_start = WarmStartSource{"m", 1};
    request.options.validation_fraction = 0.1;
    if (model == "m") request.quality_gate.max_regression = 1;
    if (change_request) change_request(request);
    return cluster_
        .Call([request](Coordinator& coordinator, const Coordinator::Reply& reply) {
          coordinator.SubmitJob(request, reply);
        })
        .at("job_id");
  }

  Json GetJobStatus(const std::string& id) {
    return cluster_.Call([id](Coordinator& coordinator, const Coordinator::Reply& reply) {
      coordinator.GetJob(id, reply);
    });
  }

  // Returns the digest.
  std::string WaitForJob(const std::string& id) {
    Json status;
    // It is shorter than kProgressTimeout, after which any stalled ingest restarts.
    for (Duration time{}; time < 100s && status["digest"].is_null(); time += 1s) {
      cluster_.simulator.RunFor(1s);
      status = GetJobStatus(id);
    }
    EXPECT_EQ(status.at("state"), "committed") << status;
    return status.at("digest").dump();
  }

  // Returns the digest of the model that the gate has refused.
  std::string WaitForCandidate(const std::string& id) {
    for (Duration time{}; time < 100s && GetJobStatus(id).at("state") != "failed"; time += 1s)
      cluster_.simulator.RunFor(1s);
    return GetJobStatus(id).at("candidate").at("digest").dump();
  }

  void PublishVersion(uint64_t version, const std::string& location) {
    const Json status = cluster_.WaitForTransfer(
        cluster_.SubmitTransfer({.model = "m", .version = version, .location = location}));
    EXPECT_EQ(status.at("error"), nullptr);
  }

  Json GetManifest() {
    return cluster_.Call([](Coordinator& coordinator, const Coordinator::Reply& reply) {
      coordinator.GetManifest("m", 1, reply);
    });
  }

  // Unlike GetManifest, it does not request a restoration.
  Json DescribeVersion() {
    return cluster_
        .Call([](Coordinator& coordinator, const Coordinator::Reply& reply) {
          coordinator.ListVersions("m", reply);
        })
        .at(0);
  }

  // Omits the shards of version 1 that have fewer than three durable copies.
  Rows ReadDurableRows() {
    Rows rows;
    const Json manifest = GetManifest();
    for (const Json& entry : manifest.at("shards")) {
      const std::string digest = entry.at("digest");
      if (cluster_.cluster.CountDurableCopies(Digest::ParseHex(digest)) < 3) continue;
      for (const auto& [name, node] : cluster_.cluster.nodes) {
        const Buffer content = node.disk.ReadDurableContent(digest + ".blob");
        if (!content.empty()) AddRows(Shard::Decode(content), rows);
      }
    }
    return rows;
  }

  void AddRows(const Shard& shard, Rows& rows) const {
    for (const Side side : {Side::kUsers, Side::kItems}) {
      const IdColumn& ids = shard.GetTable(side).ids;
      for (size_t index = 0; index < ids.size(); ++index) {
        std::vector<float>& row = rows[{side, ids[index].ToText()}] = std::vector<float>(rank_ + 1);
        shard.ReadFactors(side, index, std::span(row).first(rank_), std::span(row).last(1));
      }
    }
  }

  void StopWorkers() {
    for (const std::string& name : cluster_.cluster.worker_names) cluster_.StopWorker(name);
  }

  void StartWorkers() {
    for (const std::string& name : cluster_.cluster.worker_names) cluster_.StartWorker(name);
  }

  void EraseWorkers() {
    StopWorkers();
    for (const std::string& name : cluster_.cluster.worker_names) {
      cluster_.cluster.nodes.at(name).disk.Erase();
    }
    StartWorkers();
  }

  // As for a publication of release 0.6.0.
  void RemovePublishedPairs() const { ASSERT_GT(fs::remove_all(root_ + "/.dsgd-pairs-1"), 1); }

  // Leaves the shards of version 1. Returns the disks' previous content.
  std::map<std::string, SimulatedDisk::Image> EraseTrainedPairs(bool keeps_publication = false) {
    if (!keeps_publication) RemovePublishedPairs();
    const Json record = Json::parse(cluster_.cluster.etcd.values.at(kFirstManifestKey));
    const std::string digest = record.at("known_items").at("trained_pair_blobs").at(0);
    std::map<std::string, SimulatedDisk::Image> images;
    StopWorkers();
    for (const std::string& name : cluster_.cluster.worker_names) {
      SimulatedDisk& disk = cluster_.cluster.nodes.at(name).disk;
      images[name] = disk.GetDurableImage();
      disk.RemoveFile(digest + ".blob");
      disk.SyncDirectory();
    }
    StartWorkers();
    return images;
  }

  std::string GetRegressionOutcome(const std::string& id) {
    const Json checks = GetJobStatus(id).at("checks");
    const auto is_regression = [](const Json& check) { return check.at("name") == "regression"; };
    const auto check = std::ranges::find_if(checks, is_regression);
    return check == checks.end() ? "" : check->at("outcome").get<std::string>();
  }

  std::string GetClusterWarnings() {
    return cluster_
        .Call([](Coordinator& coordinator, const Coordinator::Reply& reply) {
          coordinator.DescribeCluster(reply);
        })
        .at("warnings")
        .dump();
  }

  void ExpectRestoredVersion(Duration duration = 40s) {
    cluster_.simulator.RunFor(duration);
    EXPECT_EQ(DescribeVersion().at("availability"), "readable") << DescribeVersion();
    EXPECT_EQ(GetManifest().at("metadata"), manifest_.at("metadata"));
    EXPECT_TRUE(ReadDurableRows() == rows_);
  }

  void ExpectUnreadableVersion(const std::string& reason) {
    cluster_.simulator.RunFor(30s);
    EXPECT_EQ(DescribeVersion().at("availability"), "unreadable");
    EXPECT_THAT(DescribeVersion().value("availability_reason", ""), HasSubstr(reason));
    EXPECT_EQ(GetManifest().at("shard_list_digest"), manifest_.at("digest"));
  }

  TransferCluster cluster_{/*has_exchange=*/true};
  std::string root_ = fs::temp_directory_path() / "dsgd-test-XXXXXX";
  const uint32_t rank_;
  size_t job_count_ = 0;
  Json manifest_;
  Rows rows_;
};

TEST_F(RestorationTest, TheRepairNeedsNoReader) {
  ASSERT_EQ(rows_.size(), 237);
  for (int loss = 0; loss < 2; ++loss) {
    EraseWorkers();
    ExpectRestoredVersion();
    cluster_.cluster.EndTerm({});
    ExpectRestoredVersion(10s);
  }
}

TEST_F(RestorationTest, OnlyTheLostShardIsReplaced) {
  const Json lost_digest = manifest_.at("shards").at(2).at("digest");
  StopWorkers();
  for (auto& [name, node] : cluster_.cluster.nodes) {
    node.disk.RemoveFile(lost_digest.get<std::string>() + ".blob");
    node.disk.SyncDirectory();
  }
  StartWorkers();
  ExpectRestoredVersion();
  const Json shards = GetManifest().at("shards");
  for (size_t stripe = 0; stripe < shards.size(); ++stripe) {
    EXPECT_EQ(shards[stripe].at("digest") == manifest_["shards"][stripe].at("digest"), stripe != 2);
  }
}

TEST_F(RestorationTest, HoldersThatReturnKeepTheirShards) {
  StopWorkers();
  ExpectUnreadableVersion("no worker is in service");
  StartWorkers();
  ExpectRestoredVersion();
  EXPECT_EQ(GetManifest().at("shard_list_digest"), manifest_.at("digest"));
}

TEST_F(RestorationTest, AFaultAtEachReadOnlyDelaysIt) {
  const std::vector<std::function<void()>> faults = {[&] { cluster_.cluster.EndTerm(2s); },
                                                     [&] { EraseWorkers(); }};
  for (const std::function<void()>& inject_fault : faults) {
    for (int read_count = 1; read_count <= 7; ++read_count) {
      SCOPED_TRACE(read_count);
      int remaining_count = read_count;
      cluster_.on_operation = [&](const std::string& /*name*/) { --remaining_count; };
      EraseWorkers();
      ASSERT_TRUE(cluster_.simulator.RunUntil([&] { return remaining_count <= 0; }, 1min));
      cluster_.on_operation = {};
      inject_fault();
      ExpectRestoredVersion();
    }
  }
  for (const TransferFault fault : {TransferFault::kCrash, TransferFault::kIoError}) {
    for (const size_t read_count : {0, 1, 6}) {
      cluster_.ScheduleFault(fault, read_count);
      EraseWorkers();
      ExpectRestoredVersion();
      EXPECT_EQ(cluster_.StopFault(), "read");
      cluster_.EndFault();
      cluster_.simulator.RunFor(20s);  // The copies move back from a meta node.
    }
  }
}

TEST_F(RestorationTest, ADamagedPartIsNotUsedUntilItIsRepaired) {
  const fs::path part = fs::directory_iterator(root_ + "/1/users.parquet")->path();
  fs::copy_file(part, root_ + "/intact");
  std::fstream(part).seekp(600) << "damage";
  EraseWorkers();
  ExpectUnreadableVersion(part.filename());
  fs::rename(root_ + "/intact", part);
  ExpectRestoredVersion(1min);
}

TEST_F(RestorationTest, AnotherVersionInItsDirectoryIsNotUsed) {
  WaitForJob(SubmitJob("m", /*is_warm_start=*/true));
  PublishVersion(2, root_ + "/{version}");
  fs::rename(root_ + "/1", root_ + "/moved");
  fs::copy(root_ + "/2", root_ + "/1", fs::copy_options::recursive);
  EraseWorkers();
  ExpectUnreadableVersion("another model");
  cluster_.WaitForTransfer(
      cluster_.SubmitTransfer({.is_import = true, .model = "other", .location = root_ + "/moved"}));
  ExpectRestoredVersion();
}

TEST_F(RestorationTest, APublicationOutlivesTheRecordOfItsTransfer) {
  cluster_.simulator.RunFor(1s);
  const auto is_transfer = [](const auto& entry) {
    return entry.first.starts_with("catalog/transfers/");
  };
  ASSERT_EQ(std::erase_if(cluster_.cluster.etcd.values, is_transfer), 1);
  cluster_.cluster.EndTerm({});
  EraseWorkers();
  ExpectRestoredVersion();
}

TEST_F(RestorationTest, APublicationOfAnEarlierReleaseHasOnlyThatRecord) {
  cluster_.simulator.RunFor(1s);
  const auto is_location = [](const auto& entry) {
    return entry.first.starts_with("catalog/copy_locations/");
  };
  ASSERT_EQ(std::erase_if(cluster_.cluster.etcd.values, is_location), 1);
  cluster_.cluster.EndTerm({});
  EraseWorkers();
  ExpectRestoredVersion();
}

TEST_F(RestorationTest, AQueuedPublicationWaitsForIt) {
  EraseWorkers();
  PublishVersion(1, root_ + "/second");
  fs::remove_all(root_ + "/1");
  EraseWorkers();
  ExpectRestoredVersion();
}

TEST_F(RestorationTest, AWarmStartGivesTheSameBitsWheneverTheLossOccurs) {
  const std::string expected_digest = WaitForJob(SubmitJob("clean", /*is_warm_start=*/true));
  for (const Duration delay : {0ms, 10ms, 30ms, 60ms, 100ms}) {
    SCOPED_TRACE(ToSeconds(delay));
    const std::string id = SubmitJob("next", /*is_warm_start=*/true);
    cluster_.simulator.RunFor(delay);
    EraseWorkers();
    EXPECT_EQ(WaitForJob(id), expected_digest);
  }
}

TEST_F(RestorationTest, TheGateSkipsItsComparisonIfNoPublicationHasThePairs) {
  const std::string expected_digest = WaitForJob(SubmitJob("clean", /*is_warm_start=*/true));
  RemovePublishedPairs();
  EraseWorkers();
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  EXPECT_EQ(WaitForJob(id), expected_digest);
  EXPECT_EQ(GetRegressionOutcome(id), "skipped");
}

TEST_F(RestorationTest, TheGateComparesWithTheTrainedPairsOfThePublication) {
  EraseWorkers();
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  WaitForJob(id);
  EXPECT_EQ(GetRegressionOutcome(id), "passed");
  EXPECT_EQ(GetClusterWarnings(), "[]");
}

TEST_F(RestorationTest, APublicationThatSucceedsAfterAnyFaultHasThePairs) {
  const fs::path blob = fs::directory_iterator(root_ + "/.dsgd-pairs-1")->path();
  for (const TransferFault fault : {TransferFault::kCrash, TransferFault::kIoError}) {
    for (size_t index = 0; !HasFailure(); ++index) {
      const std::string root = fmt::format("{}/{}-{}", root_, static_cast<int>(fault), index);
      cluster_.ScheduleFault(fault, index);
      PublishVersion(1, root + "/{version}");
      const std::optional<std::string> operation = cluster_.StopFault();
      cluster_.EndFault();
      if (!operation) break;
      EXPECT_TRUE(HaveSameContent(blob, root / fs::path(".dsgd-pairs-1") / blob.filename()))
          << *operation;
    }
  }
}

TEST_F(RestorationTest, TrainedPairsAreRestoredWithoutReplacingAShard) {
  EraseTrainedPairs(/*keeps_publication=*/true);
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  WaitForJob(id);
  EXPECT_EQ(GetRegressionOutcome(id), "passed");
  EXPECT_EQ(GetManifest().at("shard_list_digest"), manifest_.at("digest"));
}

TEST_F(RestorationTest, DamagedPairsDoNotPreventTheRestorationOfTheShards) {
  for (const auto& file : fs::directory_iterator(root_ + "/.dsgd-pairs-1"))
    std::fstream(file.path()) << "damage";
  EraseWorkers();
  ExpectRestoredVersion();
  EXPECT_THAT(GetClusterWarnings(), HasSubstr("m@1 can be read, but"));
}

TEST_F(RestorationTest, TrainedPairsReturnWithLateVolumes) {
  const auto images = EraseTrainedPairs();
  EraseWorkers();
  ExpectRestoredVersion();
  StopWorkers();
  for (const auto& [name, image] : images) cluster_.cluster.nodes.at(name).disk.RestoreImage(image);
  StartWorkers();
  ExpectRestoredVersion();
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  WaitForJob(id);
  EXPECT_EQ(GetRegressionOutcome(id), "passed");
}

// A backup from before the restoration lists the original shards.
TEST_F(RestorationTest, ReplacedShardsThatReturnStayUntilTheVersionIsDeleted) {
  std::map<std::string, SimulatedDisk::Image> images;
  for (const std::string& name : cluster_.cluster.worker_names)
    images[name] = cluster_.cluster.nodes.at(name).disk.GetDurableImage();
  EraseWorkers();
  ExpectRestoredVersion();
  ASSERT_NE(GetManifest().at("shard_list_digest"), manifest_.at("digest"));
  cluster_.cluster.EndTerm({});
  StopWorkers();
  for (const auto& [name, image] : images) cluster_.cluster.nodes.at(name).disk.RestoreImage(image);
  StartWorkers();
  const auto expect_copy_counts = [&](size_t expected_count) {
    cluster_.simulator.RunFor(1min);
    for (const Json& shard : manifest_.at("shards")) {
      const Digest digest = Digest::ParseHex(shard.at("digest").get<std::string>());
      EXPECT_EQ(cluster_.cluster.CountDurableCopies(digest), expected_count);
    }
  };
  expect_copy_counts(3);
  cluster_.Call([](Coordinator& coordinator, const Coordinator::Reply& reply) {
    coordinator.DeleteVersions("m", 1, 1, reply);
  });
  expect_copy_counts(0);
}

TEST_F(RestorationTest, AReaderDoesNotWaitForTheBackoffOfAnEndedOutage) {
  fs::rename(root_ + "/1", root_ + "/unmounted");
  EraseWorkers();
  cluster_.simulator.RunFor(340s);
  fs::rename(root_ + "/unmounted", root_ + "/1");
  WaitForJob(SubmitJob("next", /*is_warm_start=*/true));
}

TEST_F(RestorationTest, TheGateKeepsACandidateIfOnlyTheTrainedPairsAreLost) {
  const auto set_epochs = [](JobRequest& request) { request.options.epochs = 100; };
  const std::string expected_digest =
      WaitForJob(SubmitJob("clean", /*is_warm_start=*/true, set_epochs));
  EraseTrainedPairs();
  const std::string id = SubmitJob("m", /*is_warm_start=*/true, set_epochs);
  for (Duration time{}; time < 100s && GetJobStatus(id).at("epochs_committed") == 0; time += 50ms)
    cluster_.simulator.RunFor(50ms);
  ASSERT_EQ(GetJobStatus(id).at("state"), "training");
  EXPECT_THAT(GetClusterWarnings(), HasSubstr("m@1 can be read, but"));
  cluster_.cluster.EndTerm({});
  EXPECT_EQ(WaitForCandidate(id), expected_digest);
  EXPECT_EQ(GetRegressionOutcome(id), "failed");
}

TEST_F(RestorationTest, TheGateWaitsForADeadHolderOfTheTrainedPairs) {
  const std::vector<std::string>& names = cluster_.cluster.worker_names;
  const auto images = EraseTrainedPairs();
  const auto holder = std::ranges::find_if(names, [&](const std::string& name) {
    return images.at(name).size() > cluster_.cluster.nodes.at(name).disk.GetDurableImage().size();
  });
  ASSERT_NE(holder, names.end());
  cluster_.StopWorker(*holder);
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  cluster_.simulator.RunFor(200s);
  cluster_.cluster.nodes.at(*holder).disk.RestoreImage(images.at(*holder));
  cluster_.StartWorker(*holder);
  WaitForJob(id);
  EXPECT_EQ(GetRegressionOutcome(id), "passed");
}

TEST_F(RestorationTest, RemovingADeadWorkerFailsNoJobThatAwaitsTrainedPairs) {
  EraseTrainedPairs();
  const std::string name = cluster_.cluster.worker_names.front();
  cluster_.StopWorker(name);
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  cluster_.simulator.RunFor(200s);
  cluster_.Call([&](Coordinator& coordinator, const Coordinator::Reply& reply) {
    coordinator.RemoveNode(name, reply);
  });
  WaitForCandidate(id);
  EXPECT_EQ(GetRegressionOutcome(id), "failed");
}

TEST_F(RestorationTest, TheGateUsesTrainedPairsThatReturnSoon) {
  const auto images = EraseTrainedPairs();
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  cluster_.simulator.RunFor(45s);
  StopWorkers();
  for (const auto& [name, image] : images) cluster_.cluster.nodes.at(name).disk.RestoreImage(image);
  StartWorkers();
  WaitForJob(id);
  EXPECT_EQ(GetRegressionOutcome(id), "passed");
  EXPECT_EQ(GetClusterWarnings(), "[]");
}

TEST_F(RestorationTest, ARestoredVersionKeepsTrainedPairsUntilEveryDiskIsListed) {
  const std::vector<std::string>& names = cluster_.cluster.worker_names;
  const auto images = EraseTrainedPairs();
  const auto holder = std::ranges::find_if(names, [&](const std::string& name) {
    return images.at(name).size() > cluster_.cluster.nodes.at(name).disk.GetDurableImage().size();
  });
  ASSERT_NE(holder, names.end());
  EraseWorkers();
  cluster_.StopWorker(*holder);
  ExpectRestoredVersion();

  SimulatedDisk& disk = cluster_.cluster.nodes.at(*holder).disk;
  disk.RestoreImage(images.at(*holder));
  disk.SetFailsListing(true);
  cluster_.StartWorker(*holder);
  cluster_.simulator.RunFor(5s);
  disk.SetFailsListing(false);
  cluster_.simulator.RunFor(5s);
  const std::string id = SubmitJob("m", /*is_warm_start=*/true);
  WaitForJob(id);
  EXPECT_EQ(GetRegressionOutcome(id), "passed");
}

TEST_F(RestorationTest, AJobThatHasYieldedStartsFromTheVersionThatIsThenTheNewest) {
  WaitForJob(SubmitJob("m", /*is_warm_start=*/true));  // Version 2 has no publication.
  EraseWorkers();
  const std::string id = SubmitJob("m", /*is_warm_start=*/true,
                                   [](JobRequest& request) { request.warm_start->version = {}; });
  const std::string other_id = SubmitJob(
      "other", /*is_warm_start=*/false, [](JobRequest& request) { request.options.epochs = 9999; });
  cluster_.simulator.RunFor(30s);
  cluster_.cluster.EndTerm({});
  for (Duration time{}; time < 100s && GetJobStatus(other_id).at("state") == "queued"; time += 1s)
    cluster_.simulator.RunFor(1s);
  ASSERT_EQ(GetJobStatus(id).at("state"), "queued");
  cluster_.Call([](Coordinator& coordinator, const Coordinator::Reply& reply) {
    coordinator.RollBackModel("m", 1, "rollback", reply);
  });
  cluster_.Call([&](Coordinator& coordinator, const Coordinator::Reply& reply) {
    coordinator.CancelJob(other_id, reply);
  });
  WaitForJob(id);
  EXPECT_EQ(GetJobStatus(id).at("warm_start").at("version"), 3);
}

TEST_F(RestorationTest, AWarmStartSurvivesALeaderChange) {
  const std::string expected_digest = WaitForJob(SubmitJob("clean", /*is_warm_start=*/true));
  for (const Duration delay : {9900ms, 10200ms, 10500ms, 11000ms, 12000ms}) {
    EraseWorkers();
    const std::string id = SubmitJob("next", /*is_warm_start=*/true);
    cluster_.simulator.RunFor(delay);
    cluster_.cluster.EndTerm({});
    EXPECT_EQ(WaitForJob(id), expected_digest);
  }
}

// Its tasks need more than kUnmeasuredTransferBytes, so they do not run beside an ingest.
class LargeRestorationTest : public RestorationTest {
 protected:
  LargeRestorationTest() : RestorationTest(/*user_count=*/30'000, /*rank=*/256) {}
};

TEST_F(LargeRestorationTest, AWaitingJobLeavesItTheMemory) {
  EraseWorkers();
  WaitForJob(SubmitJob("next", /*is_warm_start=*/true));
}

}  // namespace
}  // namespace dsgd
