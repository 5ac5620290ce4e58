#include "model/metadata.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr int kModelFormatVersion = 1;

template <typename Value>
void WriteOptional(Json& json, const char* key, const std::optional<Value>& value) {
  if (value) json[key] = *value;
}

template <typename Value>
void ReadOptional(const Json& json, const char* key, std::optional<Value>& value) {
  value = json.contains(key) ? std::optional(json[key].get<Value>()) : std::nullopt;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochMetrics, epoch, training_loss, validation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrendValidation, exponent, validation)

TrainingProgress TrainingProgress::RemoveTrends() const {
  TrainingProgress progress = *this;
  if (!trend_validations.empty()) progress.validation = trend_validations.front().validation;
  if (report_without_trends) progress.report = *report_without_trends;
  return progress;
}

void to_json(Json& json, const TrainingProgress& progress) {
  json = {{"epochs_planned", progress.epochs_planned},
          {"epochs_committed", progress.epochs_committed},
          {"validation", progress.validation},
          {"history", progress.history},
          {"warnings", progress.warnings}};
  if (progress.initialization_passes_planned > 0) {
    json["initialization_passes_planned"] = progress.initialization_passes_planned;
    json["initialization_passes_committed"] = progress.initialization_passes_committed;
  }
  WriteOptional(json, "best_epoch", progress.best_epoch);
  WriteOptional(json, "epochs_before_refit", progress.epochs_before_refit);
  WriteOptional(json, "refit_validation", progress.refit_validation);
  WriteOptional(json, "previous_version_ndcg_at_10", progress.previous_version_ndcg);
  WriteOptional(json, "popularity", progress.popularity);
  WriteOptional(json, "trend_exponent", progress.trend_exponent);
  if (!progress.trend_validations.empty()) json["trend_validations"] = progress.trend_validations;
  WriteOptional(json, "without_trends", progress.report_without_trends);
  json.update(progress.report);
}

void from_json(const Json& json, TrainingProgress& progress) {
  progress.initialization_passes_planned = json.value("initialization_passes_planned", 0U);
  progress.initialization_passes_committed = json.value("initialization_passes_committed", 0U);
  json.at("epochs_planned").get_to(progress.epochs_planned);
  json.at("epochs_committed").get_to(progress.epochs_committed);
  json.at("validation").get_to(progress.validation);
  // The stored state of a running job omits a long history.
  progress.history = json.value("history", std::vector<EpochMetrics>());
  progress.warnings = json.value("warnings", std::vector<std::string>());
  ReadOptional(json, "best_epoch", progress.best_epoch);
  ReadOptional(json, "epochs_before_refit", progress.epochs_before_refit);
  ReadOptional(json, "refit_validation", progress.refit_validation);
  ReadOptional(json, "previous_version_ndcg_at_10", progress.previous_version_ndcg);
  ReadOptional(json, "popularity", progress.popularity);
  ReadOptional(json, "trend_exponent", progress.trend_exponent);
  progress.trend_validations = json.value("trend_validations", std::vector<TrendValidation>());
  ReadOptional(json, "without_trends", progress.report_without_trends);
  json.get_to(progress.report);
}

void to_json(Json& json, const ModelMetadata& metadata) {
  json = {{"format_version", kModelFormatVersion},
          {"digest", metadata.digest},
          {"global_bias", metadata.global_bias},
          {"value_scale", metadata.value_scale},
          {"is_warm_start", metadata.is_warm_start},
          {"options", metadata.options},
          {"dataset", metadata.dataset},
          {"metrics", metadata.metrics},
          {"fold_in", metadata.fold_in}};
  if (metadata.options.objective == Objective::kPlays)
    json["trend_exponent"] = metadata.metrics.trend_exponent.value_or(0);
  if (!metadata.mean_item.empty()) json["mean_item"] = metadata.mean_item;
  if (metadata.warm_night_count > 0) json["warm_night_count"] = metadata.warm_night_count;
  WriteOptional(json, "item_affinity", metadata.item_affinity);
  WriteOptional(json, "warm_start_share", metadata.warm_start_share);
  WriteOptional(json, "options_before_refit", metadata.options_before_refit);
  if (!metadata.input.empty()) json["input"] = metadata.input;
}

void from_json(const Json& json, ModelMetadata& metadata) {
  try {
    metadata.digest = json.value("digest", "");
    json.at("global_bias").get_to(metadata.global_bias);
    json.at("value_scale").get_to(metadata.value_scale);
    json.at("is_warm_start").get_to(metadata.is_warm_start);
    metadata.warm_night_count = json.value("warm_night_count", uint32_t{0});
    ReadOptional(json, "item_affinity", metadata.item_affinity);
    ReadOptional(json, "warm_start_share", metadata.warm_start_share);
    json.at("options").get_to(metadata.options);
    ReadOptional(json, "options_before_refit", metadata.options_before_refit);
    json.at("dataset").get_to(metadata.dataset);
    json.at("metrics").get_to(metadata.metrics);
    json.at("fold_in").get_to(metadata.fold_in);
    json.value("input", Json::object()).get_to(metadata.input);
    metadata.mean_item = json.value("mean_item", std::vector<double>());
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidInput, "invalid model metadata: {}", error.what());
  }
}

}  // namespace dsgd
