// A job and a transfer with large shards share the workers' memory.
#include <gmock/gmock.h>

#include "base/thread_pool.h"
#include "ingest/memory_guard.h"
#include "io/model_writer.h"
#include "model/metadata.h"
#include "simulation/transfer_cluster.h"
#include "support/memory_input_source.h"
#include "unit/client/test_model.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Has the model m, whose only shard has 10 MiB, so that its transfers need 20 MiB.
class TransferMemoryTest : public testing::Test {
 protected:
  ~TransferMemoryTest() override {
    SetProcessMemoryLimit(UINT64_MAX);
    cluster_.reset();
    std::filesystem::remove_all(directory_);
  }

  void StartCluster(uint64_t memory_limit_bytes) {
    cluster_.emplace(/*has_exchange=*/true, memory_limit_bytes);
    cluster_->cluster.on_progress = [](const std::string&, const ProgressEvent&) {};
    DSGD_CHECK(mkdtemp(directory_.data()) != nullptr);
    const TestModel model(256, 1, 10'000);
    Json metadata = ModelMetadata();
    metadata.update(model.metadata);
    ThreadPool pool(1);
    WriteModel(
        metadata, 1, [&](uint32_t stripe) { return model.shards[stripe]; }, {}, pool,
        *ModelOutput::Open(directory_ + "/export"));
    ASSERT_EQ(cluster_->WaitForTransfer(StartImport()).at("error"), nullptr);
  }

  Json StartImport() {
    return cluster_->SubmitTransfer(
        {.is_import = true, .model = "m", .location = directory_ + "/export"});
  }

  Json StartPublication() {
    return cluster_->SubmitTransfer({.model = "m", .location = directory_ + "/m"});
  }

  // The task that reads the shard blocks until EndFault.
  Json StartBlockedImport() {
    cluster_->ScheduleFault(TransferFault::kBlockedThread, /*operation_count=*/1);
    Json status = StartImport();
    cluster_->simulator.RunFor(1s);
    EXPECT_EQ(cluster_->StopFault(), "read");
    return status;
  }

  void SubmitJob(size_t user_count, uint32_t epochs, size_t split_row_count = 1000) {
    std::vector<TestRating> ratings(user_count);
    for (size_t index = 0; index < ratings.size(); ++index) {
      ratings[index] = {std::to_string(index), std::to_string(index % 20),
                        static_cast<float>(1 + index % 5)};
    }
    cluster_->scenario.inputs["/users"] = std::make_shared<MemoryInputSource>(
        std::move(ratings), std::vector<TestRating>(), split_row_count);
    JobRequest request{.model = "trained", .request_id = "job"};
    request.input.inputs = {"/users"};
    request.options = {.rank = 256, .epochs = epochs, .grid_size = 3};
    request.options.validation_fraction = 0;
    job_id_ = cluster_
                  ->Call([request](Coordinator& coordinator, const Coordinator::Reply& reply) {
                    coordinator.SubmitJob(request, reply);
                  })
                  .at("job_id");
  }

  void SetMaxTaskDelay(Duration delay) {
    for (const std::string& name : cluster_->cluster.worker_names)
      cluster_->cluster.FindProcess(name)->loop.SetMaxTaskDelay(delay);
  }

  void StartSlowIngest() {
    SetMaxTaskDelay(100ms);
    SubmitJob(/*user_count=*/3000, /*epochs=*/2, /*split_row_count=*/1);
    cluster_->simulator.RunFor(3s);
    ASSERT_EQ(GetJobStatus().at("state"), "ingesting");
  }

  // Submits a job that has to wait for a blocked import, with further transfers in the queue.
  // Returns its status at the end of the first of those, and then lets all finish.
  Json RunJobBesideQueuedTransfers(size_t user_count, const std::function<Json()>& start_transfer) {
    StartBlockedImport();
    SetMaxTaskDelay(2s);
    SubmitJob(user_count, /*epochs=*/1);
    cluster_->simulator.RunFor(1min);
    EXPECT_THAT(GetJobStatus().dump(), testing::HasSubstr("is using the workers' memory"));
    std::vector<Json> transfers(10);
    std::ranges::generate(transfers, start_transfer);
    cluster_->EndFault();
    cluster_->WaitForTransfer(transfers.front());
    Json status = GetJobStatus();
    for (const Json& transfer : transfers)
      EXPECT_EQ(cluster_->WaitForTransfer(transfer).at("error"), nullptr);
    cluster_->simulator.RunFor(10min);
    EXPECT_EQ(GetJobStatus().at("attempt"), 2);
    return status;
  }

  Json GetJobStatus() {
    return cluster_->Call(
        [id = job_id_](Coordinator& coordinator, const Coordinator::Reply& reply) {
          coordinator.GetJob(id, reply);
        });
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "dsgd-test-XXXXXX";
  std::optional<TransferCluster> cluster_;
  std::string job_id_;
};

TEST_F(TransferMemoryTest, AJobThatFitsRunsBesideABlockedTransfer) {
  StartCluster(256 << 20);
  const Json transfer = StartBlockedImport();
  SubmitJob(/*user_count=*/100, /*epochs=*/2);
  cluster_->simulator.RunFor(10s);
  EXPECT_EQ(GetJobStatus().at("state"), "committed");
  cluster_->EndFault();
  EXPECT_EQ(cluster_->WaitForTransfer(transfer).at("error"), nullptr);
}

TEST_F(TransferMemoryTest, AJobThatFitsOnlyAloneWaitsForATransfer) {
  StartCluster(20 << 20);
  const Json transfer = StartBlockedImport();
  SubmitJob(/*user_count=*/100, /*epochs=*/2);
  cluster_->simulator.RunFor(2min);
  EXPECT_THAT(GetJobStatus().dump(), testing::HasSubstr("is using the workers' memory"));
  cluster_->EndFault();
  EXPECT_EQ(cluster_->WaitForTransfer(transfer).at("error"), nullptr);
  cluster_->simulator.RunFor(10s);
  EXPECT_EQ(GetJobStatus().at("state"), "committed") << GetJobStatus();
}

TEST_F(TransferMemoryTest, TransfersThatFitFinishDuringAnIngest) {
  StartCluster(256 << 20);
  StartSlowIngest();
  const Json transfer = StartPublication();
  EXPECT_EQ(cluster_->WaitForTransfer(transfer).at("error"), nullptr);
  EXPECT_EQ(cluster_->WaitForTransfer(StartImport()).at("error"), nullptr);
  EXPECT_EQ(GetJobStatus().at("state"), "ingesting");
}

TEST_F(TransferMemoryTest, AJobThatFitsTrainsBesideATransferThatStartedDuringItsIngest) {
  StartCluster(256 << 20);
  StartSlowIngest();
  StartBlockedImport();
  cluster_->simulator.RunFor(2min);
  EXPECT_EQ(GetJobStatus().at("state"), "committed");
}

TEST_F(TransferMemoryTest, AJobThatFitsOnlyAloneWaitsForATransferThatStartedDuringItsIngest) {
  StartCluster(20 << 20);
  StartSlowIngest();
  const Json transfer = StartBlockedImport();
  cluster_->simulator.RunFor(2min);
  EXPECT_THAT(GetJobStatus().dump(), testing::HasSubstr("is using the workers' memory"));
  cluster_->EndFault();
  EXPECT_EQ(cluster_->WaitForTransfer(transfer).at("error"), nullptr);
  cluster_->simulator.RunFor(2min);
  EXPECT_EQ(GetJobStatus().at("state"), "committed") << GetJobStatus();
}

TEST_F(TransferMemoryTest, AJobThatFitsOnlyAloneTrainsBeforeQueuedPublications) {
  StartCluster(20 << 20);
  const Json status =
      RunJobBesideQueuedTransfers(/*user_count=*/100, [this] { return StartPublication(); });
  EXPECT_THAT(status.at("state").get<std::string>(),
              testing::AnyOf("training", "committing", "committed"));
  EXPECT_EQ(GetJobStatus().at("state"), "committed") << GetJobStatus();
}

TEST_F(TransferMemoryTest, AJobThatFitsOnlyAloneTrainsBeforeQueuedImports) {
  StartCluster(20 << 20);
  const Json status =
      RunJobBesideQueuedTransfers(/*user_count=*/100, [this] { return StartImport(); });
  EXPECT_THAT(status.at("state").get<std::string>(),
              testing::AnyOf("training", "committing", "committed"));
  EXPECT_EQ(GetJobStatus().at("state"), "committed") << GetJobStatus();
}

TEST_F(TransferMemoryTest, AJobThatDoesNotFitAloneFailsBeforeQueuedImports) {
  StartCluster(20 << 20);
  const Json status =
      RunJobBesideQueuedTransfers(/*user_count=*/30'000, [this] { return StartImport(); });
  EXPECT_THAT(status.dump(), testing::HasSubstr("not enough memory: the job needs"));
}

TEST_F(TransferMemoryTest, APublicationWaitsForALongJobThatHoldsItsMemory) {
  StartCluster(256 << 20);
  SetMaxTaskDelay(2s);
  SubmitJob(/*user_count=*/100, /*epochs=*/1000);
  cluster_->simulator.RunFor(3min);

  // Workers measure the real process, in which this buffer represents the job's memory.
  Buffer job_memory = Buffer::Allocate(256 << 20);
  std::ranges::fill(job_memory.AsMutableSpan<char>(), 1);
  SetProcessMemoryLimit(1);
  const Json transfer = StartPublication();
  cluster_->simulator.RunFor(20min);
  ASSERT_EQ(GetJobStatus().at("state"), "training");
  EXPECT_FALSE(std::filesystem::exists(directory_ + "/m"));

  SetProcessMemoryLimit(UINT64_MAX);
  EXPECT_EQ(cluster_->WaitForTransfer(transfer).at("error"), nullptr);
}

}  // namespace
}  // namespace dsgd
