// What a validation reports besides its overall metrics. A job and `dsgd evaluate` both compute it
// here, and docs/cli.md defines its fields.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/json.h"
#include "scoring/metrics.h"

namespace dsgd {

// Validation metrics by name, such as "rmse" or "ndcg_at_10". Empty without validation data.
using Metrics = std::map<std::string, double>;

struct GroupMetrics {
  std::string name;
  uint64_t validation_user_count = 0;
  Metrics validation;
  double standard_error = 0;  // Of the RMSE, or of the NDCG at the first cutoff.
  Metrics recent_popularity;
};

// The metrics of some of the validation pairs.
struct SliceMetrics {
  uint64_t user_count = 0;
  Metrics validation;
};

struct RankingDetails {
  Metrics recent_popularity;
  SliceMetrics light_users;
  uint64_t max_light_user_pairs = 0;
  SliceMetrics new_items;
  double catalog_coverage = 0;
};

struct ValidationReport {
  std::optional<RankingDetails> ranking;  // For plays.
  std::vector<GroupMetrics> groups;       // By group index.
};

// The fields are keys of a larger object. from_json accepts one that has none of them.
void to_json(Json& json, const ValidationReport& report);
void from_json(const Json& json, ValidationReport& report);

// The rankings of one user, who has at least one validation pair.
struct UserHits {
  uint32_t group = 0;  // The number of groups, for a user without one.
  // If false, the user was sampled only because its group is small, and counts only there.
  bool is_uniform_sample = true;
  uint64_t training_pair_count = 0;
  RankingHits model;
  RankingHits new_items;  // The same ranking, in which only the new items are relevant.
  RankingHits recent_popularity;
  RankingHits popularity;  // SummarizeRankings does not use it.
};

struct RankingCutoffs {
  std::vector<uint32_t> ndcg;  // Not empty.
  std::vector<uint32_t> recall;
};

// Returns the mean metrics of the `ranking` of `users`, which may be empty.
Metrics AverageRankings(std::span<const UserHits* const> users, RankingHits UserHits::* ranking,
                        const RankingCutoffs& cutoffs);

// Some of `users` must be in the uniform sample. catalog_coverage is left to the caller.
ValidationReport SummarizeRankings(std::span<const UserHits> users, const RankingCutoffs& cutoffs,
                                   std::span<const std::string> group_names);

// Sums over the validation pairs of one group.
struct ErrorSums {
  uint64_t user_count = 0;
  uint64_t pair_count = 0;
  double second_powers = 0;
  double fourth_powers = 0;
};

// The errors are in units of `scale`. The standard error assumes that all pairs of a user have the
// same error, so it is an upper bound.
GroupMetrics SummarizeErrors(std::string name, const ErrorSums& errors, double scale);

}  // namespace dsgd
