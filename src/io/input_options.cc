#include "io/input_options.h"

#include <absl/strings/str_replace.h>

#include <cfloat>
#include <cmath>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/json_fields.h"
#include "io/id_list.h"
#include "io/location.h"
#include "io/row_time.h"
#include "io/synthetic/synthetic_source.h"
#include "io/time_parser.h"

namespace dsgd {

static EnumNames GetNames(Quoting) { return {"standard", "none", "backslash"}; }

namespace {

constexpr size_t kMaxSeparatorBytes = 16;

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
  visit("min_item_pairs", options.min_item_pairs);
  visit("separator", options.separator);
  visit("quoting", options.quoting);
  visit("header", options.has_header);
  visit("literal_ids", options.has_literal_ids);
  visit("max_skipped_rows", options.max_skipped_rows);
  visit("user_groups", options.user_groups);
  visit("exclude_user_file", options.exclude_user_file);
  visit("with_ratings", options.ratings.inputs);
  visit("neutral_rating", options.ratings.neutral_rating);
  visit("ratings_user_column", options.ratings.user_column);
  visit("ratings_item_column", options.ratings.item_column);
  visit("ratings_value_column", options.ratings.value_column);
  visit("ratings_time_column", options.ratings.time_column);
  visit("ratings_time_format", options.ratings.time_format);
  visit("ratings_separator", options.ratings.separator);
  visit("ratings_quoting", options.ratings.quoting);
  visit("ratings_header", options.ratings.has_header);
}

bool IsColumnIndex(const std::string& option) {
  return option.find_first_not_of("0123456789") == std::string::npos;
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

// Throws if an option that needs `missing_flag` is set. Such options start with one of `prefixes`.
void RefuseDependentOptions(const InputOptions& options, std::string_view missing_flag,
                            std::initializer_list<std::string_view> prefixes) {
  const Json json = options;
  for (const std::string_view prefix : prefixes) {
    for (const auto& [key, value] : json.items()) {
      if (!key.starts_with(prefix)) continue;
      throw Error(ErrorCode::kInvalidArgument, "--{} needs {}",
                  absl::StrReplaceAll(key, {{"_", "-"}}), missing_flag);
    }
  }
}

void ValidateRatingsInput(const InputOptions& options) {
  const RatingsInput& ratings = options.ratings;
  if (ratings.inputs.empty()) {
    return RefuseDependentOptions(options, "--with-ratings", {"neutral_rating", "ratings_"});
  }
  if (const double neutral = ratings.neutral_rating.value_or(0); !(std::abs(neutral) <= FLT_MAX)) {
    throw Error(ErrorCode::kInvalidArgument, "--neutral-rating is {}; expected a finite float32",
                neutral);
  }
  const InputOptions own_options = GetRatingsOptions(options);
  if (!ratings.time_column && own_options.time_column && IsColumnIndex(*own_options.time_column)) {
    throw Error(ErrorCode::kInvalidArgument,
                "--time-column is an index, so --with-ratings needs --ratings-time-column: a name, "
                "an index, or none to train on all ratings");
  }
  RunWithRatingsOptionNames([&] { ValidateInputOptions(own_options); });
}

}  // namespace

void ValidateInputOptions(const InputOptions& options) {
  if (options.inputs.empty()) throw Error(ErrorCode::kInvalidArgument, "no input was given");
  for (const auto* inputs : {&options.inputs, &options.validation_inputs}) {
    for (const std::string& input : *inputs) {
      if (IsSyntheticInput(input)) {
        ValidateSyntheticInput(input, options);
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
  if (!options.time_column) {
    RefuseDependentOptions(options, "--time-column",
                           {"time_format", "since", "until", "validation_after", "half_life"});
  }
  const TimeParser validated_parser(options.time_format);
  TimeWindow::FromOptions(options);
  ParseHalfLife(options);
  if (options.separator) ValidateSeparator(GetSeparator(options));
  ValidateRatingsInput(options);
  if (options.exclude_user_file) ValidateLocation(*options.exclude_user_file);
  for (const std::string& input : options.user_groups) {
    if (IsSyntheticInput(input)) {
      ValidateSyntheticInput(input, GetUserGroupOptions(options));
    } else {
      ValidateLocation(input);
    }
  }
}

InputOptions GetRatingsOptions(const InputOptions& options) {
  const RatingsInput& ratings = options.ratings;
  InputOptions result = {.inputs = ratings.inputs,
                         .user_column = ratings.user_column,
                         .item_column = ratings.item_column,
                         .value_column = ratings.value_column,
                         .time_format = ratings.time_format,
                         .separator = ratings.separator,
                         .quoting = ratings.quoting,
                         .has_header = ratings.has_header,
                         .has_literal_ids = options.has_literal_ids,
                         .max_skipped_rows = options.max_skipped_rows};
  if (ratings.time_column == "none") return result;
  result.time_column = ratings.time_column;
  if (!ratings.time_column && !DescribeTimeOptions(options).empty()) {
    result.time_column = options.time_column;
    if (!ratings.time_format) result.time_format = options.time_format;
  }
  result.since = options.since;
  result.until = options.until;
  result.validation_after = options.validation_after;
  return result;
}

InputOptions GetUserGroupOptions(const InputOptions& options) {
  // A skipped row would lift its user's restriction, so max_skipped_rows does not apply.
  InputOptions result = {.inputs = options.user_groups,
                         .item_column = "group",
                         .has_literal_ids = options.has_literal_ids,
                         .is_value_optional = true,
                         .table = TableKind::kUserGroups};
  if (options.user_column && !IsColumnIndex(*options.user_column))
    result.user_column = options.user_column;
  if (options.quoting == Quoting::kBackslash) result.quoting = options.quoting;
  return result;
}

void RunWithTableErrors(TableKind table, const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    const bool has_users = table == TableKind::kUserGroups;
    const std::string_view option = has_users ? "--user-groups" : "--group-items";
    std::string_view message = error.what();
    if (error.GetCode() != ErrorCode::kInvalidInput || message.starts_with(option)) throw;
    message = message.substr(0, std::min(message.find(". Set --"), message.find("; set --")));
    throw Error(
        error.GetCode(), "{}, a table with the columns {}: {}", option,
        has_users ? "user_id and group" : "group and item_id",
        absl::StrReplaceAll(message, {{has_users ? "the item id" : "the user id", "the group"}}));
  }
}

std::string RenameToRatingsOptions(const std::string& message) {
  return absl::StrReplaceAll(message, {{"--user-column", "--ratings-user-column"},
                                       {"--item-column", "--ratings-item-column"},
                                       {"--value-column", "--ratings-value-column"},
                                       {"--time-column to", "--ratings-time-column to none,"},
                                       {"--time-", "--ratings-time-"},
                                       {"--separator", "--ratings-separator"},
                                       {"--header", "--ratings-header"},
                                       {"--no-header", "--no-ratings-header"},
                                       {"--quoting", "--ratings-quoting"}});
}

void RunWithRatingsOptionNames(const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    const std::string message = RenameToRatingsOptions(error.what());
    if (message == error.what()) throw;
    throw Error(error.GetCode(), "{}", message);
  }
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
  if (auto& file = options.exclude_user_file) file = MakeSharedListLocation(*file);
  for (auto* inputs : {&options.inputs, &options.validation_inputs, &options.ratings.inputs,
                       &options.user_groups}) {
    for (std::string& input : *inputs) {
      if (!IsSyntheticInput(input) && !IsS3Location(input)) {
        input = std::filesystem::absolute(input);
      }
    }
  }
}

void to_json(Json& json, const InputOptions& options) {
  json = Json::object();
  VisitFields(options, [&](const char* key, const auto& field) {
    if (Json value = WriteJsonField(field); !value.is_null()) json[key] = std::move(value);
  });
  // A request that predates these options keeps its digest, so it can be repeated after an upgrade.
  if (options.min_user_pairs == 0) json.erase("min_user_pairs");
  if (options.min_item_pairs == 0) json.erase("min_item_pairs");
  if (!options.has_literal_ids) json.erase("literal_ids");
  if (options.ratings.inputs.empty()) json.erase("with_ratings");
  if (options.user_groups.empty()) json.erase("user_groups");
}

void from_json(const Json& json, InputOptions& options) {
  ReadJsonFields(json, "input option", [&](const auto& visit) { VisitFields(options, visit); });
}

}  // namespace dsgd
