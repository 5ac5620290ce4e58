#include "model/options.h"

#include <fmt/ranges.h>

#include <limits>
#include <nlohmann/json.hpp>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/error.h"

namespace dsgd {
namespace {

using Names = std::vector<std::string_view>;
Names GetNames(Objective) { return {"ratings", "plays"}; }
Names GetNames(ItemPrecision) { return {"full", "compact"}; }
Names GetNames(Initialization) { return {"core", "random"}; }
Names GetNames(Partitioning) { return {"balanced", "equal_width"}; }
Names GetNames(Rotation) { return {"sparse", "whole_column"}; }
Names GetNames(Scheduling) { return {"dataflow", "barrier"}; }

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
  visit("partitioning", options.partitioning);
  visit("rotation", options.rotation);
  visit("scheduling", options.scheduling);
}

template <typename Value>
Json WriteField(const Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    return GetNames(value).at(static_cast<size_t>(value));
  } else {
    return value;
  }
}

template <typename Value>
Json WriteField(const std::optional<Value>& value) {
  return value ? WriteField(*value) : Json();
}

template <typename Value>
void ReadField(std::string_view key, const Json& json, Value& value) {
  std::string expected = "a number";
  if constexpr (std::is_enum_v<Value>) {
    const Names names = GetNames(value);
    for (size_t index = 0; index < names.size(); ++index) {
      if (json.is_string() && json.get<std::string>() == names[index]) {
        value = static_cast<Value>(index);
        return;
      }
    }
    expected = fmt::format("{}", fmt::join(names, " or "));
  } else if constexpr (std::is_same_v<Value, bool>) {
    if (json.is_boolean()) {
      json.get_to(value);
      return;
    }
    expected = "true or false";
  } else if constexpr (std::is_integral_v<Value>) {
    const bool is_unsigned = json.is_number_unsigned() || (json.is_number_integer() && json >= 0);
    if (is_unsigned && json.get<uint64_t>() <= std::numeric_limits<Value>::max()) {
      json.get_to(value);
      return;
    }
    expected = fmt::format("an integer from 0 to {}", std::numeric_limits<Value>::max());
  } else if (json.is_number()) {
    json.get_to(value);
    return;
  }
  throw Error(ErrorCode::kInvalidArgument, "{} must be {}, got {:.100}", key, expected,
              json.is_structured() ? json.type_name()
                                   : json.dump(-1, ' ', true, Json::error_handler_t::replace));
}

template <typename Value>
void ReadField(std::string_view key, const Json& json, std::optional<Value>& value) {
  value.reset();
  if (!json.is_null()) ReadField(key, json, value.emplace());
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
}

void to_json(Json& json, const TrainingOptions& options) {
  json = Json::object();
  VisitFields(options, [&](const char* key, const auto& value) { json[key] = WriteField(value); });
  // A request that predates an option keeps its digest, so it can be repeated after an upgrade.
  if (!options.item_precision) json.erase("item_precision");
  if (!options.initialization) json.erase("initialization");
  if (!options.refit) json.erase("refit");
  if (!options.is_objective_explicit) json.erase("objective");
}

void from_json(const Json& json, TrainingOptions& options) {
  if (!json.is_object()) {
    throw Error(ErrorCode::kInvalidArgument, "training options must be an object, got {}",
                json.type_name());
  }
  if (json.contains("objective")) options.is_objective_explicit = true;
  for (const auto& item : json.items()) {
    bool is_known = false;
    VisitFields(options, [&](std::string_view key, auto& value) {
      if (key != item.key()) return;
      ReadField(key, item.value(), value);
      is_known = true;
    });
    if (!is_known) {
      throw Error(ErrorCode::kInvalidArgument, "unknown training option {:.100?}", item.key());
    }
  }
}

}  // namespace dsgd
