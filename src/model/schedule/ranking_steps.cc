#include "model/schedule/ranking_steps.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "model/ranking.h"
#include "model/refit.h"
#include "model/report_statistics.h"
#include "model/sampled_users.h"
#include "model/schedule/metric_peak.h"
#include "model/trends/exponent_choice.h"
#include "model/validation/popularity.h"

namespace dsgd {

namespace schema = proto::model;

void PlanRanking(const TrainingOptions& options, const DatasetSummary& summary,
                 const schema::Statistics& statistics, bool may_be_kept,
                 schema::Schedule& schedule) {
  schema::SampledUsers& users = *schedule.mutable_sampled_users();
  users = EncodeSampledUsers(RowLayout(options.rank), summary, statistics);
  BoundRatingCounts(statistics, users);
  if (IsRefit(schedule) || !may_be_kept)
    return users.add_trend_exponents(schedule.trend_exponent());
  for (const double exponent : ListTrendExponents(options, summary))
    users.add_trend_exponents(exponent);
  users.set_listed_user_count(CountRankedUsers(summary, /*may_be_kept=*/false));
}

bool IsScoringPairs(const schema::Schedule& schedule) {
  return schedule.sampled_users().user_count() > 0 && !schedule.sampled_users().has_scored_pairs();
}

void RecordScoredPairs(const DatasetSummary& summary, const schema::Statistics& statistics,
                       schema::Schedule& schedule) {
  SetScoredPairs(statistics, *schedule.mutable_sampled_users());
  schedule.mutable_sampled_users()->clear_min_rating_counts();
  if (!statistics.has_popularity()) return;
  *schedule.mutable_popularity() = ComputeRankingMetrics(
      ListPopularityHits(statistics.popularity()), summary.sampled_user_count);
}

schema::RankingMetrics RecordRanking(const TrainingOptions& options, const DatasetSummary& summary,
                                     const schema::Statistics& statistics,
                                     schema::Schedule& schedule) {
  const schema::SampledUsers& users = schedule.sampled_users();
  schedule.set_ranked_user_count(users.user_count());
  google::protobuf::RepeatedPtrField<schema::TrendRecord> records;
  const uint32_t uniform_user_count = std::min(users.user_count(), summary.sampled_user_count);
  std::vector<ExponentResult> results;
  for (int index = 0; index < users.trend_exponents_size(); ++index) {
    const std::vector<RankingHits> hits = ListHits(users, statistics, Relevance::kAllItems, index);
    schema::TrendRecord& record = *records.Add();
    record.set_exponent(users.trend_exponents(index));
    *record.mutable_ranking() = ComputeRankingMetrics(hits, uniform_user_count);
    results.push_back(
        {ComputeUserNdcgs(hits), record.ranking().ndcg_at_10(),
         ComputeRankingMetrics(ListHits(users, statistics, Relevance::kNewItems, index),
                               uniform_user_count)
             .ndcg_at_10()});
  }
  if (options.early_stopping_epochs == 0 && !IsRefit(schedule)) {
    const std::vector<float>& ndcgs = results.at(0).user_ndcgs;
    TrackMetricPeak({ndcgs.begin(), ndcgs.begin() + uniform_user_count},
                    CountRankedUsers(summary, /*may_be_kept=*/false), schedule);
  }
  const Buffer ranked_users = Buffer::CopyFrom(statistics.ranked_users());
  const int chosen =
      options.trend_exponent
          ? records.size() - 1
          : ChooseTrendExponent(results, ranked_users.AsSpan<RankedUser>(), uniform_user_count);
  const auto format_report = [&](int index) {
    return Json(SummarizeRankedUsers(summary, users, statistics, index)).dump();
  };
  if (!statistics.ranked_users().empty()) schedule.set_report_json(format_report(chosen));
  if (records.size() > 1) {
    schedule.set_trend_exponent(records[chosen].exponent());
    *schedule.mutable_trend_records() = records;
    schedule.set_report_without_trends_json(chosen > 0 ? format_report(0) : "");
  }
  return records.at(chosen).ranking();
}

}  // namespace dsgd
