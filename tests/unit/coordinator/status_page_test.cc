#include "coordinator/api/page/status_page.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/timestamp.h"
#include "coordinator/api/metrics.h"
#include "coordinator/run/training_window.h"
#include "protocol/job_status.h"

namespace dsgd {
namespace {

using testing::HasSubstr;
using testing::Not;

// After 100 s in the queue and 1 s of ingest, it has trained 2.5 of 5 epochs in 10 s.
JobStatus MakeJob(JobState state) {
  return {
      .job_id = "job-000002",
      .state = state,
      .progress = {.epochs_planned = 5,
                   .epochs_committed = 2,
                   .history = {{1, 2.0, {{"rmse", 0.5}}}, {2, 1.0, {{"rmse", 0.5}}}}},
      .seconds = {.ingest = 1, .train = 10, .total = 111},
      .submission = JobSubmission{.model = "m",
                                  .submitted_at_ms = ParseTimestamp("2027-01-08T23:58:00.250Z")},
      .attempt = AttemptStatus{.retained_train_seconds = 10,
                               .workers = {{.name = "a", .progress = 0.6},
                                           {.name = "b", .progress = 0.4, .is_slow = true}}}};
}

ClusterOverview MakeOverview(const JobStatus& job = MakeJob(JobState::kTraining)) {
  const Json cluster = Json::parse(R"({"term": 4, "under_replicated": 2, "warnings": [], "nodes": [
      {"name": "a\"<b>\n", "role": "worker", "state": "faulty", "fault": "<script>alert",
       "joining_reason": null, "is_leader": false, "failure_domain": "&", "threads": 1,
       "blob_count": 3}]})");
  return {.cluster = cluster,
          .models = Json::array(),
          .versions = Json::object(),
          .jobs = Json::array({job}),
          .job = job};
}

std::string RenderPage(const ClusterOverview& overview) { return RenderStatusPage(overview, {}); }

TEST(StatusPageTest, NamesASlowWorkerOnlyWhileItsJobRuns) {
  EXPECT_THAT(RenderPage(MakeOverview()), HasSubstr("after a slowdown: b."));
  EXPECT_THAT(FormatMetrics(MakeOverview()), HasSubstr(R"(dsgd_worker_is_slow{node="b"} 1)"));
  const ClusterOverview finished = MakeOverview(MakeJob(JobState::kCommitted));
  EXPECT_THAT(RenderPage(finished), Not(HasSubstr("after a slowdown")));
  EXPECT_THAT(RenderPage(finished), Not(HasSubstr(R"(class="straggler")")));
  EXPECT_THAT(FormatMetrics(finished), HasSubstr(R"(dsgd_worker_is_slow{node="b"} 0)"));
}

TEST(StatusPageTest, MissingCopiesAreAnAlarmUnlessTheJobIsStillMakingThem) {
  const auto is_alarm = [](JobState state, size_t segment_count, size_t version_shard_count) {
    ClusterOverview overview = MakeOverview(MakeJob(state));
    overview.cluster["nodes"][0]["state"] = "live";
    overview.under_replicated_segment_count = segment_count;
    overview.under_replicated_version_shard_count = version_shard_count;
    return RenderPage(overview).find(R"(id="health" class="alert")") != std::string::npos;
  };
  EXPECT_FALSE(is_alarm(JobState::kIngesting, 2, 0));
  EXPECT_FALSE(is_alarm(JobState::kCommitting, 0, 0));
  EXPECT_TRUE(is_alarm(JobState::kTraining, 2, 0));
  EXPECT_TRUE(is_alarm(JobState::kIngesting, 0, 2));
}

TEST(StatusPageTest, ExtrapolatesTheFinishTimeAndSeparatesTheQueueTime) {
  const std::string page = RenderPage(MakeOverview());
  EXPECT_THAT(page, HasSubstr("50%, 2 of 5 epochs"));
  EXPECT_THAT(page, HasSubstr("<time>2027-01-09 00:00:01</time>, in 10.0s"));
  EXPECT_THAT(page, HasSubstr(R"("In queue">1m40s</td><td data-label="Duration">11.0s)"));
}

TEST(StatusPageTest, TheFinishTimeIgnoresTrainingThatARestartLost) {
  JobStatus job = MakeJob(JobState::kTraining);
  job.seconds.train = 100;
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr("</time>, in 10.0s"));
}

TEST(StatusPageTest, ShowsTheMetricOfTheEpochThatEarlyStoppingKept) {
  JobStatus job = MakeJob(JobState::kCommitted);
  job.progress.history.back().validation["rmse"] = 0.75;
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr("validation rmse: 0.75<"));
  job.progress.best_epoch = 1;
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr("validation rmse: 0.5<"));
}

// A refit continues from the best epoch, so that epoch need not be the committed model.
TEST(StatusPageTest, DoesNotLabelTheBestEpochAsTheModel) {
  JobStatus job = MakeJob(JobState::kTraining);
  job.progress.best_epoch = 1;
  const std::string page = RenderPage(MakeOverview(job));
  EXPECT_THAT(page, HasSubstr("<dt>Best epoch</dt><dd>1</dd>"));
  EXPECT_THAT(page, HasSubstr("(best epoch)"));
}

TEST(StatusPageTest, AFailedJobOrPublicationIsAnAlertOfItsModel) {
  JobStatus job = MakeJob(JobState::kCommitted);
  job.version = 1;
  ClusterOverview overview = MakeOverview(job);
  overview.models =
      Json::parse(R"([{"name": "m", "version": 1, "committed_at_ms": 0, "validation": {},
      "publications": [{"state": "succeeded", "version": 1, "location": "/m", "error": null}]}])");
  overview.versions["m"] = overview.models;
  EXPECT_THAT(RenderPage(overview), HasSubstr(R"(<div id="model-alerts"></div>)"));
  EXPECT_THAT(FormatMetrics(overview), HasSubstr(R"(dsgd_model_publication_failed{model="m"} 0)"));
  EXPECT_THAT(FormatMetrics(overview), HasSubstr(R"(dsgd_model_last_job_failed{model="m"} 0)"));

  overview.models[0]["publications"][0].update({{"state", "failed"}, {"error", "<denied"}});
  job.SetFailed("no input");
  overview.jobs.push_back(job);
  overview.jobs.push_back(MakeJob(JobState::kQueued));
  EXPECT_THAT(RenderPage(overview), HasSubstr("version 1 to /m: &#60;denied</p>"));
  EXPECT_THAT(RenderPage(overview), HasSubstr("</a>, failed: no input</p>"));
  EXPECT_THAT(FormatMetrics(overview), HasSubstr(R"(dsgd_model_publication_failed{model="m"} 1)"));
  EXPECT_THAT(FormatMetrics(overview), HasSubstr(R"(dsgd_model_last_job_failed{model="m"} 1)"));
}

TEST(StatusPageTest, TheLastJobIsTheOneThatEndedLast) {
  JobStatus committed = MakeJob(JobState::kCommitted);
  JobStatus cancelled = MakeJob(JobState::kFailed);
  cancelled.job_id = "job-000003";
  cancelled.submission->submitted_at_ms += 1000;
  cancelled.seconds = {.total = 1};
  ClusterOverview overview = MakeOverview(committed);
  overview.jobs.push_back(cancelled);
  EXPECT_THAT(FormatMetrics(overview), HasSubstr(R"(dsgd_model_last_job_failed{model="m"} 0)"));
}

TEST(StatusPageTest, AFailedFirstJobIsAnAlert) {
  EXPECT_THAT(RenderPage(MakeOverview(MakeJob(JobState::kFailed))), HasSubstr("The last job of"));
}

TEST(StatusPageTest, AFailedJobOfADeletedModelIsAnAlert) {
  JobStatus committed = MakeJob(JobState::kCommitted);
  committed.version = 1;
  ClusterOverview overview = MakeOverview(committed);
  overview.jobs.push_back(MakeJob(JobState::kFailed));
  EXPECT_THAT(RenderPage(overview), HasSubstr("The last job of"));
}

TEST(StatusPageTest, CaptionsByVersionDescribeOnlyTheNewestVersion) {
  JobStatus deleted = MakeJob(JobState::kCommitted);
  deleted.version = 2;
  deleted.progress.validation = {{"rmse", 0.75}};
  ClusterOverview overview = MakeOverview(deleted);
  overview.models = Json::parse(
      R"([{"name": "m", "version": 1, "committed_at_ms": 0, "validation": {"rmse": 0.25}}])");
  overview.versions["m"] = overview.models;
  EXPECT_THAT(RenderPage(overview), HasSubstr("<figcaption>rmse: 0.25<"));
  EXPECT_THAT(RenderPage(overview), HasSubstr("<figcaption>run time in seconds<"));
}

TEST(StatusPageTest, ANewLeaderSaysWhatItDoesNotKnowYet) {
  ClusterOverview overview = MakeOverview();
  overview.cluster["nodes"][0]["state"] = "live";
  overview.are_copies_counted = false;
  EXPECT_THAT(RenderPage(overview), HasSubstr(R"(id="health" class="warning")"));
  overview.cluster["is_settled"] = false;
  EXPECT_THAT(RenderPage(overview), HasSubstr("<dt>Expected finish</dt><dd>not known yet"));
}

TEST(StatusPageTest, TheFinishTimeDoesNotCountTheInitializationAsAnEpoch) {
  JobStatus job = MakeJob(JobState::kTraining);
  job.initialization_seconds = 8;
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr("</time>, in 2.00s"));
}

TEST(StatusPageTest, ExpectsThePreviousDurationDuringIngest) {
  JobStatus job = MakeJob(JobState::kIngesting);
  job.seconds = {.ingest = 4, .total = 4};
  ClusterOverview overview = MakeOverview(job);
  EXPECT_THAT(RenderPage(overview), HasSubstr("not known yet"));
  overview.jobs = {MakeJob(JobState::kCommitted), job};
  EXPECT_THAT(RenderPage(overview), HasSubstr("<time>2027-01-08 23:58:11</time>, in 7.00s"));
}

TEST(StatusPageTest, ExpectsNoDurationOfAJobWithOtherOptions) {
  JobStatus job = MakeJob(JobState::kIngesting);
  job.seconds = {.ingest = 4, .total = 4};
  job.submission->options_digest = "other";
  ClusterOverview overview = MakeOverview(job);
  overview.jobs = {MakeJob(JobState::kCommitted), job};
  EXPECT_THAT(RenderPage(overview), HasSubstr("not known yet"));
}

TEST(StatusPageTest, TheFinishTimeIgnoresAStall) {
  RunState state;
  TrainingWindow window(state);
  state.set_timer(RunState::TRAIN);
  const auto render_page = [&](uint32_t epoch_count, int seconds, bool is_waiting = false) {
    state.set_epochs_committed(epoch_count);
    window.Update(state, is_waiting, int64_t{1000} * seconds);
    JobStatus job = MakeJob(JobState::kTraining);
    job.progress.epochs_committed = epoch_count;
    job.attempt = {.retained_train_seconds = 1.0 * seconds,
                   .uninterrupted_since = window.GetStart()};
    return RenderPage(MakeOverview(job));
  };
  EXPECT_THAT(render_page(1, 2), HasSubstr("</time>, in 8.00s"));
  EXPECT_THAT(render_page(1, 30, /*is_waiting=*/true), HasSubstr("not known yet"));
  EXPECT_THAT(render_page(1, 31), HasSubstr("not known yet"));
  EXPECT_THAT(render_page(2, 32), HasSubstr("not known yet"));
  EXPECT_THAT(render_page(3, 35), HasSubstr("</time>, in 6.00s"));
}

TEST(StatusPageTest, AWaitingJobIsNotRunning) {
  JobStatus job = MakeJob(JobState::kIngesting);
  job.submission->queue_position = 0;
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr(R"("Position">running<)"));
  job.waiting_reason = "a shard is lost";
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr(R"("Position">waiting<)"));
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr(R"("Result">a shard is lost<)"));
}

TEST(StatusPageTest, ARestartedWorkerHasAComparableWaitingTime) {
  JobStatus job = MakeJob(JobState::kTraining);
  job.attempt->workers = {{.name = "a", .waiting_seconds = 5, .measured_seconds = 10},
                          {.name = "b", .waiting_seconds = 1, .measured_seconds = 2}};
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr("50% of 10.0s"));
  EXPECT_THAT(RenderPage(MakeOverview(job)), HasSubstr("50% of 2.00s"));
}

TEST(StatusPageTest, AGroupHasNoValidatedUsersBeforeItsValidation) {
  ClusterOverview overview = MakeOverview();
  overview.job["groups"] = Json::array({GroupCounts{.name = "de"}});
  overview.job["groups"][0]["validation"] = Json::object();
  EXPECT_THAT(RenderPage(overview), HasSubstr(R"("Validated users"></td>)"));
}

class PromotionPageTest : public testing::Test {
 protected:
  PromotionPageTest() {
    overview.jobs[0]["candidate"] = {{"state", "promoted"}, {"version", 1}};
    overview.models = Json::parse(R"([{"name": "m", "version": 2, "committed_at_ms": 0,
        "validation": {}, "publications": [
        {"state": "succeeded", "version": 1, "location": "/m", "top_k": 0},
        {"state": "failed", "version": 1, "location": "/m", "top_k": 5, "error": "denied"}]}])");
    overview.versions["m"] = overview.models;
  }

  ClusterOverview overview = MakeOverview(MakeJob(JobState::kFailed));
};

TEST_F(PromotionPageTest, TheLastJobIsNotFailed) {
  EXPECT_THAT(RenderPage(overview), testing::ContainsRegex(R"("Last job"><[^>]*>promoted<)"));
}

TEST_F(PromotionPageTest, TheEndOfTheJobIsNotTheTimeOfADeletedPromotion) {
  EXPECT_THAT(RenderStatusPage(overview, {.model = "m"}),
              HasSubstr(R"(1 (deleted)</td><td data-label="Committed"></td>)"));
}

TEST_F(PromotionPageTest, PublicationsSayWhatIsServed) {
  const std::string page = RenderPage(overview);
  EXPECT_THAT(page, HasSubstr("version 2 is not published"));
  EXPECT_THAT(page, HasSubstr("version 1 with its top 5 to /m: denied"));
}

TEST(StatusPageTest, EscapesTextAndDrawsAFlatCurve) {
  const std::string page =
      RenderStatusPage(MakeOverview(), {.model = "<b>", .job_page = SIZE_MAX}) +
      RenderPage(MakeOverview());
  EXPECT_THAT(page, HasSubstr("&#60;script&#62;"));
  EXPECT_THAT(page, Not(HasSubstr("<b>")));
  EXPECT_THAT(page, HasSubstr(R"(points="70.0,60.0 330.0,60.0 ")"));
}

TEST(StatusPageTest, OmitsStoredMetricsThatAreNotFinite) {
  JobStatus job = MakeJob(JobState::kFailed);
  job.progress.validation["rmse"] = std::nan("");
  job.progress.history.back() = {2, std::nan(""), job.progress.validation};
  const ClusterOverview overview = Json::parse(Json(MakeOverview(job)).dump());
  EXPECT_THAT(RenderPage(overview), HasSubstr("training loss: 2<"));
  EXPECT_THAT(FormatMetrics(overview), Not(HasSubstr("dsgd_job_validation")));
}

TEST(MetricsTest, NoGaugeHasASuffixThatPrometheusReserves) {
  const std::string text = FormatMetrics(MakeOverview());
  EXPECT_THAT(text, HasSubstr("# TYPE dsgd_job_ratings gauge"));
  EXPECT_THAT(text, Not(testing::ContainsRegex("_(count|sum|bucket|total) gauge")));
}

TEST(MetricsTest, EscapesLabelsAndReportsLeadership) {
  const std::string text = FormatMetrics(MakeOverview());
  EXPECT_THAT(text, HasSubstr(R"(dsgd_node_blobs{node="a\"<b>\n"} 3)"));
  EXPECT_THAT(text, HasSubstr("dsgd_under_replicated 2\n"));
  EXPECT_THAT(text, HasSubstr("dsgd_jobs{state=\"training\"} 1\n"));
  EXPECT_THAT(FormatMetrics(std::nullopt), HasSubstr("dsgd_is_leader 0\n"));
}

}  // namespace
}  // namespace dsgd
