#include "coordinator/api/metrics.h"

#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/timestamp.h"

namespace dsgd {
namespace {

using prometheus::Registry;

// Every metric is a gauge computed from the leader's state, so it is the same after a failover.
prometheus::Family<prometheus::Gauge>& AddFamily(Registry& registry, const std::string& name,
                                                 const std::string& help) {
  return prometheus::BuildGauge().Name("dsgd_" + name).Help(help).Register(registry);
}

void AddGauge(Registry& registry, const std::string& name, const std::string& help,
              const prometheus::Labels& labels, const Json& value) {
  if (value.is_number()) AddFamily(registry, name, help).Add(labels).Set(value.get<double>());
}

void AddClusterMetrics(Registry& registry, const Json& cluster) {
  AddGauge(registry, "term", "The leadership term.", {}, cluster.at("term"));
  AddGauge(registry, "under_replicated", "Shards and segments that are short of copies.", {},
           cluster.at("under_replicated"));
  AddGauge(registry, "unreadable_versions", "Versions with a shard that no running node holds.", {},
           cluster.value("unreadable_version_count", Json()));
  auto& counts = AddFamily(registry, "nodes", "Nodes by role and state.");
  for (const char* role : {"meta", "worker"}) {
    for (const char* state :
         {"live", "joining", "draining", "drained", "faulty", "dead", "unknown"}) {
      counts.Add({{"role", role}, {"state", state}});
    }
  }
  for (const Json& node : cluster.at("nodes")) {
    counts.Add({{"role", node.at("role")}, {"state", node.at("state")}}).Increment();
    AddGauge(registry, "node_blobs", "Shard copies on the node.", {{"node", node.at("name")}},
             node.at("blob_count"));
    if (const Json expires_at = node.value("certificate_expires_at", Json());
        !expires_at.is_null()) {
      AddGauge(registry, "node_certificate_expiry_timestamp_seconds",
               "When the certificate of the node's process expires.", {{"node", node.at("name")}},
               ParseTimestamp(expires_at) / 1000);
    }
  }
}

void AddValidationMetrics(Registry& registry, const std::string& name, const std::string& help,
                          prometheus::Labels labels, const Json& validation) {
  for (const auto& [metric, value] : validation.items()) {
    labels["metric"] = metric;
    AddGauge(registry, name, help, labels, value);
  }
}

void AddModelMetrics(Registry& registry, const Json& models) {
  for (const Json& model : models) {
    const prometheus::Labels labels = {{"model", model.at("name")}};
    AddGauge(registry, "model_version", "The newest version.", labels, model.at("version"));
    AddGauge(registry, "model_commit_timestamp_seconds", "When the newest version was committed.",
             labels, model.at("committed_at_ms").get<double>() / 1000);
    AddValidationMetrics(registry, "model_validation", "The newest version's validation metrics.",
                         labels, model.at("validation"));
    const bool has_failure =
        std::ranges::any_of(ListPublications(model),
                            [](const PublicationView& view) { return view.error.has_value(); });
    AddGauge(registry, "model_publication_failed",
             "1 if a publication of the model has failed, until its version is deleted or its "
             "location gets that version or a later one.",
             labels, has_failure ? 1 : 0);
  }
}

void AddJobCounts(Registry& registry, const std::vector<JobView>& jobs) {
  auto& counts = AddFamily(registry, "jobs", "Remembered jobs by state.");
  for (const JobState state : kJobStates) {
    counts.Add({{"state", std::string(GetJobStateName(state))}})
        .Set(static_cast<double>(std::ranges::count(jobs, state, &JobView::state)));
  }
  for (const auto& [model, job] : FindLastEndedJobs(jobs)) {
    AddGauge(registry, "model_last_job_failed",
             "1 if the model's last finished job has failed and is not promoted.",
             {{"model", model}}, job->HasUnresolvedFailure() ? 1 : 0);
  }
}

// The label "job" is Prometheus's own, so the id goes in "job_id".
void AddJobMetrics(Registry& registry, const JobView& job) {
  const prometheus::Labels labels = {{"job_id", job.job_id}, {"model", job.model}};
  const std::vector<std::pair<std::string, uint64_t>> counts = {
      {"epochs_planned", job.progress.epochs_planned},
      {"epochs_committed", job.progress.epochs_committed},
      {"training_bytes_sent", job.training_bytes_sent},
      {"max_sub_epochs_repeated", job.max_sub_epochs_repeated}};
  for (const auto& [key, count] : counts) {
    AddGauge(registry, "job_" + key, key + " of the running or newest job.", labels, count);
  }
  // Prometheus reserves the suffix "_count" for histograms and summaries.
  AddGauge(registry, "job_ratings", "Ratings of the running or newest job.", labels,
           job.rating_count);
  for (const auto& [phase, seconds] : {std::pair("commit", job.seconds.commit),
                                       {"ingest", job.seconds.ingest},
                                       {"total", job.seconds.total},
                                       {"train", job.seconds.train}}) {
    prometheus::Labels phase_labels = labels;
    phase_labels["phase"] = phase;
    AddGauge(registry, "job_seconds", "Time per phase of the running or newest job.", phase_labels,
             seconds);
  }
  AddValidationMetrics(registry, "job_validation", "Metrics of the running or newest job.", labels,
                       job.progress.validation);
  for (const WorkerProgress& worker : job.workers) {
    const prometheus::Labels worker_labels = {{"node", worker.name}};
    AddGauge(registry, "worker_progress", "The worker's progress through the current pass.",
             worker_labels, worker.progress);
    AddGauge(registry, "worker_waiting_seconds", "Idle time of the worker's average thread.",
             worker_labels, worker.waiting_seconds);
    AddGauge(registry, "worker_is_slow",
             "1 if the job gives the worker no new work after a slowdown; 0 while too few other "
             "workers remain.",
             worker_labels, job.IsStraggler(worker) ? 1 : 0);
  }
}

}  // namespace

std::string FormatMetrics(const std::optional<ClusterOverview>& overview) {
  Registry registry;
  AddGauge(registry, "is_leader", "1 on the leading coordinator.", {}, overview ? 1 : 0);
  if (overview) {
    AddClusterMetrics(registry, overview->cluster);
    AddModelMetrics(registry, overview->models);
    AddJobCounts(registry, overview->jobs);
    if (!overview->job.is_null()) AddJobMetrics(registry, overview->job);
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace dsgd
