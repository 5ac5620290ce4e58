#include "coordinator/jobs/job_run.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "coordinator/membership/waiting_reason.h"
#include "coordinator/run/ring_order.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

TEST(JobRunTest, WaitingForAPublicationIsNotAStall) {
  StorageCluster cluster(3, 3);
  StorageCluster::Leader& leader = *cluster.leader;
  SimulatedProcess& loop = cluster.processes.at("meta-0").loop;
  WorkerSpeeds speeds(leader.snapshot);
  RunState state = DecodeRunState("");
  state.set_attempt(1);
  state.set_timer(RunState::INGEST);
  state.set_phase(RunState::INGESTING);
  state.mutable_restore()->set_step(proto::job::RestoreOrder::LIST);
  auto& placement = *state.mutable_placement();
  *placement.add_nodes() = DescribeNode(leader.membership.GetNodes().at("worker-0"));
  // With so many nodes, some ticks check the progress timeout without planning a step first.
  while (placement.nodes_size() < 500) placement.add_nodes();
  state.set_summary_json(Json(DatasetSummary{.grid_size = 16, .user_count = 10}).dump());
  state.mutable_dataset()->set_id("dataset");
  Scheduler scheduler(loop, leader.membership);
  bool is_publishing = true;
  const ReleaseHandle transfers =
      scheduler.RegisterTransfers([&] { return TransferMemoryUse{is_publishing}; });
  JobRun run({loop, loop, leader.store, leader.membership, leader.blobs, speeds}, scheduler,
             {.job_id = "job"}, EncodeRunState(state),
             [](const JobRunResult& result) { FAIL() << result.error; });
  cluster.simulator.RunFor(kProgressTimeout + 10s);
  EXPECT_EQ(run.GetStatus().waiting_reason, kTopKWaitingReason);
  is_publishing = false;
  ASSERT_TRUE(
      cluster.simulator.RunUntil([&] { return scheduler.GetJobMemoryUse().is_allocating; }, 10s));
  EXPECT_EQ(run.GetStatus().attempt.value().number, 1);
}

}  // namespace
}  // namespace dsgd
