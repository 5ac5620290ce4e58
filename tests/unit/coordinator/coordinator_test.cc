// The job queue on a cluster without workers, where a started job waits until it is ended.
#include "coordinator/coordinator.h"

#include <gmock/gmock.h>

#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/catalog/job_history.h"
#include "coordinator/jobs/job_queue.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::SizeIs;

JobRequest MakeRequest(const std::string& request_id) {
  return {.model = "m", .request_id = request_id, .input = {.inputs = {"synthetic:ratings=1000"}}};
}

class CoordinatorTest : public testing::Test {
 protected:
  CoordinatorTest() {
    cluster.leader.reset();
    ElectLeader("meta-0");
  }

  void ElectLeader(const std::string& name) {
    coordinator.reset();
    StorageCluster::Process& process = cluster.processes.at(name);
    const KeyValueMap snapshot = cluster.etcd.StartTerm();
    store = std::make_unique<SimulatedMetaStore>(cluster.etcd, process.loop);
    coordinator = std::make_unique<Coordinator>(process.loop, process.loop, process.network, *store,
                                                snapshot, std::vector<std::string>{"meta-9"});
  }

  // Returns where the reply will be stored.
  template <typename Method, typename... Arguments>
  auto Start(Method method, const Arguments&... arguments) {
    auto result = std::make_shared<std::optional<CoordinatorResult>>();
    (coordinator.get()->*method)(arguments...,
                                 [result](CoordinatorResult reply) { *result = std::move(reply); });
    return result;
  }

  template <typename Method, typename... Arguments>
  Json Call(Method method, const Arguments&... arguments) {
    const auto result = Start(method, arguments...);
    DSGD_CHECK(cluster.simulator.RunUntil([&] { return result->has_value(); }, 1s));
    if (const Error* error = std::get_if<Error>(&**result)) throw Error(*error);
    return std::get<Json>(**result);
  }

  std::string Submit(const JobRequest& request) {
    return Call(&Coordinator::SubmitJob, request)["job_id"];
  }

  Json GetNode(const std::string& name) {
    const Json status = Call(&Coordinator::DescribeCluster);
    const Json& nodes = status.at("nodes");
    return *std::ranges::find_if(nodes, [&](const Json& node) { return node["name"] == name; });
  }

  StorageCluster cluster{0, 1};
  std::unique_ptr<SimulatedMetaStore> store;
  std::unique_ptr<Coordinator> coordinator;
};

TEST_F(CoordinatorTest, AStoredRequestThatThisReleaseRefusesFailsOnlyItsJob) {
  const std::string job_id = Submit(MakeRequest("refused"));
  const std::string next_job_id = Submit(MakeRequest("valid"));
  std::string& text = cluster.etcd.values.lower_bound("catalog/queue/")->second;
  Json record = ParseJsonText(text);
  record["request"]["options"]["epochs"] = 0;
  text = record.dump();
  ElectLeader("meta-1");
  EXPECT_THAT(Call(&Coordinator::GetJob, job_id).at("error").dump(), HasSubstr("epochs"));
  EXPECT_EQ(Call(&Coordinator::GetJob, next_job_id).at("error"), nullptr);
}

TEST_F(CoordinatorTest, ANewLeaderAcceptsNoJobBeforeItHasHeardTheNodes) {
  Submit(MakeRequest("first"));
  UpdateCatalogIdentity(cluster.etcd.values, {.cluster_id = "cluster"});
  ElectLeader("meta-1");
  EXPECT_THAT([&] { Submit(MakeRequest("second")); },
              testing::Throws<Error>(testing::Property(&Error::GetCode, ErrorCode::kUnavailable)));
}

TEST_F(CoordinatorTest, ARequestIdNamesOneJobAcrossLeadersAndAfterItEnds) {
  const std::string job_id = Submit(MakeRequest("a"));
  ElectLeader("meta-1");
  EXPECT_EQ(Submit(MakeRequest("a")), job_id);
  Call(&Coordinator::CancelJob, job_id);
  ElectLeader("meta-2");
  EXPECT_EQ(Submit(MakeRequest("a")), job_id);
  JobRequest other = MakeRequest("a");
  other.options.rank = 8;
  EXPECT_THAT([&] { Submit(other); },
              testing::ThrowsMessage<Error>(HasSubstr("different request")));
  EXPECT_NE(Submit(MakeRequest("")), Submit(MakeRequest("")));
  EXPECT_THAT(Call(&Coordinator::ListJobs), SizeIs(3));
}

TEST_F(CoordinatorTest, ALeaderWithoutAQuorumAnswersNothing) {
  store->CutOff();
  const auto submitted = Start(&Coordinator::SubmitJob, MakeRequest("a"));
  const auto repeated = Start(&Coordinator::SubmitJob, MakeRequest("a"));
  const auto listed = Start(&Coordinator::ListJobs);
  const auto missing = Start(&Coordinator::ListVersions, "m");
  cluster.simulator.RunFor(5s);
  for (const auto& result : {submitted, repeated, listed, missing}) EXPECT_FALSE(*result);
  ElectLeader("meta-1");
  EXPECT_THAT(Call(&Coordinator::ListJobs), SizeIs(0));
}

TEST_F(CoordinatorTest, TheDeadlineAppliesInTheQueueAndAcrossLeaders) {
  const std::string first = Submit(MakeRequest("first"));
  JobRequest request = MakeRequest("second");
  request.deadline_seconds = 3;
  const std::string second = Submit(request);
  cluster.simulator.RunFor(2s);
  ElectLeader("meta-1");
  cluster.simulator.RunFor(2s);
  const Json status = Call(&Coordinator::GetJob, second);
  EXPECT_EQ(status["state"], "failed");
  EXPECT_THAT(status["error"].get<std::string>(), HasSubstr("deadline of 3 s"));
  EXPECT_NEAR(status["seconds"]["total"].get<double>(), 3.1, 0.2);
  EXPECT_EQ(Call(&Coordinator::GetJob, first)["state"], "queued");
  EXPECT_EQ(Call(&Coordinator::CancelJob, second), status);
}

TEST_F(CoordinatorTest, AWarmStartIsResolvedOnlyWhenTheJobStarts) {
  const std::string first = Submit(MakeRequest("first"));
  JobRequest request = MakeRequest("second");
  request.warm_start = {.model = "m", .version = 1};
  const std::string second = Submit(request);
  EXPECT_EQ(Call(&Coordinator::GetJob, second)["state"], "queued");
  Call(&Coordinator::CancelJob, first);
  EXPECT_EQ(Call(&Coordinator::GetJob, second)["error"],
            "cannot warm start: model m has no committed version");
}

TEST_F(CoordinatorTest, ALongPollEndsWhenTheJobGetsAWaitingReason) {
  Submit(MakeRequest("first"));
  const Json status = Call(&Coordinator::SubmitJob, MakeRequest("second"));
  EXPECT_FALSE(status.contains("waiting_reason"));
  const auto poll = Start(&Coordinator::WaitForJob, status["job_id"].get<std::string>(),
                          status["revision"].get<uint64_t>(), 60s);
  cluster.simulator.RunFor(3s);
  ASSERT_TRUE(*poll);
  EXPECT_EQ(std::get<Json>(**poll)["waiting_reason"], "no worker is in service");
}

TEST_F(CoordinatorTest, ALongPollEndsAtAChangeOrAtItsTimeout) {
  cluster.simulator.RunFor(3s);  // The waiting reason is known once the term has settled.
  Submit(MakeRequest("first"));
  const Json status = Call(&Coordinator::SubmitJob, MakeRequest("second"));
  const std::string job_id = status["job_id"];
  const uint64_t revision = status["revision"];
  const auto short_poll = Start(&Coordinator::WaitForJob, job_id, revision, 1s);
  const auto long_poll = Start(&Coordinator::WaitForJob, job_id, revision, 60s);
  cluster.simulator.RunFor(2s);
  ASSERT_TRUE(*short_poll);
  EXPECT_EQ(std::get<Json>(**short_poll)["revision"], revision);
  EXPECT_FALSE(*long_poll);
  Call(&Coordinator::CancelJob, job_id);
  cluster.simulator.RunFor(2 * cluster.etcd.max_latency);
  ASSERT_TRUE(*long_poll);
  EXPECT_EQ(std::get<Json>(**long_poll)["error"], "cancelled");
}

TEST_F(CoordinatorTest, TheQueueAndTheHistoryAreBounded) {
  cluster.etcd.max_latency = 10us;
  for (size_t index = 0; index < kFinishedJobCount + 5; ++index) {
    Call(&Coordinator::CancelJob, Submit(MakeRequest(std::to_string(index))));
    if (index == kFinishedJobCount / 2) ElectLeader("meta-1");
  }
  ElectLeader("meta-2");
  const Json jobs = Call(&Coordinator::ListJobs);
  ASSERT_THAT(jobs, SizeIs(kFinishedJobCount));
  EXPECT_EQ(jobs.front()["request_id"], "5");
  EXPECT_LT(cluster.etcd.values.size(), kFinishedJobCount + kArchivedJobCount + 10);
  const std::string oldest = jobs.front()["job_id"];
  const std::string newest = jobs.back()["job_id"];
  EXPECT_FALSE(Call(&Coordinator::GetJob, oldest).contains("history"));
  EXPECT_TRUE(Call(&Coordinator::GetJob, newest).contains("history"));
  EXPECT_THROW(Call(&Coordinator::GetLedger, oldest), Error);

  for (size_t index = 0; index < kMaxUnfinishedJobs; ++index)
    EXPECT_GT(Submit(MakeRequest("")), newest);
  EXPECT_THAT([&] { Submit(MakeRequest("")); }, testing::ThrowsMessage<Error>(HasSubstr("full")));
  JobRequest urgent_request = MakeRequest("");
  urgent_request.priority = 1;
  EXPECT_GT(Submit(urgent_request), newest);
}

TEST_F(CoordinatorTest, DeadAndDrainingNodesAreRememberedAcrossLeaders) {
  cluster.AddNode("worker-0", 0);
  cluster.AddNode("worker-1", 1);
  cluster.simulator.RunFor(2s);
  EXPECT_EQ(Call(&Coordinator::SetDraining, "worker-0", true)["is_draining"], true);
  EXPECT_THROW(Call(&Coordinator::SetDraining, "worker-7", true), Error);
  cluster.processes.erase("worker-1");
  ElectLeader("meta-1");
  EXPECT_EQ(GetNode("worker-1")["state"], "unknown");
  cluster.simulator.RunFor(2s);
  EXPECT_EQ(GetNode("worker-0")["state"], "drained");
  EXPECT_EQ(GetNode("worker-1")["state"], "dead");
  EXPECT_EQ(GetNode("meta-9")["state"], "dead");
  EXPECT_EQ(GetNode("meta-1")["is_leader"], true);
  EXPECT_EQ(GetNode("meta-0")["is_leader"], false);
  EXPECT_EQ(Call(&Coordinator::SetDraining, "worker-0", false)["state"], "live");
}

}  // namespace
}  // namespace dsgd
