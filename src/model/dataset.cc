#include "model/dataset.h"

#include <nlohmann/json.hpp>

namespace dsgd {

NLOHMANN_JSON_SERIALIZE_ENUM(IdType, {{IdType::kInt64, "int64"},
                                      {IdType::kUint64, "uint64"},
                                      {IdType::kString, "string"}})

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RefitSummary, new_user_count, new_item_count, changed_pair_count,
                                   training_count, value_mean, value_stddev, mean_sqrt_user_ratings,
                                   weighted_item_ratings)

#define DSGD_SUMMARY_FIELDS                                                                     \
  grid_size, input_row_count, skipped_row_count, duplicate_count, rating_count, training_count, \
      validation_count, unknown_validation_count, user_count, item_count, sampled_user_count,   \
      value_mean, value_stddev, mean_sqrt_user_ratings, weighted_item_ratings,                  \
      largest_block_ratings, forced_block_ratings, user_id_type, item_id_type

// Earlier releases did not store these.
#define DSGD_OPTIONAL_SUMMARY_FIELDS                                                       \
  overlapping_validation_pair_count, min_value, max_value, clipped_value_count,            \
      farthest_clipped_value, head_item_count, columns, input_warnings, dislike_count,     \
      has_rating_weights, rows_per_day, ratings_per_day, user_text_bytes, item_text_bytes, \
      small_value_count, has_validation_time, clipped_validation_count, pair_sample, held_out

#define DSGD_NULLABLE_SUMMARY_FIELDS \
  excluded_user_count, refit, first_validation_time, last_row_time

void to_json(Json& json, const DatasetSummary& summary) {
#define DSGD_WRITE_FIELD(field) json[#field] = summary.field;
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(DSGD_WRITE_FIELD, DSGD_SUMMARY_FIELDS))
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(DSGD_WRITE_FIELD, DSGD_OPTIONAL_SUMMARY_FIELDS))
  if (!summary.groups.empty())
    json.update({{"groups", summary.groups}, {"group_sample_count", summary.group_sample_count}});
  if (summary.holdout_user_fraction > 0) DSGD_WRITE_FIELD(holdout_user_fraction)
  if (summary.item_text_bytes > 0) DSGD_WRITE_FIELD(has_zero_fraction_items)
  if (!summary.held_out_pair_sample.empty()) DSGD_WRITE_FIELD(held_out_pair_sample)
  if (summary.has_trends) DSGD_WRITE_FIELD(has_trends)
#define DSGD_WRITE_IF_SET(field) \
  if (summary.field) json[#field] = *summary.field;
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(DSGD_WRITE_IF_SET, DSGD_NULLABLE_SUMMARY_FIELDS))
}

void from_json(const Json& json, DatasetSummary& summary) {
#define DSGD_READ_FIELD(field) json.at(#field).get_to(summary.field);
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(DSGD_READ_FIELD, DSGD_SUMMARY_FIELDS))
#define DSGD_READ_OPTIONAL_FIELD(field) summary.field = json.value(#field, summary.field);
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(DSGD_READ_OPTIONAL_FIELD, DSGD_OPTIONAL_SUMMARY_FIELDS))
  DSGD_READ_OPTIONAL_FIELD(groups)
  DSGD_READ_OPTIONAL_FIELD(group_sample_count)
  DSGD_READ_OPTIONAL_FIELD(holdout_user_fraction)
  DSGD_READ_OPTIONAL_FIELD(has_trends)
  DSGD_READ_OPTIONAL_FIELD(held_out_pair_sample)
  summary.has_zero_fraction_items =
      json.value("has_zero_fraction_items", summary.item_text_bytes > 0);
#define DSGD_READ_IF_SET(field) \
  if (json.contains(#field)) json[#field].get_to(summary.field.emplace());
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(DSGD_READ_IF_SET, DSGD_NULLABLE_SUMMARY_FIELDS))
}

}  // namespace dsgd
