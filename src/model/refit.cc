#include "model/refit.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/proto.h"
#include "model/training.pb.h"

namespace dsgd {

bool IsRefit(const proto::model::Schedule& schedule) {
  return !schedule.history_before_refit().empty();
}

uint32_t CountScheduleEpochs(const proto::model::Schedule& schedule) {
  return std::max(schedule.epochs_planned(), schedule.refit_schedule_epoch_count());
}

TrainingOptions GetScheduleOptions(TrainingOptions options,
                                   const proto::model::Schedule& schedule) {
  if (!IsRefit(schedule)) return options;
  options.epochs = CountScheduleEpochs(schedule);
  if (schedule.has_refit_learning_rate()) options.learning_rate = schedule.refit_learning_rate();
  if (schedule.has_refit_regularization()) options.regularization = schedule.refit_regularization();
  options.initialization = Initialization::kRandom;
  options.early_stopping_epochs = 0;
  return options;
}

TrainingOptions GetPassOptions(const TrainingOptions& options, const PassSpec& spec) {
  return GetScheduleOptions(options, ParseProto<proto::model::Schedule>(spec.parameters));
}

DatasetSummary ExcludeRefitRows(DatasetSummary summary) {
  if (const auto refit = std::exchange(summary.refit, std::nullopt)) {
    summary.user_count -= refit->new_user_count;
    summary.item_count -= refit->new_item_count;
  }
  return summary;
}

DatasetSummary GetPassSummary(DatasetSummary summary, const PassSpec& spec) {
  if (!spec.is_refit) return summary;
  if (!summary.refit) {
    throw Error(ErrorCode::kCorruption,
                "pass {} has is_refit, but the dataset has no refit summary", spec.index);
  }
  const RefitSummary refit = *std::exchange(summary.refit, std::nullopt);
  summary.training_count = refit.training_count;
  summary.mean_sqrt_user_ratings = refit.mean_sqrt_user_ratings;
  summary.weighted_item_ratings = refit.weighted_item_ratings;
  summary.value_mean = refit.value_mean;
  summary.value_stddev = refit.value_stddev;
  return summary;
}

StripeData CreateRefitStripe(StripeData stripe) {
  stripe.user_rating_counts = stripe.refit_user_rating_counts;
  stripe.item_rating_counts = stripe.refit_item_rating_counts;
  return stripe;
}

std::vector<BlockEntry> MergeRefitBlock(const StripeData& stripe, uint32_t column,
                                        ItemInterval items) {
  const auto get_key = [](uint32_t item, uint32_t user) { return uint64_t{item} << 32 | user; };
  std::vector<std::pair<uint64_t, float>> changes;
  changes.reserve(stripe.refit.GetRatingCount(column) + 1);
  VisitRatings(stripe.refit.DecodeBlock(column, items),
               [&](uint32_t item, uint32_t user, float value) {
                 changes.emplace_back(get_key(item, user), value);
               });
  changes.emplace_back(UINT64_MAX, 0);  // A sentinel.
  const DecodedBlock training = stripe.training.DecodeBlock(column, items);
  std::vector<BlockEntry> merged(training.size() + 2 * changes.size());
  BlockWriter writer(merged.data());
  auto change = changes.begin();
  const auto append_change = [&] {
    const auto [key, value] = *change++;
    writer.Append(key >> 32, static_cast<uint32_t>(key), value);
  };
  VisitRatings(training, [&](uint32_t item, uint32_t user, float value) {
    while (change->first < get_key(item, user)) append_change();
    if (change->first == get_key(item, user)) return append_change();
    writer.Append(item, user, value);
  });
  while (change->first < UINT64_MAX) append_change();
  merged.resize(writer.GetEnd() - merged.data());
  return merged;
}

}  // namespace dsgd
