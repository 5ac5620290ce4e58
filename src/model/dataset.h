// The ratings in the form that ingest produces and training reads.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/id.h"
#include "base/json.h"
#include "model/blocks/block_table.h"
#include "model/input_columns.h"
#include "model/options.h"
#include "model/user_groups.h"

namespace dsgd {

// Row counts by UTC date, such as "2027-01-31". Days far from the end of the log are summed under
// the two keys below.
using DayCounts = std::map<std::string, uint64_t>;
inline constexpr const char* kEarlierDaysKey = "earlier";
inline constexpr const char* kLaterDaysKey = "later";

// With TrainingOptions::refit: the statistics of the training and held-out pairs together.
struct RefitSummary {
  uint64_t new_user_count = 0;  // Rows that have only held-out pairs.
  uint64_t new_item_count = 0;
  uint64_t changed_pair_count = 0;  // Those of StripeData::refit.
  uint64_t training_count = 0;      // This and the following are as in DatasetSummary.
  double value_mean = 0;
  double value_stddev = 0;
  double mean_sqrt_user_ratings = 0;
  double weighted_item_ratings = 0;
};

// Global statistics, identical on every node. All but the columns, the id types, the warnings,
// input_row_count and skipped_row_count are functions of the options and the multiset of ratings.
struct DatasetSummary {
  uint32_t grid_size = 0;
  uint64_t input_row_count = 0;
  uint64_t skipped_row_count = 0;
  uint64_t duplicate_count = 0;  // Rows merged into another row of the same pair.
  uint64_t rating_count = 0;     // Distinct pairs in the input, held-out ones included.
  uint64_t training_count = 0;   // Distinct pairs that are trained.
  uint64_t validation_count = 0;
  uint64_t unknown_validation_count = 0;           // Dropped: the user or the item has no row.
  uint64_t overlapping_validation_pair_count = 0;  // Dropped: also a training pair.
  // With InputOptions::exclude_user_file: its users that have a row. The counts of rows include
  // those.
  std::optional<uint64_t> excluded_user_count;
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  uint32_t head_item_count = 0;     // 0 unless the dataset has a core (model/core/core_sample.h).
  uint32_t sampled_user_count = 0;  // Users whose ranking is evaluated (plays with validation).
  double value_mean = 0;            // Of the stored training values; for a dislike, its magnitude.
  double value_stddev = 0;
  float min_value = 0;
  float max_value = 0;
  uint64_t clipped_value_count = 0;  // Outliers, which are stored as min_value or max_value.
  float farthest_clipped_value = 0;
  double mean_sqrt_user_ratings = 0;  // Mean over users of sqrt(training rating count).
  double weighted_item_ratings = 0;   // Mean over training ratings of their item's rating count.
  uint64_t largest_block_ratings = 0;
  uint64_t forced_block_ratings = 0;  // What the heaviest row and sampling noise force.
  IdType user_id_type = IdType::kInt64;
  IdType item_id_type = IdType::kInt64;
  uint64_t user_text_bytes = 0;  // Of all ids that are not integers.
  uint64_t item_text_bytes = 0;
  bool has_zero_fraction_items = false;  // Such as 7.0. Up to release 0.6.0, any text id sets it.
  uint64_t small_value_count = 0;        // Training values as in IsSmallValue (ingest/job_size.h).
  InputColumns columns;
  std::vector<std::string> input_warnings;
  uint64_t dislike_count = 0;       // Among the training pairs.
  bool has_rating_weights = false;  // The training values are as in model/blocks/weighted_value.h.
  DayCounts rows_per_day;           // Of InputOptions::inputs. Empty without a time column.
  DayCounts ratings_per_day;        // Of InputOptions::ratings.
  std::optional<RefitSummary> refit;
  // In microseconds since 1970, if all such rows have a time. The second is of the trained rows.
  std::optional<int64_t> first_validation_time;
  std::optional<int64_t> last_row_time;
  bool has_validation_time = false;  // InputOptions::validation_after is set.
  uint64_t clipped_validation_count = 0;
  HeldOutCounts held_out;           // All 0 up to release 0.6.0.
  std::vector<GroupCounts> groups;  // By GroupIndex. Empty without InputOptions::user_groups.
  // The further ranked users of small groups. Their slots follow those of sampled_user_count.
  uint32_t group_sample_count = 0;
  std::string pair_sample;  // See gate/pair_sample.h. Empty before release 0.6.0.
  // The same for the pairs that only held-out rows have, where pair_sample does not show whether
  // they were trained: with a refit and validation inputs, or a validation time and no refit.
  std::string held_out_pair_sample;
  // The share of the users in a sampled holdout (model/held_out_users.h), or 0 without one. With
  // one, `refit` is empty, and the statistics above include the later rows of the other users.
  double holdout_user_fraction = 0;
  bool has_trends = false;  // It is a log of plays whose end is set (model/trends/item_trend.h).
};

void to_json(Json& json, const DatasetSummary& summary);
void from_json(const Json& json, DatasetSummary& summary);

// See model/sampled_users.h.
struct SampledUser {
  uint32_t slot;
  uint32_t user;  // Index in the stripe.
};

// What the report of a ranking needs to know about a sampled user.
struct RankedUser {
  uint32_t slot;
  uint32_t group;  // A GroupIndex.
  uint32_t training_count;
  // Bit p is set if the user's ranking by recent popularity has a validation item at position p.
  uint32_t chart_hit_mask;
};

// A training or validation pair of a sampled user.
struct SampledPair {
  uint64_t GetKey() const { return uint64_t{slot} << 32 | item; }

  uint32_t slot;
  uint32_t item;  // Index in the whole column.
  uint16_t is_validation;
  // Set on a pair that counts as a training pair, but that the validated rows have not trained on
  // (ingest/shuffle/holdout_sample.h).
  uint16_t is_compared = 0;
  float value = 0;  // The stored value of a validation pair.
};

// A head item whose row visits the segment.
struct HeadStop {
  uint32_t column;
  uint32_t item;        // As in the blocks of that column.
  uint32_t head_index;  // Its position among all head items, in (hash, id) order.
};

// The immutable data of stripe `index` and of its home column, which has the same index.
struct StripeData {
  uint32_t index = 0;
  uint64_t training_count = 0;
  Buffer user_ids;            // An encoded IdColumn, by user index.
  Buffer user_rating_counts;  // uint64_t[]: training ratings of each user.
  Buffer item_ids;            // An encoded IdColumn: every item of the home column.
  Buffer item_rating_counts;  // uint64_t[]: training ratings of each item, over all stripes.
  BlockTable training;
  BlockTable validation;
  Buffer sampled_users;  // SampledUser[], by slot.
  Buffer sampled_pairs;  // SampledPair[] whose item is in the home column, by (slot, item).
  Buffer ranked_users;   // RankedUser[], like sampled_users. Only for plays.
  Buffer new_items;      // uint32_t[]: the home column's new items (model/recent_popularity.h).
  Buffer item_trends;    // ItemTrend[], by item. Empty unless DatasetSummary::has_trends.
  Buffer user_groups;    // GroupIndex[], by user index. Empty if the job has no groups.
  // The rows of a warm start or checkpoint, as a shard (model/shard.h) whose ids are a subsequence
  // of this stripe's user ids and item ids. Empty if training starts from random rows.
  Buffer initial_shard;
  // The rows of the model that the job is compared with, as shards whose ids are a subsequence of
  // the sampled users' ids, by slot, and of the item ids. Empty if there is none.
  Buffer previous_user_shard;
  Buffer previous_item_shard;
  Buffer head_stops;  // HeadStop[], by (column, item). The stripes of a segment share it.
  Buffer core;        // An encoded CoreDataset, in the last stripe of the grid only.
  // Only for a refit: the pairs that it adds to `training` or whose values it replaces, and the
  // rating counts after that.
  BlockTable refit;
  Buffer refit_user_rating_counts;
  Buffer refit_item_rating_counts;
  // With SegmentData::keeps_known_items: the known pairs that `training` lacks, with the value 0.
  BlockTable untrained;
  // Only with a previous model: like sampled_pairs, for the pairs that its model trained on.
  Buffer previous_pairs;
  // The items of a warm start's initial_shard. They stay until the end, also after a checkpoint.
  Buffer alignment_shard;
  // Only with a sampled holdout. `refit` and refit_user_rating_counts then have all pairs of these
  // users, who are numbered by their position here.
  Buffer held_out_users;              // uint32_t[]: ascending user indices.
  Buffer earlier_item_rating_counts;  // uint64_t[]: without any user's held-out rows.
  BlockTable compared;                // Only during ingest.

  size_t GetUserCount() const { return user_rating_counts.size() / sizeof(uint64_t); }
  size_t GetItemCount() const { return item_rating_counts.size() / sizeof(uint64_t); }
};

}  // namespace dsgd
