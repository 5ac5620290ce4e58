#include "scoring/validation_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

namespace dsgd {
namespace {

using UserList = std::vector<const UserHits*>;

double ComputeMeanError(double sum, double squared_sum, double value_count, double user_count) {
  const double mean = sum / value_count;
  const double variance = std::max(squared_sum / value_count - mean * mean, 0.0);
  return std::sqrt(variance / std::max(user_count - 1, 1.0));
}

GroupMetrics SummarizeGroupRankings(const std::string& name, const UserList& users,
                                    const RankingCutoffs& cutoffs) {
  if (users.empty()) return {name};
  double sum = 0;
  double squared_sum = 0;
  for (const UserHits* user : users) {
    const double ndcg = user->model.ComputeNdcg(cutoffs.ndcg.front());
    sum += ndcg;
    squared_sum += ndcg * ndcg;
  }
  const auto count = static_cast<double>(users.size());
  return {name, users.size(), AverageRankings(users, &UserHits::model, cutoffs),
          ComputeMeanError(sum, squared_sum, count, count),
          AverageRankings(users, &UserHits::recent_popularity, cutoffs)};
}

// Returns the first quartile of the users' training pair counts.
uint64_t FindMaxLightUserPairs(UserList users) {
  const auto quartile = users.begin() + (std::ssize(users) - 1) / 4;
  std::ranges::nth_element(users, quartile, {}, &UserHits::training_pair_count);
  return (*quartile)->training_pair_count;
}

SliceMetrics SummarizeSlice(UserList users, RankingHits UserHits::* ranking,
                            const RankingCutoffs& cutoffs, uint64_t max_pair_count = UINT64_MAX) {
  std::erase_if(users, [&](const UserHits* user) {
    return user->training_pair_count > max_pair_count || (user->*ranking).relevant_count == 0;
  });
  return {users.size(), AverageRankings(users, ranking, cutoffs)};
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SliceMetrics, user_count, validation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupMetrics, name, validation_user_count,
                                                validation, standard_error, recent_popularity)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RankingDetails, recent_popularity, light_users,
                                   max_light_user_pairs, new_items, catalog_coverage)

void to_json(Json& json, const ValidationReport& report) {
  json = report.ranking ? Json(*report.ranking) : Json::object();
  for (const GroupMetrics& group : report.groups) {
    Json& entry = json["groups"].emplace_back(group);
    if (!report.ranking) entry.erase("recent_popularity");
  }
}

void from_json(const Json& json, ValidationReport& report) {
  report = {.groups = json.value("groups", std::vector<GroupMetrics>())};
  if (json.contains("light_users")) json.get_to(report.ranking.emplace());
}

Metrics AverageRankings(std::span<const UserHits* const> users, RankingHits UserHits::* ranking,
                        const RankingCutoffs& cutoffs) {
  if (users.empty()) return {};
  Metrics metrics;
  const auto add_metric = [&](const char* name, uint32_t cutoff, auto compute_metric) {
    double sum = 0;
    for (const UserHits* user : users) sum += ((user->*ranking).*compute_metric)(cutoff);
    metrics[fmt::format("{}_at_{}", name, cutoff)] = sum / static_cast<double>(users.size());
  };
  for (const uint32_t cutoff : cutoffs.ndcg) add_metric("ndcg", cutoff, &RankingHits::ComputeNdcg);
  for (const uint32_t cutoff : cutoffs.recall)
    add_metric("recall", cutoff, &RankingHits::ComputeRecall);
  return metrics;
}

ValidationReport SummarizeRankings(std::span<const UserHits> users, const RankingCutoffs& cutoffs,
                                   std::span<const std::string> group_names) {
  UserList uniform_users;
  std::vector<UserList> group_users(group_names.size() + 1);
  for (const UserHits& user : users) {
    if (user.is_uniform_sample) uniform_users.push_back(&user);
    group_users.at(user.group).push_back(&user);
  }
  const uint64_t max_light_pairs = FindMaxLightUserPairs(uniform_users);
  ValidationReport report{RankingDetails{
      .recent_popularity = AverageRankings(uniform_users, &UserHits::recent_popularity, cutoffs),
      .light_users = SummarizeSlice(uniform_users, &UserHits::model, cutoffs, max_light_pairs),
      .max_light_user_pairs = max_light_pairs,
      .new_items = SummarizeSlice(uniform_users, &UserHits::new_items, cutoffs)}};
  for (size_t group = 0; group < group_names.size(); ++group) {
    report.groups.push_back(
        SummarizeGroupRankings(group_names[group], group_users[group], cutoffs));
  }
  return report;
}

GroupMetrics SummarizeErrors(std::string name, const ErrorSums& errors, double scale) {
  if (errors.pair_count == 0) return {std::move(name)};
  const auto pair_count = static_cast<double>(errors.pair_count);
  const double rmse = std::sqrt(errors.second_powers / pair_count);
  const double mean_error = ComputeMeanError(errors.second_powers, errors.fourth_powers, pair_count,
                                             static_cast<double>(errors.user_count));
  return {std::move(name),
          errors.user_count,
          {{"rmse", rmse * scale}},
          rmse > 0 ? mean_error / (2 * rmse) * scale : 0};
}

}  // namespace dsgd
