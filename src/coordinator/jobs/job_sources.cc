#include "coordinator/jobs/job_sources.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace dsgd {
namespace {

constexpr const char* kLacksTrainedPairsField = "lacks_trained_pairs";  // Of QueuedJob::baseline.

}  // namespace

bool JobSources::SelectVersions(QueuedJob& job) const {
  auto& warm_start = job.request.warm_start;
  if ((warm_start &&
       !versions_.RequestManifest(warm_start->model, warm_start->version.value_or(0))) ||
      !histories_.RecordVersions(job.request.model)) {
    return false;
  }
  // A model's first job starts cold, so that the same request serves every night.
  if (warm_start && warm_start->model == job.request.model && !warm_start->version &&
      versions_.FindNewest(job.request.model) == nullptr) {
    warm_start.reset();
  }
  if (warm_start) {
    job.has_selected_warm_start |= !warm_start->version;
    try {
      if (!job.has_reserved_warm_start)
        warm_start->version = versions_.GetVersion(warm_start->model, warm_start->version).number;
    } catch (const Error& error) {
      throw Error(error.GetCode(), "cannot warm start: {}", error.what());
    }
  }
  const ModelVersion* newest = versions_.FindNewest(job.request.model);
  if (newest != nullptr && job.request.quality_gate.max_regression)
    job.compared_version = newest->number;
  job.baseline = DescribeBaseline(job);
  job.is_started = true;
  return true;
}

void JobSources::UndoSelection(QueuedJob& job) {
  job.is_started = false;
  job.compared_version.reset();
  if (job.has_selected_warm_start) job.request.warm_start.value().version.reset();
}

std::vector<ReleaseHandle> JobSources::PinVersions(const QueuedJob& job) const {
  std::vector<ReleaseHandle> pins;
  for (const auto& [model, number] : job.ListSourceVersions())
    pins.push_back(versions_.PinVersion(model, number));
  return pins;
}

JobRunSpec JobSources::CreateRunSpec(const QueuedJob& job) const {
  JobRunSpec spec{.job_id = job.id,
                  .model = job.request.model,
                  .options = job.request.options,
                  .input = job.request.input,
                  .replica_count = job.request.replica_count,
                  .audit_fraction = job.request.audit_fraction,
                  .checkpoint_interval_seconds = job.request.checkpoint_interval_seconds,
                  .reuses_segments = job.request.reuses_segments,
                  .gate = {job.request.quality_gate, job.request.options},
                  .keeps_known_items = job.request.publish_top_k > 0};
  if (const auto& warm_start = job.request.warm_start) {
    const ModelVersion& source = GetPinnedVersion(warm_start->model, warm_start->version);
    spec.warm_start_shards = source.shards;
    spec.warm_start_metadata = source.ParseMetadata();
  }
  const Json baseline = job.baseline.is_null() ? DescribeBaseline(job) : job.baseline;
  if (!baseline.empty()) {
    spec.gate.previous = {baseline.at("version"),
                          ParseJsonText(baseline.at("metadata").get<std::string>())};
    if (job.compared_version) {
      spec.gate.previous->shards = GetPinnedVersion(job.request.model, job.compared_version).shards;
      spec.gate.previous->trained_pair_blobs = ListTrainedPairBlobs(job);
    }
    spec.gate.history = histories_.GetHistory(job.request.model, spec.gate.previous->number,
                                              spec.gate.previous->metadata);
    spec.gate.window = TimeWindow::FromOptions(job.request.input);
    const InputOptions ratings = GetRatingsOptions(job.request.input);
    spec.gate.has_timed_ratings = !ratings.inputs.empty() && ratings.time_column;
  }
  return spec;
}

VersionShards JobSources::RequestShards(const QueuedJob& job) const {
  VersionShards shards;
  const auto request_version = [&](const std::string& model, std::optional<uint64_t> number) {
    const ModelVersion& version = GetPinnedVersion(model, number);
    const Availability availability = restorer_.RequestVersion(version);
    if (availability.state == Availability::kRestoring)
      shards.waiting_reason = fmt::format("{}@{}: {}", model, version.number, availability.reason);
    return &version;
  };
  if (const auto& source = job.request.warm_start)
    shards.warm_start = request_version(source->model, source->version)->shards;
  if (job.compared_version) {
    const ModelVersion& baseline = *request_version(job.request.model, job.compared_version);
    shards.baseline = baseline.shards;
    shards.is_baseline_imported = baseline.imported_shard_digest.has_value();
    shards.baseline_trained_pairs = ListTrainedPairBlobs(job);
    if (shards.waiting_reason.empty() && !blobs_.AreReadable(shards.baseline_trained_pairs) &&
        restorer_.RequestKnownItems(baseline)) {
      shards.waiting_reason = fmt::format("{}@{}: its trained pairs are being restored",
                                          baseline.model, baseline.number);
    }
  }
  return shards;
}

bool JobSources::LacksOnlyTrainedPairs(const QueuedJob& job) const {
  return job.compared_version &&
         blobs_.AreReadable(GetPinnedVersion(job.request.model, job.compared_version).shards) &&
         !blobs_.AreReadable(ListTrainedPairBlobs(job));
}

void JobSources::SkipTrainedPairs(QueuedJob& job) { job.baseline[kLacksTrainedPairsField] = true; }

Json JobSources::DescribeBaseline(const QueuedJob& job) const {
  if (versions_.FindNewest(job.request.model) == nullptr ||
      (job.request.quality_gate.max_regression && !job.compared_version)) {
    return Json::object();
  }
  const ModelVersion& version = versions_.GetVersion(job.request.model, job.compared_version);
  // The gate reads none of the parts that have no bound on their size.
  ModelMetadata metadata = version.ParseMetadata();
  metadata.metrics.history.clear();
  metadata.metrics.warnings.clear();
  metadata.dataset.input_warnings.clear();
  return {{"version", version.number}, {"metadata", Json(metadata).dump()}};
}

// Throws kNotFound if the version was deleted before it was pinned.
const ModelVersion& JobSources::GetPinnedVersion(const std::string& model,
                                                 std::optional<uint64_t> number) const {
  const ModelVersion* version = versions_.FindPinnedVersion(model, number.value());
  return version != nullptr ? *version : versions_.GetVersion(model, number);
}

// Returns those of the version that the job is compared with.
std::vector<Digest> JobSources::ListTrainedPairBlobs(const QueuedJob& job) const {
  if (job.baseline.contains(kLacksTrainedPairsField)) return {};
  return GetPinnedVersion(job.request.model, job.compared_version).known_items.trained_pair_blobs;
}

}  // namespace dsgd
