#include "ingest/shuffle/totals.h"

#include <algorithm>
#include <vector>

#include "ingest/cache/cell_pools.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/charts.h"
#include "ingest/shuffle/group_counts.h"
#include "ingest/shuffle/head_selector.h"
#include "ingest/shuffle/outliers.h"
#include "ingest/shuffle/partitioner.h"
#include "ingest/shuffle/refit_statistics.h"
#include "ingest/shuffle/time_histogram.h"
#include "ingest/shuffle/value_statistics.h"
#include "model/refit.h"

namespace dsgd::shuffle {

using proto::ingest::StripeStatistics;

void MergeTotals(const Totals& totals, Totals& sum) {
  if (totals.has_first_validation_time() &&
      (!sum.has_first_validation_time() ||
       totals.first_validation_time() < sum.first_validation_time())) {
    sum.set_first_validation_time(totals.first_validation_time());
  }
  if (totals.has_last_row_time() &&
      (!sum.has_last_row_time() || totals.last_row_time() > sum.last_row_time())) {
    sum.set_last_row_time(totals.last_row_time());
  }
  sum.set_input_row_count(sum.input_row_count() + totals.input_row_count());
  sum.set_validation_row_count(sum.validation_row_count() + totals.validation_row_count());
  MergeSplitFacts(totals, sum);
  MergePartitionFacts(totals, sum);
  sum.set_rating_count(sum.rating_count() + totals.rating_count());
  sum.set_excluded_user_count(sum.excluded_user_count() + totals.excluded_user_count());
  sum.set_training_count(sum.training_count() + totals.training_count());
  sum.set_small_value_count(sum.small_value_count() + totals.small_value_count());
  sum.set_held_out_count(sum.held_out_count() + totals.held_out_count());
  sum.set_holdout_candidate_count(sum.holdout_candidate_count() + totals.holdout_candidate_count());
  sum.set_recency(sum.recency() + totals.recency());
  sum.set_later_pair_count(sum.later_pair_count() + totals.later_pair_count());
  sum.set_earlier_pair_count(sum.earlier_pair_count() + totals.earlier_pair_count());
  sum.set_has_validated_users(sum.has_validated_users() || totals.has_validated_users());
  sum.set_overlapping_validation_pair_count(sum.overlapping_validation_pair_count() +
                                            totals.overlapping_validation_pair_count());
  MergeTimeBins(totals.time_bins(), *sum.mutable_time_bins());
  MergeTimeBins(totals.day_bins(), *sum.mutable_day_bins());
  MergeTimeBins(totals.rating_day_bins(), *sum.mutable_rating_day_bins());
  if (totals.has_weights()) MergeRowWeights(totals.weights(), *sum.mutable_weights());
  MergeValueBins(totals.value_bins(), *sum.mutable_value_bins());
  MergeConcentrations(totals.concentrations(), *sum.mutable_concentrations());
  sum.mutable_stripes()->MergeFrom(totals.stripes());
  sum.mutable_unshared_buckets()->MergeFrom(totals.unshared_buckets());
  if (totals.has_validation_input_rows()) sum.set_has_validation_input_rows(true);
  if (!totals.held_out_pair_sample().empty()) {
    const PairSample sample =
        MergePairSamples(sum.held_out_pair_sample(), totals.held_out_pair_sample());
    sum.mutable_held_out_pair_sample()->Assign(sample.begin(), sample.end());
  }
  MergeGroupCounts(totals, sum);
  MergeCharts(totals.charts(), *sum.mutable_charts());
  MergeCountHistograms(totals.item_count_histogram(), *sum.mutable_item_count_histogram());
  sum.set_head_item_count(std::max(sum.head_item_count(), totals.head_item_count()));
  sum.mutable_sample_candidates()->MergeFrom(totals.sample_candidates());
  if (!totals.empty_previous_shard().empty()) {
    sum.set_empty_previous_shard(totals.empty_previous_shard());
  }
  sum.set_max_compared_user_hash(
      std::max(sum.max_compared_user_hash(), totals.max_compared_user_hash()));
  if (!totals.empty_alignment_shard().empty()) {
    sum.set_empty_alignment_shard(totals.empty_alignment_shard());
  }
  if (!totals.empty_initial_shard().empty()) {
    sum.set_empty_initial_shard(totals.empty_initial_shard());
  }
}

void CheckRowCounts(const Totals& totals, const InputColumns& columns, bool has_validation_time) {
  if (totals.input_row_count() == 0) {
    throw Error(
        ErrorCode::kInvalidInput, "the input is empty: it has no ratings{}",
        columns.time ? " that --since, --until and --validation-after leave for training" : "");
  }
  if (has_validation_time && totals.validation_row_count() == 0) {
    throw Error(ErrorCode::kInvalidInput,
                "--validation-after leaves no validation rows: all {} rows are earlier",
                totals.input_row_count());
  }
}

IdType ChooseIdType(Side side, const RowWeights& weights, const Totals& input_totals) {
  const bool is_users = side == Side::kUsers;
  if (weights.has_text_id() &&
      (is_users ? input_totals.has_float_users() : input_totals.has_float_items())) {
    throw Error(ErrorCode::kInvalidInput,
                "the {} ids include both numbers such as 13.0 and text, so it is ambiguous whether "
                "13.0 is 13; remove the fractions, or set --literal-ids if they are text",
                is_users ? "user" : "item");
  }
  const bool is_declared_as_string =
      is_users ? input_totals.has_string_users() : input_totals.has_string_items();
  if (is_declared_as_string || weights.has_text_id() ||
      (weights.has_negative_id() && weights.has_id_above_int64())) {
    return IdType::kString;
  }
  return weights.has_id_above_int64() ? IdType::kUint64 : IdType::kInt64;
}

void SummarizeStripes(const Totals& totals, DatasetSummary& summary) {
  std::vector<StripeStatistics> stripes(totals.stripes().begin(), totals.stripes().end());
  RequireValid(stripes.size() == summary.grid_size, kIngestSubject, "stripe count");
  std::ranges::sort(stripes, {}, &StripeStatistics::stripe);
  uint64_t count = 0;
  double root_sum = 0;
  double square_sum = 0;
  for (const StripeStatistics& stripe : stripes) {
    square_sum += stripe.squared_item_ratings_sum();
    count += stripe.training_count();
    root_sum += stripe.sqrt_user_ratings_sum();
    summary.validation_count += stripe.validation_count();
    summary.clipped_validation_count += stripe.clipped_validation_count();
    summary.largest_block_ratings =
        std::max(summary.largest_block_ratings, stripe.largest_block_ratings());
  }
  summary.head_item_count = totals.head_item_count();
  if (stripes.front().has_refit()) summary.refit = SummarizeRefit(stripes, summary.user_count);
  if (summary.holdout_user_fraction > 0) summary = GetPassSummary(summary, {.is_refit = true});
  RequireValid(count == summary.training_count, kIngestSubject, "training count");
  summary.mean_sqrt_user_ratings =
      root_sum / static_cast<double>(ExcludeRefitRows(summary).user_count);
  summary.weighted_item_ratings = square_sum / static_cast<double>(count);
}

}  // namespace dsgd::shuffle
