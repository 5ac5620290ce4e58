#include "coordinator/records/job_request.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "coordinator/records/request_fields.h"
#include "io/input_source.h"
#include "model/trends/exponent_choice.h"

namespace dsgd {
namespace {

constexpr uint32_t kMaxReplicaCount = 3;
constexpr double kMinSeconds = 0.001;
constexpr double kMaxSeconds = 365 * 24 * 3600;

WarmStartSource ParseWarmStart(const Json& json, const std::string& default_model) {
  const RequestFields fields(json, "warm_start", {"model", "version"});
  WarmStartSource warm_start{fields.GetString("model").value_or(default_model),
                             fields.GetInteger("version", 1, UINT64_MAX)};
  ValidateName("warm_start.model", warm_start.model);
  return warm_start;
}

void RequireValidationRows(std::string_view feature, const JobRequest& request) {
  if (request.input.HasValidationRows() || request.options.validation_fraction > 0) return;
  throw Error(ErrorCode::kInvalidArgument,
              "{} needs a validation input, a validation time or a validation fraction", feature);
}

QualityLimits ParseQualityGate(const Json& json, const JobRequest& request) {
  const RequestFields fields(
      json, "quality_gate",
      {"threshold", "max_regression", "max_shrinkage", "max_lost_pairs", "allow_empty_days"});
  const std::optional<bool> allows_empty_days = fields.GetBool("allow_empty_days");
  const std::optional<double> max_shrinkage = fields.GetNumber("max_shrinkage", 0, 1);
  const QualityLimits gate{
      fields.GetNumber("threshold", 0, 1e30), fields.GetNumber("max_regression", 0, 1e30),
      max_shrinkage.value_or(QualityLimits::kDefaultMaxShrinkage),
      allows_empty_days.value_or(false), fields.GetNumber("max_lost_pairs", 0, 1)};
  if (gate.max_lost_pairs && !gate.max_regression)
    throw Error(ErrorCode::kInvalidArgument, "max_lost_pairs needs max_regression");
  if (!gate.NeedsValidation() && !max_shrinkage && !allows_empty_days) {
    throw Error(ErrorCode::kInvalidArgument,
                "quality_gate needs threshold, max_regression, max_shrinkage or allow_empty_days");
  }
  if (gate.NeedsValidation()) RequireValidationRows("a quality gate", request);
  return gate;
}

}  // namespace

JobRequest JobRequest::Parse(const Json& json) {
  const RequestFields fields(
      json, "the job request",
      {"model", "request_id", "input", "options", "replicas", "audit_fraction",
       "checkpoint_interval_seconds", "force_ingest", "deadline_seconds", "priority", "warm_start",
       "quality_gate", "keep_versions", "publish", "publish_top_k", "group_items", "exclude_file",
       "overwrite"});
  JobRequest request;
  request.model = fields.GetString("model").value_or("");
  ValidateName("model", request.model);
  request.request_id = fields.GetString("request_id").value_or("");
  ValidateRequestId(request.request_id);
  request.options.is_objective_explicit = false;
  try {
    if (const Json* input = fields.Find("input")) input->get_to(request.input);
    if (const Json* options = fields.Find("options")) options->get_to(request.options);
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "malformed input or options: {}", error.what());
  }
  ValidateInputOptions(request.input);  // It also keeps credentials out of the stored record.
  ValidateOptions(request.options);
  CheckTrendExponent(request.options, request.input.until || request.input.validation_after);
  CheckInputObjective(request.input, request.options.objective);
  if (request.options.refit) RequireValidationRows("refit", request);

  request.replica_count =
      fields.GetInteger("replicas", 1, kMaxReplicaCount).value_or(request.replica_count);
  request.audit_fraction = fields.GetNumber("audit_fraction", 0, 1);
  request.checkpoint_interval_seconds =
      fields.GetNumber("checkpoint_interval_seconds", 0, kMaxSeconds)
          .value_or(request.checkpoint_interval_seconds);
  request.deadline_seconds = fields.GetNumber("deadline_seconds", kMinSeconds, kMaxSeconds)
                                 .value_or(request.deadline_seconds);
  request.priority = fields.GetSignedInteger("priority", -kMaxPriority, kMaxPriority).value_or(0);
  request.reuses_segments = !fields.GetBool("force_ingest").value_or(false);
  request.keep_versions = fields.GetInteger("keep_versions", 1, UINT32_MAX);
  request.publish = fields.GetString("publish");
  if (request.publish) ValidateModelLocation("publish", *request.publish);
  request.publish_top_k =
      static_cast<uint32_t>(fields.GetInteger("publish_top_k", 1, kMaxPublishedTopK).value_or(0));
  request.overwrites = fields.GetBool("overwrite").value_or(false);
  if (request.publish_top_k > 0 && !request.publish) {
    throw Error(ErrorCode::kInvalidArgument, "publish_top_k needs publish");
  }
  request.restrictions = ItemRestrictions::Parse(json);
  if (!request.restrictions.empty() && request.publish_top_k == 0)
    throw Error(ErrorCode::kInvalidArgument, "group_items and exclude_file need publish_top_k");
  if (!request.restrictions.group_items.empty() && request.input.user_groups.empty())
    throw Error(ErrorCode::kInvalidArgument, "group_items needs user_groups");
  if (const Json* warm_start = fields.Find("warm_start")) {
    request.warm_start = ParseWarmStart(*warm_start, request.model);
  }
  if (const Json* gate = fields.Find("quality_gate")) {
    request.quality_gate = ParseQualityGate(*gate, request);
  }
  return request;
}

TransferRequest JobRequest::CreatePublicationRequest() const {
  return {.model = model,
          .location = publish.value(),
          .top_k = publish_top_k,
          .keep_versions = keep_versions.value_or(0),
          .overwrites = overwrites,
          .restrictions = restrictions};
}

Json JobRequest::ToJson() const {
  Json json = {{"model", model},
               {"request_id", request_id},
               {"input", input},
               {"options", options},
               {"replicas", replica_count},
               {"checkpoint_interval_seconds", checkpoint_interval_seconds},
               {"deadline_seconds", deadline_seconds},
               {"keep_versions", keep_versions}};
  if (audit_fraction) json["audit_fraction"] = *audit_fraction;
  if (publish) json["publish"] = *publish;
  if (publish_top_k > 0) json["publish_top_k"] = publish_top_k;
  json.update(restrictions.ToJson());
  if (overwrites) json["overwrite"] = true;
  if (warm_start) {
    json["warm_start"] = {{"model", warm_start->model}, {"version", warm_start->version}};
  }
  if (quality_gate.NeedsValidation()) {
    json["quality_gate"] = {{"threshold", quality_gate.threshold},
                            {"max_regression", quality_gate.max_regression}};
  }
  // These defaults are left out, so that a request of an earlier release keeps its digest.
  if (priority != 0) json["priority"] = priority;
  if (!reuses_segments) json["force_ingest"] = true;
  if (quality_gate.max_shrinkage != QualityLimits::kDefaultMaxShrinkage) {
    json["quality_gate"]["max_shrinkage"] = quality_gate.max_shrinkage;
  }
  if (quality_gate.max_lost_pairs)
    json["quality_gate"]["max_lost_pairs"] = *quality_gate.max_lost_pairs;
  if (quality_gate.allows_empty_days) json["quality_gate"]["allow_empty_days"] = true;
  return json;
}

}  // namespace dsgd
