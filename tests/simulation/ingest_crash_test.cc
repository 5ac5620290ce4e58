// Workers are lost before the first pass.
#include <gmock/gmock.h>

#include <memory>
#include <optional>
#include <utility>

#include "base/proto.h"
#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

// Ingest then takes several seconds, and longer than the detection of a failure.
void SlowDownIngest(Scenario& scenario) {
  scenario.max_task_delay = 300ms;
  scenario.jobs.front().request.options.epochs = 1;
  scenario.jobs.front().request.options.grid_size = 6;
}

void WaitForIngest(const Script& script) {
  script.WaitUntil([&] { return script.history.state.phase() == RunState::INGESTING; }, "ingest");
}

void ExpectCommitInOneAttempt(const Script& script, const std::string& path) {
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_TRUE(script.record.path_counts.contains(path));
}

// Runs until `observer` sees a reply to worker-1 with the ratings of segment 2, and returns its
// header.
proto::job::PeerMessage WaitForRatingsReply(const Script& script,
                                            SimulatedLinks::Observer& observer) {
  const auto reply = std::make_shared<std::optional<proto::job::PeerMessage>>();
  observer = [reply, previous_observer = observer](const Address& sender, const Address& receiver,
                                                   Channel channel, Packet& packet) {
    if (previous_observer) previous_observer(sender, receiver, channel, packet);
    if (*reply || channel != Channel::kRepair || receiver != "worker-1") return;
    auto message = ParseProto<proto::job::PeerMessage>(packet.header);
    if (message.has_ratings_reply() && message.ratings_reply() == 2) *reply = std::move(message);
  };
  script.WaitUntil([&] { return reply->has_value(); }, "a ratings reply for segment 2");
  return **reply;
}

TEST(IngestCrash, SurvivorsTakeTheSlotsOfTwoWorkersThatStayDown) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForIngest(script);
        script.RunFor(script.cluster.simulator.DrawDuration(1s));
        script.faults.CrashFor("worker-0", 60s);
        script.faults.CrashFor("worker-3", 60s);
        ExpectCommitInOneAttempt(script, "slot moved during ingest");
      },
      SlowDownIngest);
}

TEST(IngestCrash, AThirdWorkerThatStaysDownRestartsTheAttempt) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForIngest(script);
        for (const char* name : {"worker-0", "worker-2", "worker-4"})
          script.faults.CrashFor(name, 60s);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 2);
      },
      SlowDownIngest);
}

TEST(IngestCrash, ASegmentThatIsLostBeforeItsFirstCopyIsBuiltAgain) {
  ExpectScriptToPass([](Script& script) {
    script.WaitUntil([&] { return script.history.IsTraining(); }, "the first placement");
    script.faults.CrashFor("worker-2", 300ms);
    ExpectCommitInOneAttempt(script, "slot moved during the first replication");
  });
}

TEST(IngestCrash, AStandbyIgnoresAStaleRatingsReplyWhileItsSegmentIsRebuilt) {
  ExpectScriptToPass(
      [](Script& script) {
        SimulatedLinks& links = script.cluster.links;
        // The other standby gets no copy either, so that the segment is lost.
        script.WaitUntil([&] { return script.history.IsTraining(); }, "the first placement");
        script.faults.CutOffFor({"worker-2"}, {"worker-0"}, 60s);
        const uint64_t reply_generation = WaitForRatingsReply(script, links.on_send).generation();
        const auto blocked_link = links.blocked.emplace("worker-2", "worker-1");
        script.faults.CutOffFor({"worker-2"}, script.cluster.meta_names, 60s);
        script.WaitUntil([&] { return script.ListMembers(2).front() != "worker-2"; },
                         "a new owner of segment 2");
        script.RunFor(200ms);  // The placement reaches worker-1.
        links.blocked.erase(blocked_link);

        ASSERT_EQ(WaitForRatingsReply(script, links.on_deliver).generation(), reply_generation);
        const Member* standby = FindMember(script.history.state.placement(), 2, 1);
        ASSERT_NE(standby, nullptr);
        ASSERT_EQ(standby->stage(), Member::COPYING);
        ASSERT_GT(standby->since_generation(), reply_generation);
        ExpectCommitInOneAttempt(script, "slot moved during the first replication");
      },
      SlowDownIngest);
}

TEST(IngestCrash, APausedWorkerWakesAfterItsSlotHasMovedUnderANewLeader) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForIngest(script);
        script.RunFor(500ms);
        script.faults.PauseFor("worker-1", 3s);
        script.WaitUntil([&] { return script.history.state.placement().slot_moves_size() > 0; },
                         "the move");
        script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
        ExpectCommitInOneAttempt(script, "slot moved during ingest");
      },
      SlowDownIngest);
}

TEST(IngestCrash, AJobFinishesUnderOneCrashASecond) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForIngest(script);
        const std::vector<std::string>& names = script.cluster.worker_names;
        for (size_t crash = 0; crash < 120 && !script.HasJobEnded(); ++crash) {
          script.faults.CrashFor(names[crash % names.size()], 400ms);
          script.RunFor(1s);
        }
        ASSERT_TRUE(script.HasJobEnded());
        EXPECT_GE(script.record.path_counts["slot moved during ingest"], 2);
        ExpectCommitInOneAttempt(script, "slot moved during ingest");
      },
      [](Scenario& scenario) {
        SlowDownIngest(scenario);
        scenario.max_task_delay = 150ms;
      });
}

// Only two workers ever fail, so the replica on the restarted one does not replace the third.
TEST(IngestCrash, TheFirstPassWaitsForTwoReplicasBesideARestartedWorker) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitUntil([&] { return script.history.IsTraining(); }, "the first placement");
        const std::vector<std::string> members = script.ListMembers(0);
        ASSERT_THAT(members, testing::SizeIs(3));
        script.faults.DelayLinks(members[2], 400ms);
        script.faults.CrashFor(members[1], 10ms);
        script.WaitUntil([&] { return script.history.state.next_pass() > 0; }, "the first pass");
        script.faults.CrashFor(members[0], 1s);
        script.faults.CrashFor(members[1], 1s);
        script.faults.DelayLinks(members[2], {});
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        scenario.worker_count = 3;
        scenario.jobs.front().request.options.grid_size = 1;
      });
}

}  // namespace
}  // namespace dsgd
