#include "model/options.h"

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/error.h"
#include "base/json_fields.h"
#include "model/held_out_users.h"

namespace dsgd {

static EnumNames GetNames(Objective) { return {"ratings", "plays"}; }
static EnumNames GetNames(ItemPrecision) { return {"full", "compact"}; }
static EnumNames GetNames(Initialization) { return {"core", "random", "previous"}; }
static EnumNames GetNames(OutlierPolicy) { return {"clip", "keep"}; }
static EnumNames GetNames(Partitioning) { return {"balanced", "equal_width"}; }
static EnumNames GetNames(Rotation) { return {"sparse", "whole_column"}; }
static EnumNames GetNames(Scheduling) { return {"dataflow", "barrier"}; }

namespace {

template <typename Options, typename Visitor>
void VisitFields(Options& options, const Visitor& visit) {
  visit("objective", options.objective);
  visit("rank", options.rank);
  visit("seed", options.seed);
  visit("epochs", options.epochs);
  visit("grid_size", options.grid_size);
  visit("learning_rate", options.learning_rate);
  visit("regularization", options.regularization);
  visit("item_precision", options.item_precision);
  visit("initialization", options.initialization);
  visit("validation_fraction", options.validation_fraction);
  visit("early_stopping_epochs", options.early_stopping_epochs);
  visit("refit", options.refit);
  visit("validation_user_fraction", options.validation_user_fraction);
  visit("trend_exponent", options.trend_exponent);
  visit("outliers", options.outliers);
  visit("partitioning", options.partitioning);
  visit("rotation", options.rotation);
  visit("scheduling", options.scheduling);
}

template <typename Value>
void CheckRange(std::string_view name, std::optional<Value> value, Value minimum, Value maximum) {
  if (value && !(*value >= minimum && *value <= maximum)) {
    throw Error(ErrorCode::kInvalidArgument, "{} must be from {} to {}, got {}", name, minimum,
                maximum, *value);
  }
}

}  // namespace

void ValidateOptions(const TrainingOptions& options) {
  CheckRange<uint32_t>("rank", options.rank, 1, kMaxRank);
  CheckRange<uint32_t>("epochs", options.epochs, 1, kMaxEpochs);
  CheckRange<uint32_t>("grid_size", options.grid_size, 1, kMaxGridSize);
  CheckRange<double>("learning_rate", options.learning_rate, 1e-12, 1e12);
  CheckRange<double>("regularization", options.regularization, 0, 1e12);
  CheckRange<uint32_t>("early_stopping_epochs", options.early_stopping_epochs, 0, kMaxEpochs);
  if (!(options.validation_fraction >= 0 && options.validation_fraction < 1)) {
    throw Error(ErrorCode::kInvalidArgument,
                "validation_fraction must be at least 0 and less than 1, got {}",
                options.validation_fraction);
  }
  CheckRange<double>("trend_exponent", options.trend_exponent, 0, 2);
  if (options.trend_exponent.value_or(0) > 0 && options.objective != Objective::kPlays) {
    throw Error(ErrorCode::kInvalidArgument,
                "trend_exponent is {}, but a value above 0 needs the objective plays",
                *options.trend_exponent);
  }
  CheckRange<double>("validation_user_fraction", options.validation_user_fraction, 1e-9, 1);
  if (options.validation_user_fraction.value_or(1) < 1 && !MaySampleHoldout(options)) {
    throw Error(ErrorCode::kInvalidArgument,
                "validation_user_fraction is {}, but a value below 1 needs the objective plays and "
                "refit, without validation_fraction, early stopping or a core start",
                *options.validation_user_fraction);
  }
}

void to_json(Json& json, const TrainingOptions& options) {
  json = Json::object();
  VisitFields(options,
              [&](const char* key, const auto& value) { json[key] = WriteJsonField(value); });
  // A request that predates an option keeps its digest, so it can be repeated after an upgrade.
  if (!options.item_precision) json.erase("item_precision");
  if (!options.initialization) json.erase("initialization");
  if (!options.outliers) json.erase("outliers");
  if (!options.refit) json.erase("refit");
  if (!options.validation_user_fraction) json.erase("validation_user_fraction");
  if (!options.trend_exponent) json.erase("trend_exponent");
  if (!options.is_objective_explicit) json.erase("objective");
}

void from_json(const Json& json, TrainingOptions& options) {
  ReadJsonFields(json, "training option", [&](const auto& visit) { VisitFields(options, visit); });
  if (json.contains("objective")) options.is_objective_explicit = true;
}

}  // namespace dsgd
