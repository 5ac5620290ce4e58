#include "model/report_statistics.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>
#include <vector>

#include "base/validation.h"
#include "model/ranking.h"
#include "model/refit.h"
#include "model/rows/row_scorer.h"
#include "model/schedule/statistics.h"
#include "model/validation/top_items.h"

namespace dsgd {
namespace {

// The sums of one group in Statistics::group_errors.
enum ErrorField : uint8_t {
  kUserCount,
  kPairCount,
  kSecondPowers,
  kFourthPowers,
  kErrorFieldCount
};

// It keeps a few absurd errors from overflowing the sum, which only the standard error uses.
constexpr double kMaxFourthPower = 1e4;

Buffer ReadRankedUsers(const proto::model::Statistics& statistics) {
  return Buffer::CopyFrom(statistics.ranked_users());
}

}  // namespace

void AddGroupErrors(const KernelParameters& parameters, const StripeData& stripe,
                    std::span<const BlockEntry> block, const std::byte* user_rows,
                    const std::byte* item_rows, std::span<ErrorPowers> groups) {
  const auto user_groups = stripe.user_groups.AsSpan<GroupIndex>();
  RowScorer scorer(RowLayout(parameters.rank), user_rows, item_rows);
  VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
    const double error = scorer.ComputeScore(user, item) -
                         (value - parameters.value_offset) * parameters.value_multiplier;
    const double square = error * error;
    groups[user_groups[user]].second += square;
    groups[user_groups[user]].fourth += std::min(square * square, kMaxFourthPower);
  });
}

void WriteGroupErrors(const StripeData& stripe, std::span<const ErrorPowers> groups,
                      proto::model::Statistics& statistics) {
  std::vector<int64_t> sums(groups.size() * kErrorFieldCount);
  for (size_t group = 0; group < groups.size(); ++group) {
    sums[group * kErrorFieldCount + kSecondPowers] = ToFixedPoint(groups[group].second);
    sums[group * kErrorFieldCount + kFourthPowers] = ToFixedPoint(groups[group].fourth);
  }
  const auto user_groups = stripe.user_groups.AsSpan<GroupIndex>();
  std::vector<bool> is_counted(user_groups.size());
  stripe.validation.VisitAllRatings([&](uint32_t, uint32_t user, float) {
    const size_t first = size_t{user_groups[user]} * kErrorFieldCount;
    ++sums[first + kPairCount];
    sums[first + kUserCount] += is_counted[user] ? 0 : 1;
    is_counted[user] = true;
  });
  statistics.mutable_group_errors()->Assign(sums.begin(), sums.end());
}

void MergeRankedUsers(const proto::model::Statistics& addend, proto::model::Statistics& sum) {
  if (addend.ranked_users().empty()) return;
  const Buffer added = ReadRankedUsers(addend);
  const Buffer previous = ReadRankedUsers(sum);
  std::vector<RankedUser> users;
  std::ranges::merge(added.AsSpan<RankedUser>(), previous.AsSpan<RankedUser>(),
                     std::back_inserter(users), {}, &RankedUser::slot, &RankedUser::slot);
  sum.set_ranked_users(Buffer::FromVector(std::move(users)).AsText());
}

ValidationReport SummarizeGroupErrors(const DatasetSummary& summary, std::span<const int64_t> sums,
                                      double value_scale) {
  RequireValid(sums.size() == (summary.groups.size() + 1) * kErrorFieldCount, "pass statistics",
               "number of groups");
  ValidationReport report;
  for (const GroupCounts& group : summary.groups) {
    const ErrorSums errors = {
        static_cast<uint64_t>(sums[kUserCount]), static_cast<uint64_t>(sums[kPairCount]),
        FromFixedPoint(sums[kSecondPowers]), FromFixedPoint(sums[kFourthPowers])};
    report.groups.push_back(SummarizeErrors(group.name, errors, value_scale));
    sums = sums.subspan(kErrorFieldCount);
  }
  return report;
}

ValidationReport SummarizeRankedUsers(const DatasetSummary& summary,
                                      const proto::model::SampledUsers& sample,
                                      const proto::model::Statistics& statistics,
                                      int exponent_index) {
  std::vector<RankingHits> hits =
      ListHits(sample, statistics, Relevance::kAllItems, exponent_index);
  std::vector<RankingHits> new_item_hits =
      ListHits(sample, statistics, Relevance::kNewItems, exponent_index);
  std::vector<UserHits> users;
  const Buffer ranked_users = ReadRankedUsers(statistics);
  for (const RankedUser& user : ranked_users.AsSpan<RankedUser>()) {
    RankingHits chart_hits{.relevant_count = hits.at(user.slot).relevant_count};
    for (size_t position = 0; position < kRecallCutoff; ++position) {
      if ((user.chart_hit_mask >> position & 1) != 0) chart_hits.positions.push_back(position);
    }
    users.push_back({user.group, user.slot < summary.sampled_user_count, user.training_count,
                     std::move(hits[user.slot]), std::move(new_item_hits.at(user.slot)),
                     std::move(chart_hits)});
  }
  std::vector<std::string> names;
  std::ranges::transform(summary.groups, std::back_inserter(names), &GroupCounts::name);
  ValidationReport report = SummarizeRankings(users, {{kNdcgCutoff}, {kRecallCutoff}}, names);
  report.ranking->catalog_coverage =
      static_cast<double>(
          CountRecommendedItems(statistics, exponent_index, sample.trend_exponents_size())) /
      static_cast<double>(ExcludeRefitRows(summary).item_count);
  return report;
}

}  // namespace dsgd
