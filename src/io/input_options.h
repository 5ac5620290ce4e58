// Where a job's ratings are and how to read them.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/json.h"

namespace dsgd {

// How quotes are written in CSV: as in RFC 4180, as ordinary text, or escaped with a backslash.
enum class Quoting : uint8_t { kStandard, kNone, kBackslash };

// The tables that are read as an input. One column has the names of groups, and the other has ids.
enum class TableKind : uint8_t { kUserGroups, kGroupItems };

// Ratings that a job of plays reads as likes and dislikes (io/rated_source.h).
struct RatingsInput {
  std::vector<std::string> inputs;
  std::optional<double> neutral_rating;  // The default is 0.
  // These are as in InputOptions.
  std::optional<std::string> user_column;
  std::optional<std::string> item_column;
  std::optional<std::string> value_column;
  // The default is that of the plays, if an option needs times. With "none", all ratings are
  // training rows and do not age.
  std::optional<std::string> time_column;
  std::optional<std::string> time_format;
  std::optional<std::string> separator;
  std::optional<Quoting> quoting;
  std::optional<bool> has_header;
};

struct InputOptions {
  // Each is a file, a directory, an s3:// prefix or a synthetic: source.
  std::vector<std::string> inputs;
  std::vector<std::string> validation_inputs;
  // A column name or a 0-based index. For plays, the value column "none" makes every value 1.
  std::optional<std::string> user_column;
  std::optional<std::string> item_column;
  std::optional<std::string> value_column;
  // As the other columns, or the key of directories named KEY=VALUE.
  std::optional<std::string> time_column;
  // A unit such as "ms", or a strptime pattern. By default it is inferred.
  std::optional<std::string> time_format;
  // ISO 8601. All inputs keep only the rows with since <= time < until.
  std::optional<std::string> since;
  std::optional<std::string> until;
  // ISO 8601. The rows of `inputs` from this time on are validation rows.
  std::optional<std::string> validation_after;
  // A number and a unit, such as "30d". A training row's play count or weight halves with each
  // such interval of age; see ingest/shuffle/row_decay.h.
  std::optional<std::string> half_life;
  // Users with fewer distinct training pairs are dropped.
  uint64_t min_user_pairs = 0;
  // The same for items. Both sides are counted before either is dropped.
  uint64_t min_item_pairs = 0;
  // The CSV separator; see GetSeparator. By default it is inferred.
  std::optional<std::string> separator;
  // The default is kStandard, except that a quoted field must not span lines that look like rows.
  std::optional<Quoting> quoting;
  // Whether every CSV file has a header, or none has. By default it is inferred for each file.
  std::optional<bool> has_header;
  // Unquoted CSV ids are text as written: NA is not missing, 7.0 is not 7, and no row is a trailer.
  bool has_literal_ids = false;
  // The number of malformed rows that may be skipped before the job fails.
  uint64_t max_skipped_rows = 0;
  // The caller uses only the pairs, so a file needs no value column. It is not part of the JSON.
  bool is_value_optional = false;  // The values are not read either.
  // Set if the input is such a table. It is not part of the JSON. A null marker such as NA is text
  // there, and the user column of kUserGroups is user_column if it has that, and else user_id.
  std::optional<TableKind> table;
  RatingsInput ratings;
  // Tables with the columns user_id and group (model/user_groups.h).
  std::vector<std::string> user_groups;
  // A file of users (io/id_list.h) whose rows ingest drops, in every input.
  std::optional<std::string> exclude_user_file;

  bool HasValidationRows() const { return !validation_inputs.empty() || validation_after; }
};

// Throws kInvalidArgument if there is no input or one is malformed. It does no I/O.
void ValidateInputOptions(const InputOptions& options);

// Returns the options with which options.ratings is read, as an input of its own.
InputOptions GetRatingsOptions(const InputOptions& options);

// The same for options.user_groups. Its items are the names of the groups.
InputOptions GetUserGroupOptions(const InputOptions& options);

// Calls `function`. Its errors get the names of the table and its columns, and lose their advice on
// options, which apply to the ratings.
void RunWithTableErrors(TableKind table, const std::function<void()>& function);

// Returns `message` with its column options renamed to those of InputOptions::ratings.
std::string RenameToRatingsOptions(const std::string& message);
// Calls `function`, and renames the options in its errors.
void RunWithRatingsOptionNames(const std::function<void()>& function);

// Returns options.separator, which must be set, with "\t" and "tab" replaced by a tab.
std::string GetSeparator(const InputOptions& options);

// Returns those of since, until, validation_after and half_life that are set, for model.json.
std::map<std::string, std::string> DescribeTimeOptions(const InputOptions& options);

// Makes local paths absolute, so that they name the same files in another process.
void MakeInputPathsAbsolute(InputOptions& options);

// Keys are the names of the command-line options.
// from_json keeps defaults for missing keys and rejects unknown ones.
void to_json(Json& json, const InputOptions& options);
void from_json(const Json& json, InputOptions& options);

}  // namespace dsgd
