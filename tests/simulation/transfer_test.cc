// Publications and imports, with each kind of fault at every file operation.
#include <gmock/gmock.h>

#include "base/thread_pool.h"
#include "io/model_writer.h"
#include "io/sources/file_system.h"
#include "model/metadata.h"
#include "simulation/transfer_cluster.h"
#include "unit/client/test_model.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

using Files = std::map<std::string, std::string>;  // Contents by relative path.

enum class Storage : uint8_t { kDirectory, kNfs, kS3 };

constexpr uint64_t kVersionCount = 3;

Files ReadDirectory(const fs::path& directory) {
  Files files;
  for (const StoredEntry& entry : DirectoryStore::GetDefault().ListEntries(directory, true)) {
    if (entry.is_directory) continue;
    files[entry.relative_path] =
        (std::ostringstream() << std::ifstream(directory / entry.relative_path).rdbuf()).str();
  }
  return files;
}

// Has the versions 1 to kVersionCount of the model m, and the export of each.
class TransferTest : public testing::Test {
 protected:
  explicit TransferTest(Storage storage = Storage::kDirectory)
      : cluster_(storage != Storage::kNfs) {
    std::string pattern = fs::temp_directory_path() / "dsgd-test-XXXXXX";
    directory_ = mkdtemp(pattern.data());
    ThreadPool pool(1);
    for (uint64_t version = 1; version <= kVersionCount; ++version) {
      const TestModel model(4, 2, version);
      Json metadata = ModelMetadata();
      metadata.update(model.metadata);
      const std::string path = GetExportPath(version);
      WriteModel(
          metadata, 2, [&](uint32_t stripe) { return model.shards[stripe]; }, {}, pool,
          *ModelOutput::Open(path));
      exports_.push_back(ReadDirectory(path));
      EXPECT_EQ(RunTransfer({.is_import = true, .model = "m", .location = path}).at("version"),
                version);
    }
  }
  ~TransferTest() override { fs::remove_all(directory_); }

  std::string GetExportPath(uint64_t version) const {
    return directory_ / fmt::format("export-{}", version);
  }

  // Returns the final status, or only an error if the request is refused.
  Json RunTransfer(const TransferRequest& request) {
    try {
      return cluster_.WaitForTransfer(cluster_.SubmitTransfer(request));
    } catch (const Error& error) {
      return {{"error", error.what()}};
    }
  }

  // Returns what a Parquet reader sees, which omits hidden objects.
  Files ReadFiles(const std::string& location) const {
    if (!IsS3Location(location)) return ReadDirectory(location);
    Files files;
    for (const auto& [key, content] : cluster_.s3.objects) {
      if (key.starts_with(location + "/") && key[location.size() + 1] != '.') {
        files[key.substr(location.size() + 1)] = content;
      }
    }
    return files;
  }

  // Returns 0 if `location` has no model.json, and expects one whole version otherwise.
  uint64_t ReadVersion(const std::string& location) const {
    const Files files = ReadFiles(location);
    if (IsS3Location(location) ? !files.contains("model.json") : !fs::exists(location)) return 0;
    const auto match = std::ranges::find(exports_, files);
    EXPECT_TRUE(match != exports_.end()) << location << " holds no whole version";
    return match - exports_.begin() + 1;
  }

  TransferCluster cluster_;
  fs::path directory_;
  std::vector<Files> exports_;
};

TEST_F(TransferTest, WorkersWithFullDisksPublish) {
  for (auto& [name, node] : cluster_.cluster.nodes) node.disk.SetFull(true);
  cluster_.simulator.RunFor(20s);
  EXPECT_EQ(RunTransfer({.model = "m", .location = "s3://bucket/archive"}).at("error"), nullptr);
  EXPECT_EQ(ReadVersion("s3://bucket/archive"), kVersionCount);
}

TEST_F(TransferTest, APublicationContinuesWithoutAWorkerThatCrashesAtEveryTask) {
  size_t crash_count = 0;
  cluster_.cluster.links.on_deliver = [&](const Address&, const Address& receiver, Channel channel,
                                          Packet& packet) {
    if (receiver != "worker-0" || channel != Channel::kFromCoordinator ||
        packet.header.find("s3://bucket/archive") == std::string::npos) {
      return;
    }
    ++crash_count;
    cluster_.simulator.Schedule({}, [this] {
      cluster_.StopWorker("worker-0");
      cluster_.StartWorker("worker-0");
    });
  };
  EXPECT_EQ(RunTransfer({.model = "m", .location = "s3://bucket/archive"}).at("error"), nullptr);
  EXPECT_EQ(ReadVersion("s3://bucket/archive"), kVersionCount);
  EXPECT_EQ(crash_count, 1);
  cluster_.cluster.links.on_deliver = {};
}

class PublicationFaultTest
    : public TransferTest,
      public testing::WithParamInterface<std::tuple<Storage, bool, TransferFault>> {
 protected:
  PublicationFaultTest() : TransferTest(std::get<Storage>(GetParam())) {}

  // Returns the error.
  Json PublishVersion(uint64_t version) {
    return RunTransfer({.model = "m",
                        .version = version,
                        .location = root_ + (is_versioned_ ? "/{version}" : "/model"),
                        .keep_versions = is_versioned_ ? 1U : 0U,
                        .overwrites = true})
        .at("error");
  }

  uint64_t ReadCurrentVersion() const {
    if (!is_versioned_) return ReadVersion(root_ + "/model");
    const std::string path = root_ + "/latest.json";
    const Json latest =
        Json::parse(storage_ == Storage::kS3 ? cluster_.s3.objects.at(path) : ReadWholeFile(path));
    for (uint64_t version = 1; version <= kVersionCount; ++version) {
      EXPECT_THAT(ReadVersion(fmt::format("{}/{}", root_, version)), testing::AnyOf(0, version));
    }
    return ReadVersion(latest.at("path"));
  }

  // On NFS a directory is missing while it is being replaced.
  void ExpectNoRegression(const std::string& operation) {
    if (operation.starts_with("stat") || operation.starts_with("list") ||
        operation.starts_with("read"))
      return;
    const uint64_t version = ReadCurrentVersion();
    if (version == 0 && storage_ == Storage::kNfs) return;
    EXPECT_GE(version, std::exchange(seen_version_, version)) << "after " << operation;
  }

  const Storage storage_ = std::get<Storage>(GetParam());
  const bool is_versioned_ = std::get<bool>(GetParam());
  const std::string root_ = storage_ == Storage::kS3 ? "s3://bucket/root" : directory_ / "root";
  uint64_t seen_version_ = 0;
};

TEST_P(PublicationFaultTest, ReadersSeeWholeVersionsInOrder) {
  const auto fault = std::get<TransferFault>(GetParam());
  const bool is_replaceable = is_versioned_ || storage_ != Storage::kS3;
  size_t index = 0;
  for (; !HasFailure(); ++index) {
    cluster_.on_operation = {};
    cluster_.s3.objects.clear();
    fs::remove_all(directory_ / "root");
    ASSERT_EQ(is_replaceable ? PublishVersion(1) : Json(), nullptr);
    seen_version_ = ReadCurrentVersion();
    cluster_.on_operation = [this](const std::string& name) { ExpectNoRegression(name); };

    cluster_.ScheduleFault(fault, index);
    const Json error = PublishVersion(2);
    cluster_.simulator.RunFor(100ms);  // A failed transfer discards its output.
    const std::optional<std::string> operation = cluster_.StopFault();
    if (!operation) break;
    SCOPED_TRACE(fmt::format("fault at operation {}: {}", index, *operation));
    if (fault == TransferFault::kPersistentError && !error.is_null()) {
      EXPECT_GE(ReadCurrentVersion(), seen_version_);
      EXPECT_EQ(PublishVersion(2), nullptr);
    } else {
      EXPECT_EQ(error, nullptr);
    }
    EXPECT_EQ(ReadCurrentVersion(), 2);
    EXPECT_EQ(PublishVersion(3).is_null(), is_replaceable);
    cluster_.EndFault();
    EXPECT_EQ(ReadCurrentVersion(), is_replaceable ? 3 : 2);
  }
  EXPECT_GT(index, 10);
}

const auto kAllFaults = {TransferFault::kPause,          TransferFault::kSlowThread,
                         TransferFault::kStaleLeader,    TransferFault::kCrash,
                         TransferFault::kIoError,        TransferFault::kLostReply,
                         TransferFault::kPersistentError};

std::string GetParameterName(const testing::TestParamInfo<PublicationFaultTest::ParamType>& info) {
  const auto [storage, is_versioned, fault] = info.param;
  return fmt::format("{}{}_{}", is_versioned ? "Versioned" : "",
                     std::array{"Directory", "Nfs", "S3"}[static_cast<size_t>(storage)],
                     std::array{"Pause", "SlowThread", "StaleLeader", "Crash", "IoError",
                                "LostReply", "PersistentError"}[static_cast<size_t>(fault)]);
}

INSTANTIATE_TEST_SUITE_P(, PublicationFaultTest,
                         testing::Combine(testing::Values(Storage::kDirectory, Storage::kNfs,
                                                          Storage::kS3),
                                          testing::Bool(), testing::ValuesIn(kAllFaults)),
                         GetParameterName);

TEST_F(TransferTest, AFaultInTheProbeOfConditionalCopiesLeavesNoObject) {
  for (const TransferFault fault :
       {TransferFault::kPause, TransferFault::kCrash, TransferFault::kLostReply}) {
    for (size_t index = 0; index < 30; ++index) {
      SCOPED_TRACE(index);
      cluster_.s3.objects.clear();
      cluster_.ScheduleFault(fault, index);
      EXPECT_EQ(RunTransfer({.model = "m", .location = "s3://bucket/{version}"}).at("error"),
                nullptr);
      ASSERT_TRUE(cluster_.StopFault());
      cluster_.EndFault();
      EXPECT_EQ(RunTransfer({.model = "m", .location = "s3://bucket/{version}"}).at("error"),
                nullptr);
      EXPECT_EQ(ReadVersion("s3://bucket/3"), kVersionCount);
      for (const auto& [key, content] : cluster_.s3.objects) {
        EXPECT_THAT(key, testing::Not(testing::HasSubstr("probe")));
      }
    }
  }
}

TEST_F(TransferTest, APublicationOfAnEarlierReleaseKeepsItsPermissionToOverwrite) {
  const std::string location = directory_ / "out";
  RunTransfer({.model = "m", .version = 1, .location = location});
  for (const std::string& name : cluster_.cluster.worker_names) cluster_.StopWorker(name);
  const Json status = cluster_.SubmitTransfer({.model = "m", .version = 2, .location = location});
  std::string& text =
      cluster_.cluster.etcd.values.at("catalog/transfers/" + status.value("transfer_id", ""));
  Json record = ParseJsonText(text);
  ASSERT_EQ(record.erase("overwrite"), 1);
  text = record.dump();
  cluster_.cluster.EndTerm({});
  for (const std::string& name : cluster_.cluster.worker_names) cluster_.StartWorker(name);
  EXPECT_EQ(cluster_.WaitForTransfer(status).at("error"), nullptr);
  EXPECT_EQ(ReadVersion(location), 2);
}

TEST_F(TransferTest, AnImportAddsExactlyOneWholeVersionOrFails) {
  uint64_t last_version = kVersionCount;
  for (const TransferFault fault : kAllFaults) {
    for (size_t index = 0; index < 3; ++index) {  // INSPECT, and READ_STRIPE of each stripe.
      cluster_.ScheduleFault(fault, index);
      const Json status =
          RunTransfer({.is_import = true, .model = "m", .location = GetExportPath(index + 1)});
      ASSERT_TRUE(cluster_.StopFault());
      cluster_.EndFault();
      ASSERT_EQ(status.at("error").is_null(), fault != TransferFault::kPersistentError);
      if (status.at("error").is_null()) ++last_version;
      EXPECT_EQ(RunTransfer({.model = "m", .location = directory_ / "out", .overwrites = true})
                    .at("version"),
                last_version);
      EXPECT_EQ(ReadVersion(directory_ / "out"), (last_version - 1) % kVersionCount + 1);
    }
  }
}

TEST_F(TransferTest, DeletedVersionsFreeTheirSpaceDuringAnImport) {
  const auto delete_versions = [this](uint64_t last_version) {
    cluster_.Call([=](Coordinator& coordinator, Coordinator::Reply reply) {
      coordinator.DeleteVersions("m", 1, last_version, std::move(reply));
    });
    cluster_.simulator.RunFor(10s);
  };
  delete_versions(1);
  for (auto& [name, node] : cluster_.cluster.nodes) node.disk.SetFull(true);
  const Json status =
      cluster_.SubmitTransfer({.is_import = true, .model = "other", .location = GetExportPath(1)});
  cluster_.simulator.RunFor(1s);
  delete_versions(kVersionCount);
  for (auto& [name, node] : cluster_.cluster.nodes) {
    EXPECT_EQ(node.process->blob_files.ListFiles().size(), 0) << name;
    node.disk.SetFull(false);
  }
  EXPECT_EQ(cluster_.WaitForTransfer(status).at("version"), 1);
}

TEST_F(TransferTest, AFailedPublicationReservesItsS3Prefix) {
  const TransferRequest request{
      .model = "m", .version = 1, .location = "s3://bucket/model", .request_id = "first"};
  cluster_.on_operation = [this, has_part = false](const std::string& name) mutable {
    if (name.starts_with("put part-") && !std::exchange(has_part, true)) {
      cluster_.ScheduleFault(TransferFault::kPersistentError, 0);
    }
  };
  const Json status = cluster_.SubmitTransfer(request);
  EXPECT_EQ(cluster_.WaitForTransfer(status).at("state"), "failed");
  EXPECT_THAT(cluster_.StopFault().value(), testing::StartsWith("put part-"));
  EXPECT_THAT(
      RunTransfer({.model = "m", .version = 2, .location = request.location}).value("error", ""),
      testing::HasSubstr("unfinished publication"));
  EXPECT_EQ(RunTransfer(request).at("transfer_id"), status.at("transfer_id"));
  EXPECT_EQ(ReadVersion(request.location), 1);
  EXPECT_EQ(cluster_.s3.objects.size(), exports_[0].size());
}

TEST_F(TransferTest, ARetryKeepsALaterPublicationThatIsForgotten) {
  const TransferRequest request{.model = "m",
                                .version = 1,
                                .location = directory_ / "out",
                                .request_id = "first",
                                .overwrites = true};
  // Without a worker, the location is not checked at the submission.
  for (const std::string& name : cluster_.cluster.worker_names) {
    cluster_.cluster.FindProcess(name)->loop.Pause();
  }
  std::ofstream(request.location) << "text";
  const Json status = cluster_.SubmitTransfer(request);
  for (const std::string& name : cluster_.cluster.worker_names) {
    cluster_.cluster.FindProcess(name)->loop.Resume();
  }
  ASSERT_EQ(cluster_.WaitForTransfer(status).at("state"), "failed");
  fs::remove(request.location);
  RunTransfer({.model = "m", .version = 2, .location = request.location});
  // Copies of the first import fill the history, so that each new transfer displaces the oldest.
  KeyValueMap& records = cluster_.cluster.etcd.values;
  Json record = ParseJsonText(records.at("catalog/transfers/transfer-000001"));
  for (uint64_t sequence = 6; sequence <= 4000; ++sequence) {
    const std::string id = fmt::format("transfer-{:06}", sequence);
    record.update({{"transfer_id", id}, {"sequence", sequence}, {"request_id", id}});
    records["catalog/transfers/" + id] = record.dump();
  }
  for (const char* expected_error : {"was requested later", "forgotten publication"}) {
    cluster_.cluster.EndTerm({});
    cluster_.simulator.RunFor(5s);
    EXPECT_THAT(RunTransfer(request).at("error").dump(), testing::HasSubstr(expected_error));
    EXPECT_EQ(ReadVersion(request.location), 2);
    for (size_t index = 0; index <= kVersionCount; ++index) {
      RunTransfer({.is_import = true, .model = "other", .location = directory_ / "missing"});
    }
  }
}

// The parameter says whether a second of the three workers is dead.
class HungWriteTest : public TransferTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Failures, HungWriteTest, testing::Bool());

TEST_P(HungWriteTest, APublicationContinuesWithoutALiveWorkerWhoseWriteHangs) {
  std::vector<std::string> names = cluster_.cluster.worker_names;
  if (GetParam()) {
    cluster_.cluster.FindProcess(names.back())->loop.Pause();
    names.pop_back();
    cluster_.simulator.RunFor(5s);
  }
  cluster_.on_operation = [this, has_part = false](const std::string& name) mutable {
    if (name.starts_with("put part-") && !std::exchange(has_part, true)) {
      cluster_.ScheduleFault(TransferFault::kPause, 0);
    }
  };
  const Json status = cluster_.SubmitTransfer({.model = "m", .location = "s3://bucket/model"});
  const auto is_paused = [&](const std::string& name) { return !cluster_.cluster.IsRunning(name); };
  ASSERT_TRUE(
      cluster_.simulator.RunUntil([&] { return std::ranges::any_of(names, is_paused); }, 5s));
  cluster_.cluster.FindProcess(*std::ranges::find_if(names, is_paused))->loop.Resume();
  EXPECT_EQ(cluster_.WaitForTransfer(status).at("error"), nullptr);
  cluster_.EndFault();
  EXPECT_EQ(ReadVersion("s3://bucket/model"), kVersionCount);
}

TEST_F(TransferTest, APublicationContinuesWithoutAnyOneWorkerThatLacksTheMount) {
  std::ofstream(directory_ / "unwritable").close();  // Unlike a mode, a file stops root too.
  for (const std::string mount_point : {"writable", "unwritable"}) {
    for (const std::string& worker : cluster_.cluster.worker_names) {
      SCOPED_TRACE(fmt::format("{} on {}", mount_point, worker));
      cluster_.local_locations = {{worker, directory_ / mount_point / "model"}};
      // The workers take turns in checking a request.
      for (int index = 0; index < 3; ++index) {
        const std::string location =
            directory_ / fmt::format("{}-{}-{}", mount_point, worker, index);
        EXPECT_EQ(RunTransfer({.model = "m", .location = location}).at("error"), nullptr);
        EXPECT_EQ(ReadFiles(location), exports_.back());
      }
      EXPECT_THAT(ReadDirectory(directory_ / "writable"), testing::IsEmpty());
    }
  }
}

TEST_F(TransferTest, APublicationFailsUnlessAMajorityCanWriteToOneDirectory) {
  std::ofstream(directory_ / "unwritable").close();
  const std::vector<std::string>& workers = cluster_.cluster.worker_names;
  for (unsigned unwritable_mask = 0; unwritable_mask < 8; ++unwritable_mask) {
    SCOPED_TRACE(unwritable_mask);
    for (size_t index = 0; index < workers.size(); ++index) {
      const bool is_unwritable = (unwritable_mask >> index & 1) != 0;
      cluster_.local_locations[workers[index]] =
          directory_ / (is_unwritable ? "unwritable" : workers[index]) / "model";
    }
    EXPECT_NE(RunTransfer({.model = "m", .location = directory_ / "model"}).at("error"), nullptr);
    for (const std::string& worker : workers)
      EXPECT_FALSE(fs::exists(directory_ / worker / "model"));
  }
}

TEST_F(TransferTest, ARetryKeepsALaterRepairOfANewerVersion) {
  const TransferRequest request{.model = "m",
                                .version = 1,
                                .location = directory_ / "out",
                                .request_id = "fallback",
                                .overwrites = true};
  cluster_.ScheduleFault(TransferFault::kPersistentError, 0);
  const Json failure = RunTransfer(request);
  ASSERT_EQ(failure.at("state"), "failed");
  cluster_.StopFault();
  cluster_.EndFault();
  // The transfer that created version 2 becomes the failed publication of its job.
  KeyValueMap& records = cluster_.cluster.etcd.values;
  Json record = ParseJsonText(records.at("catalog/transfers/transfer-000004"));
  record.update({{"transfer_id", "transfer-000002"},
                 {"sequence", 2},
                 {"request_sequence", 2},
                 {"version", 2},
                 {"request_id", ""}});
  records["catalog/transfers/transfer-000002"] = record.dump();
  cluster_.cluster.EndTerm({});
  cluster_.simulator.RunFor(5s);
  RunTransfer({.model = "m", .version = 2, .location = request.location});
  EXPECT_EQ(RunTransfer(request).at("state"), "failed");
  EXPECT_EQ(ReadVersion(request.location), 2);
}

TEST_F(TransferTest, AcknowledgedPublicationsOutliveADeletionAndTheLeader) {
  for (const std::string& name : cluster_.cluster.worker_names) {
    cluster_.cluster.FindProcess(name)->loop.Pause();
  }
  std::vector<Json> statuses;
  for (uint64_t version = 1; version <= kVersionCount; ++version) {
    statuses.push_back(cluster_.SubmitTransfer(
        {.model = "m", .version = version, .location = "s3://bucket/{version}"}));
    cluster_.Call([version](Coordinator& coordinator, const Coordinator::Reply& reply) {
      coordinator.DeleteVersions("m", version, version, reply);
    });
  }
  cluster_.cluster.EndTerm({});
  cluster_.simulator.RunFor(2min);
  for (const std::string& name : cluster_.cluster.worker_names) {
    cluster_.cluster.FindProcess(name)->loop.Resume();
  }
  for (uint64_t version = 1; version <= kVersionCount; ++version) {
    EXPECT_EQ(cluster_.WaitForTransfer(statuses[version - 1]).at("error"), nullptr);
    EXPECT_EQ(ReadVersion(fmt::format("s3://bucket/{}", version)), version);
  }
  cluster_.simulator.RunFor(1min);
  for (auto& [name, node] : cluster_.cluster.nodes) {
    for (const FileEntry& file : node.disk.ListFiles()) EXPECT_FALSE(file.name.ends_with(".blob"));
  }
}

}  // namespace
}  // namespace dsgd
