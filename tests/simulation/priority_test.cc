// Jobs that suspend others or yield to them. The checker compares each model with an uninterrupted
// run, and requires that a suspension discards no trained block.
#include <gmock/gmock.h>

#include "coordinator/run/run_state.h"
#include "simulation/parallel_simulations.h"
#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr size_t kUrgentJob = 1;

void AddUrgentJob(Scenario& scenario) {
  scenario.jobs.front().request.model = "first";
  AddScriptedJob(scenario, "urgent", 1);
}

Json WaitForFinalStatus(const Script& script, const Json& status) {
  const Json& final_status = script.history.jobs.at(status.at("job_id")).final_status;
  script.WaitUntil([&] { return !final_status.is_null(); }, "the end of a job");
  return final_status;
}

void CancelJob(const Script& script, const Json& status) {
  script.clients.Cancel(status.at("job_id"));
  WaitForFinalStatus(script, status);
}

void WaitForSuspension(const Script& script) {
  script.WaitUntil([&] { return !script.history.suspended_states.empty(); }, "a suspension");
}

// Returns once the workers have been told to save their rows. None of them can, until
// `stall_duration` has passed.
void StallSuspension(const Script& script, Duration stall_duration) {
  script.WaitForEpoch(2);
  for (const std::string& name : script.cluster.worker_names)
    script.faults.StallDiskFor(name, stall_duration);
  script.SubmitJob(kUrgentJob);
  script.WaitUntil([&] { return script.record.path_counts.contains("pass held for a suspension"); },
                   "a held pass");
}

void ExpectResumption(const Script& script, uint32_t suspension_count = 1) {
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("suspension_count"), suspension_count);
  EXPECT_FALSE(status.contains("queue_position"));
}

struct TrainingCase {
  const char* name;
  std::function<void(JobRequest&)> change_request;
};

void PrintTo(const TrainingCase& training, std::ostream* stream) { *stream << training.name; }

class Suspension : public testing::TestWithParam<TrainingCase> {};

// The request arrives just after the commit of `epoch`, so the next one may have started.
TEST_P(Suspension, OccursAtTheNextEpochAndRepeatsNothing) {
  for (uint32_t epoch = 0; epoch < 5; ++epoch) {
    SCOPED_TRACE(fmt::format("epoch {}", epoch));
    ExpectScriptToPass(
        [epoch](Script& script) {
          script.WaitForTimer(RunState::TRAIN);
          script.WaitForEpoch(epoch);
          const Json urgent = script.SubmitJob(kUrgentJob);
          const uint32_t submitted_epoch = script.history.state.epochs_committed();
          WaitForSuspension(script);
          const Json suspended = script.GetStatus();
          EXPECT_EQ(suspended.at("state"), "suspended");
          EXPECT_EQ(suspended.at("queue_position"), 1);
          EXPECT_LE(suspended.at("epochs_committed"), submitted_epoch + 1);
          EXPECT_EQ(suspended.at("checkpoint_epoch"), suspended.at("epochs_committed"));
          EXPECT_EQ(WaitForFinalStatus(script, urgent).at("state"), "committed");
          EXPECT_FALSE(script.HasJobEnded());
          ExpectResumption(script);
          EXPECT_EQ(script.WaitForJob().at("max_sub_epochs_repeated"), 0);
          EXPECT_EQ(script.WaitForJob().at("skipped_ingest"), true);
        },
        [](Scenario& scenario) {
          JobRequest& request = scenario.jobs.front().request;
          request.options.objective = Objective::kPlays;
          request.audit_fraction.reset();
          GetParam().change_request(request);
          AddUrgentJob(scenario);
        },
        /*seed_count=*/2);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Priority, Suspension,
    testing::Values(
        TrainingCase{"Ratings",
                     [](JobRequest& request) { request.options.objective = Objective::kRatings; }},
        TrainingCase{"Plays", [](JobRequest&) {}},
        TrainingCase{"Visits", [](JobRequest& request) { request.audit_fraction = 0.2; }},
        TrainingCase{"OneReplica", [](JobRequest& request) { request.replica_count = 1; }},
        TrainingCase{"Refit",
                     [](JobRequest& request) {
                       request.options.epochs = 4;
                       request.options.validation_fraction = 0.3;
                       request.options.refit = true;
                     }}),
    testing::PrintToStringParamName());

TEST(Priority, AnIngestStopsAtOnce) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(RunState::INGEST);
        script.SubmitJob(kUrgentJob);
        WaitForSuspension(script);
        EXPECT_FALSE(HasTrained(script.history.suspended_states.begin()->second));
        ExpectResumption(script);
      },
      AddUrgentJob);
}

TEST(Priority, ACommitIsNotInterrupted) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(RunState::COMMIT);
        script.SubmitJob(kUrgentJob);
        ExpectResumption(script, /*suspension_count=*/0);
      },
      AddUrgentJob);
}

TEST(Priority, AnEarlierJobOfTheSameModelInheritsIt) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        const Json other = script.SubmitJob(1);
        const Json follower = script.SubmitJob(2);
        EXPECT_EQ(follower.at("queue_position"), 1);
        EXPECT_THAT(follower.at("waiting_reason").get<std::string>(), HasSubstr("commits model m"));
        EXPECT_EQ(WaitForFinalStatus(script, follower).at("warm_start").at("version"), 1);
        EXPECT_NE(script.SubmitJob(1).at("state"), "committed");
      },
      [](Scenario& scenario) {
        scenario.jobs.front().request.model = "m";
        AddScriptedJob(scenario, "other", 0);
        AddScriptedJob(scenario, "m", 5).warm_start = {.model = "m"};
      });
}

TEST(Priority, AQueuedJobKeepsItsWarmStartWhenAJobOfThatModelPassesIt) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        script.SubmitJob(1);
        const Json queued = script.SubmitJob(2);
        EXPECT_EQ(WaitForFinalStatus(script, script.SubmitJob(3)).at("version"), 2);
        EXPECT_EQ(script.SubmitJob(2).at("state"), "queued");
        script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
        const Json status = WaitForFinalStatus(script, queued);
        EXPECT_EQ(status.at("state"), "committed");
        EXPECT_EQ(status.at("warm_start").at("version"), 1);
      },
      [](Scenario& scenario) {
        scenario.jobs.front().request.model = "m";
        AddScriptedJob(scenario, "other", 1);
        AddScriptedJob(scenario, "derived", 0).warm_start = {.model = "m"};
        AddScriptedJob(scenario, "m", 2).keep_versions = 1;
      },
      /*seed_count=*/2);
}

// The second and third job start from the first one's version. The fourth retires that version.
TEST(Priority, AWarmStartKeepsItsVersionThroughRetentionAndALeaderChange) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        const Json running = script.SubmitJob(1);
        const Json queued = script.SubmitJob(2);
        script.WaitForEpoch(1);
        EXPECT_EQ(WaitForFinalStatus(script, script.SubmitJob(3)).at("version"), 2);
        script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
        EXPECT_EQ(WaitForFinalStatus(script, running).at("suspension_count"), 1);
        for (const Json& job : {running, queued}) {
          EXPECT_EQ(WaitForFinalStatus(script, job).at("state"), "committed");
          EXPECT_EQ(WaitForFinalStatus(script, job).at("warm_start").at("version"), 1);
        }
      },
      [](Scenario& scenario) {
        scenario.jobs.front().request.model = "m";
        AddScriptedJob(scenario, "sweep", 0).warm_start = {.model = "m"};
        AddScriptedJob(scenario, "sweep", 0).warm_start = {.model = "m", .version = 1};
        AddScriptedJob(scenario, "m", 1).keep_versions = 1;
      });
}

TEST(Priority, ACancelledJobLosesItsCheckpoint) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        script.SubmitJob(kUrgentJob);
        WaitForSuspension(script);
        const auto blobs = ListCheckpointBlobs(
            script.history.suspended_states.begin()->second.checkpoint(), /*includes_pass=*/true);
        const auto has_copy = [&](const Digest& blob) {
          return script.cluster.CountDurableCopies(blob) > 0;
        };
        script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
        script.RunFor(1min);
        EXPECT_TRUE(std::ranges::all_of(blobs, has_copy));
        CancelJob(script, script.GetStatus());
        EXPECT_EQ(script.SubmitJob(kUrgentJob).at("state"), "training");
        CancelJob(script, script.SubmitJob(kUrgentJob));
        script.RunFor(1min);
        EXPECT_TRUE(std::ranges::none_of(blobs, has_copy));
      },
      [](Scenario& scenario) {
        AddUrgentJob(scenario);
        scenario.jobs.back().request.options.epochs = 10'000;
      },
      /*seed_count=*/1);
}

TEST(Priority, TheJobContinuesIfTheUrgentOneIsCancelledDuringTheSave) {
  ExpectScriptToPass(
      [](Script& script) {
        StallSuspension(script, 2s);
        CancelJob(script, script.SubmitJob(kUrgentJob));
        ExpectResumption(script, /*suspension_count=*/0);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      AddUrgentJob);
}

TEST(Priority, ASuspensionSurvivesTheLossOfTheLeaderAndAWorkerDuringTheSave) {
  ExpectScriptToPass(
      [](Script& script) {
        StallSuspension(script, 2s);
        const uint32_t epoch = script.history.state.epochs_committed();
        script.faults.CrashFor(script.cluster.GetLeaderName(), 5s);
        script.faults.DestroyWorker(script.ListMembers(2).front());
        WaitForSuspension(script);
        EXPECT_EQ(script.GetStatus().at("checkpoint_epoch"), epoch);
        ExpectResumption(script);
      },
      AddUrgentJob);
}

TEST(Priority, AJobWhoseCheckpointIsAbsentYieldsUntilItsWorkersReturn) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const Json urgent = script.SubmitJob(kUrgentJob);
        WaitForSuspension(script);
        const uint32_t epoch = script.GetStatus().at("checkpoint_epoch");
        const Json long_job = script.SubmitJob(2);
        for (int index = 1; index < 6; ++index)
          script.faults.CrashFor(script.cluster.worker_names[index], 3min);
        CancelJob(script, urgent);
        script.WaitUntil(
            [&] { return long_job.at("job_id") == Json(script.history.running_job_id); },
            "a yield");
        EXPECT_THAT(script.GetStatus().at("waiting_reason").get<std::string>(),
                    HasSubstr("lets other jobs pass, since a shard of the checkpoint"));
        script.WaitUntil([&] { return script.history.state.has_resumed_checkpoint(); },
                         "a resumption");
        EXPECT_EQ(script.history.state.epochs_committed(), epoch);
        ExpectResumption(script, /*suspension_count=*/2);
        CancelJob(script, long_job);
      },
      [](Scenario& scenario) {
        AddUrgentJob(scenario);
        AddScriptedJob(scenario, "long", -1).options.epochs = 10'000;
        scenario.max_task_delay = 40ms;
      },
      /*seed_count=*/2);
}

TEST(Priority, RandomSeedsKeepEveryPromise) {
  const auto path_counts = ExpectSimulationsToPass(40, [](uint64_t index) {
    return SimulationOptions{.seed = kFirstPrioritySeed + index % 4 * kFirstLinkFaultSeed + index};
  });
  for (const char* path : {"suspension before training", "suspension between epochs"})
    EXPECT_TRUE(path_counts.contains(path)) << path;
}

}  // namespace
}  // namespace dsgd
