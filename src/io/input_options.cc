#include "io/input_options.h"

#include <array>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/location.h"
#include "io/row_time.h"
#include "io/synthetic/synthetic_spec.h"
#include "io/time_parser.h"

namespace dsgd {
namespace {

constexpr size_t kMaxSeparatorBytes = 16;
// Indexed by Quoting.
constexpr std::array<std::string_view, 3> kQuotingNames = {"standard", "none", "backslash"};

// Calls visit(name, field) for each field of `options`.
template <typename Options, typename Visitor>
void VisitFields(Options& options, Visitor visit) {
  visit("inputs", options.inputs);
  visit("validation_inputs", options.validation_inputs);
  visit("user_column", options.user_column);
  visit("item_column", options.item_column);
  visit("value_column", options.value_column);
  visit("time_column", options.time_column);
  visit("time_format", options.time_format);
  visit("since", options.since);
  visit("until", options.until);
  visit("validation_after", options.validation_after);
  visit("half_life", options.half_life);
  visit("min_user_pairs", options.min_user_pairs);
  visit("separator", options.separator);
  visit("quoting", options.quoting);
  visit("max_skipped_rows", options.max_skipped_rows);
}

bool ReadField(const Json& json, std::vector<std::string>& field) {
  if (!json.is_array() || !std::ranges::all_of(json, &Json::is_string)) return false;
  json.get_to(field);
  return true;
}

bool ReadField(const Json& json, uint64_t& field) {
  if (!json.is_number_integer() || json < 0) return false;
  json.get_to(field);
  return true;
}

bool ReadField(const Json& json, std::optional<std::string>& field) {
  if (uint64_t index = 0; ReadField(json, index)) {
    field = std::to_string(index);
  } else if (json.is_string()) {
    field = json.get<std::string>();
  } else {
    field.reset();
  }
  return field || json.is_null();
}

bool ReadField(const Json& json, std::optional<Quoting>& field) {
  field.reset();
  if (!json.is_string()) return json.is_null();
  const auto name = std::ranges::find(kQuotingNames, json.get<std::string>());
  if (name == kQuotingNames.end()) {
    throw Error(ErrorCode::kInvalidArgument,
                "quoting is {:?}; expected standard, none or backslash", json.get<std::string>());
  }
  field = static_cast<Quoting>(name - kQuotingNames.begin());
  return true;
}

void ValidateSeparator(const std::string& separator) {
  if (separator.empty() || separator.size() > kMaxSeparatorBytes ||
      separator.find_first_of("\"\\\r\n") != std::string::npos) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "separator is {:?}; expected 1 to {} bytes without a quote, backslash or line break",
        separator, kMaxSeparatorBytes);
  }
}

}  // namespace

void ValidateInputOptions(const InputOptions& options) {
  if (options.inputs.empty()) throw Error(ErrorCode::kInvalidArgument, "no input was given");
  for (const auto* inputs : {&options.inputs, &options.validation_inputs}) {
    for (const std::string& input : *inputs) {
      if (IsSyntheticInput(input)) {
        ParseSyntheticSpec(input, Objective::kRatings);
        if (options.time_column) {
          throw Error(ErrorCode::kInvalidArgument, "--time-column is set, but {} has no times",
                      input);
        }
      } else {
        ValidateLocation(input);
      }
    }
  }
  if (options.user_column == "" || options.item_column == "" || options.value_column == "" ||
      options.time_column == "") {
    throw Error(ErrorCode::kInvalidArgument,
                "a column option is empty; expected a name or a 0-based index");
  }
  if (options.time_format && !options.time_column) {
    throw Error(ErrorCode::kInvalidArgument, "--time-format needs --time-column");
  }
  const TimeParser validated_parser(options.time_format, "");
  TimeWindow::FromOptions(options);
  ParseHalfLife(options);
  if (options.separator) ValidateSeparator(GetSeparator(options));
}

std::string GetSeparator(const InputOptions& options) {
  const std::string& text = options.separator.value();
  return text == "\\t" || text == "tab" ? "\t" : text;
}

std::map<std::string, std::string> DescribeTimeOptions(const InputOptions& options) {
  const Json json = options;
  std::map<std::string, std::string> values;
  for (const char* name : {"since", "until", "validation_after", "half_life"}) {
    if (json.contains(name)) values[name] = json[name];
  }
  return values;
}

void MakeInputPathsAbsolute(InputOptions& options) {
  ValidateInputOptions(options);
  for (auto* inputs : {&options.inputs, &options.validation_inputs}) {
    for (std::string& input : *inputs) {
      if (!IsSyntheticInput(input) && !IsS3Location(input)) {
        input = std::filesystem::absolute(input);
      }
    }
  }
}

void to_json(Json& json, const InputOptions& options) {
  json = Json::object();
  VisitFields(options, [&]<typename Field>(const char* name, const Field& field) {
    if constexpr (std::is_same_v<Field, std::optional<std::string>>) {
      if (field) json[name] = *field;
    } else if constexpr (std::is_same_v<Field, std::optional<Quoting>>) {
      if (field) json[name] = kQuotingNames[static_cast<size_t>(*field)];
    } else {
      json[name] = field;
    }
  });
  // A request that predates this option keeps its digest, so it can be repeated after an upgrade.
  if (options.min_user_pairs == 0) json.erase("min_user_pairs");
}

void from_json(const Json& json, InputOptions& options) {
  if (!json.is_object()) {
    throw Error(ErrorCode::kInvalidArgument, "the input options must be a JSON object");
  }
  for (const auto& entry : json.items()) {
    bool is_known = false;
    VisitFields(options, [&](const char* name, auto& field) {
      if (entry.key() != name) return;
      is_known = true;
      if (!ReadField(entry.value(), field)) {
        throw Error(ErrorCode::kInvalidArgument, "input option {} has an invalid {} value", name,
                    entry.value().type_name());
      }
    });
    if (!is_known)
      throw Error(ErrorCode::kInvalidArgument, "unknown input option {:?}", entry.key());
  }
}

}  // namespace dsgd
