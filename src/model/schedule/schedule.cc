#include "model/schedule/schedule.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/proto.h"
#include "model/comparison.h"
#include "model/linalg/alignment.h"
#include "model/linalg/basis.h"
#include "model/refit.h"
#include "model/report_statistics.h"
#include "model/schedule/early_stopping.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/item_affinity.h"
#include "model/schedule/mean_item.h"
#include "model/schedule/ranking_steps.h"
#include "model/schedule/statistics.h"
#include "model/schedule/warm_start.h"
#include "model/training.pb.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

// Rows of zeros have a training loss of 1. An epoch that is this much worse cannot be recovered...
constexpr double kMaxTrainingLoss = 100;
// ...and a model that is this much worse is useless.
constexpr double kMaxFinalTrainingLoss = 3;

bool HasValidation(const TrainingOptions& options, const DatasetSummary& summary) {
  return IsValidatedByRanking(options.objective) ? summary.sampled_user_count > 0
                                                 : summary.validation_count > 0;
}

int CountFinishedEpochs(const schema::Schedule& schedule) {
  return schedule.history_before_refit_size() + schedule.history_size();
}

constexpr std::array kCorePassKinds = {schema::PASS_KIND_TRAIN_CORE, schema::PASS_KIND_FIT_USERS};

// Returns PassSpec::initialization_pass.
uint32_t GetInitializationPass(schema::PassKind kind) {
  const auto* const position = std::ranges::find(kCorePassKinds, kind);
  return position == kCorePassKinds.end()
             ? 0
             : static_cast<uint32_t>(position - kCorePassKinds.begin()) + 1;
}

PassSpec CreatePass(const TrainingOptions& options, const DatasetSummary& summary, uint32_t index,
                    schema::PassKind kind, schema::Schedule& schedule) {
  schedule.set_kind(kind);
  const bool is_training = kind == schema::PASS_KIND_TRAIN;
  PassSpec spec{
      .index = index,
      .trained_epoch = is_training ? static_cast<uint32_t>(CountFinishedEpochs(schedule)) + 1 : 0,
      .rotates = is_training ||
                 (kind == schema::PASS_KIND_EVALUATE && !IsValidatedByRanking(options.objective)),
      .is_final = kind == schema::PASS_KIND_FINAL,
      .parameters = schedule.SerializeAsString(),
      .is_resumable = is_training && CountEpochsSinceBest(schedule) == 0,
      .initialization_pass = GetInitializationPass(kind),
      .is_refit = IsRefit(schedule),
      .ranks_items = kind == schema::PASS_KIND_EVALUATE &&
                     IsValidatedByRanking(options.objective) && HasValidation(options, summary)};
  if (!is_training) return spec;
  const EpochParameters epoch(GetScheduleOptions(options, schedule), GetPassSummary(summary, spec),
                              schedule);
  if (const auto& solver = epoch.GetPlan().solver) spec.solved_side = solver->side;
  return spec;
}

// Returns the start, epochs and learning rate of a refit. It repeats the `validated` schedule up to
// its best epoch. If it cannot start alike, it has at least the defaults of a cold start.
schema::Schedule PlanRefit(const TrainingOptions& options, const DatasetSummary& summary,
                           const schema::Schedule& validated) {
  schema::Schedule refit;
  const bool keeps_rows =
      validated.warm_start().starts_from_items() ||
      (StartsFromTrainedRows(validated) && MayRefitContinueTraining(options, summary));
  if (keeps_rows) {
    refit.set_has_core_start(validated.has_core_start());
    refit.set_core_training_loss(validated.core_training_loss());
  }
  if (validated.has_warm_start()) {
    *refit.mutable_warm_start() = validated.warm_start();
    if (!keeps_rows) refit.mutable_warm_start()->set_share(0);
  }
  const uint32_t epoch_count = validated.best_epoch() > 0
                                   ? static_cast<uint32_t>(validated.best_epoch())
                                   : validated.epochs_planned();
  if (keeps_rows || !StartsFromTrainedRows(validated)) {
    refit.set_epochs_planned(epoch_count);
    refit.set_refit_schedule_epoch_count(validated.epochs_planned());
    return refit;
  }
  const DefaultOptions defaults =
      GetDefinition(options.objective)
          .GetDefaultOptions(GetPassSummary(summary, {.is_refit = true}));
  refit.set_epochs_planned(std::max<uint32_t>(epoch_count, defaults.epochs));
  if (options.learning_rate && *options.learning_rate < defaults.learning_rate)
    refit.set_refit_learning_rate(defaults.learning_rate);
  // Neither smaller steps nor a few epochs from another model's rows validate a regularization.
  if ((refit.has_refit_learning_rate() || validated.warm_start().share() > 0) &&
      options.regularization > defaults.regularization) {
    refit.set_refit_regularization(defaults.regularization);
  }
  return refit;
}

// Plans the epochs from the start, and returns the kind of their first pass.
schema::PassKind StartSchedule(const TrainingOptions& options, const DatasetSummary& summary,
                               schema::Schedule& schedule) {
  const TrainingOptions resolved = ResolveOptions(options, summary, schedule.warm_start().share());
  schedule.set_epochs_planned(*resolved.epochs);
  schedule.clear_user_transform();
  schedule.clear_item_transform();
  schedule.clear_spectrum();
  schedule.clear_user_biases();
  schedule.clear_item_biases();
  schedule.set_has_core_start(resolved.initialization == Initialization::kCore);
  if (summary.refit)
    schedule.set_refit_epoch_count(PlanRefit(options, summary, schedule).epochs_planned());
  if (schedule.has_core_start()) return schema::PASS_KIND_TRAIN_CORE;
  const bool needs_basis =
      GetDefinition(options.objective).GetBasisRule(summary).precedes_first_epoch ||
      schedule.warm_start().share() > 0;
  return needs_basis ? schema::PASS_KIND_INITIALIZE : schema::PASS_KIND_TRAIN;
}

// Rejects values that cannot be ratings, and reports those that ingest has clipped.
void CheckValues(const TrainingOptions& options, const DatasetSummary& summary,
                 schema::Schedule& schedule) {
  if (!options.is_objective_explicit && summary.value_stddev == 0 && summary.training_count > 1) {
    throw Error(
        ErrorCode::kInvalidInput,
        "all {} values are {}, so the default objective, ratings, has nothing to learn; set "
        "objective to plays (--objective plays) to rank items by who used them",
        summary.training_count, static_cast<float>(summary.value_mean));
  }
  if (summary.clipped_value_count > 0) {
    schedule.add_warnings(fmt::format(
        "{} of {} training values, such as {}, are far outside the range of the others, and were "
        "clipped to it: {} to {}; if they are real, pass --outliers keep",
        summary.clipped_value_count, summary.training_count, summary.farthest_clipped_value,
        summary.min_value, summary.max_value));
  } else if (summary.clipped_validation_count > 0) {
    schedule.add_warnings(fmt::format(
        "{} held-out values are far outside the range of the training values, and were clipped to "
        "it: {} to {}; if they are real, pass --outliers keep",
        summary.clipped_validation_count, summary.min_value, summary.max_value));
  }
}

// Adds a warning if the final model is worse than a model that learns nothing.
void CheckBaseline(const TrainingOptions& options, schema::Schedule& schedule) {
  const schema::EpochRecord record = *GetBestSchedule(schedule).history().rbegin();
  std::string comparison;
  if (schedule.has_mean_rmse() && record.rmse() > schedule.mean_rmse()) {
    comparison = fmt::format("rmse {:.4g} is worse than the {:.4g} of predicting the mean",
                             record.rmse(), schedule.mean_rmse());
  } else if (record.ranking().ndcg_at_10() < schedule.popularity().ndcg_at_10()) {
    comparison = fmt::format("ndcg_at_10 {:.4g} is worse than the {:.4g} of ranking by popularity",
                             record.ranking().ndcg_at_10(), schedule.popularity().ndcg_at_10());
  } else {
    return;
  }
  std::vector<std::string_view> names;
  if (options.epochs) names.emplace_back("epochs");
  if (options.learning_rate) names.emplace_back("learning_rate");
  if (options.regularization) names.emplace_back("regularization");
  if (!names.empty()) comparison += fmt::format("; try the default {}", fmt::join(names, " and "));
  schedule.add_warnings("the validation " + comparison);
}

[[noreturn]] void ThrowDiverged(const TrainingOptions& options, const DatasetSummary& summary,
                                int epoch, const std::string& cause) {
  throw Error(ErrorCode::kDiverged,
              "training diverged in epoch {}: {}; use a learning_rate lower than {}", epoch, cause,
              *ResolveOptions(options, summary, 0).learning_rate);
}

void CheckLoss(const TrainingOptions& options, const DatasetSummary& summary,
               const schema::Schedule& schedule, double max_loss) {
  const double loss = schedule.history().rbegin()->training_loss();
  if (loss <= max_loss) return;
  ThrowDiverged(options, summary, CountFinishedEpochs(schedule),
                fmt::format("the training loss is {:.3g} times that of an untrained model", loss));
}

double ComputeMean(uint64_t fixed_point_sum, uint64_t count) {
  return FromFixedPoint(static_cast<int64_t>(fixed_point_sum)) /
         static_cast<double>(std::max<uint64_t>(count, 1));
}

// Adds what a pass has measured to the history.
void RecordMetrics(const TrainingOptions& options, const DatasetSummary& summary,
                   const schema::Statistics& statistics, schema::Schedule& schedule) {
  if (statistics.diverged_row_count() > 0 || statistics.training_error() == kMaxFixedPoint) {
    ThrowDiverged(options, summary, CountFinishedEpochs(schedule) + 1,
                  "factors or errors overflowed or are not finite");
  }
  if (schedule.kind() == schema::PASS_KIND_TRAIN) {
    schedule.add_history()->set_training_loss(
        ComputeMean(statistics.training_error(), summary.training_count));
    CheckLoss(options, summary, schedule, kMaxTrainingLoss);
  }
  const bool is_validated_epoch = schedule.kind() == schema::PASS_KIND_TRAIN && !IsRefit(schedule);
  if (!is_validated_epoch && schedule.kind() != schema::PASS_KIND_EVALUATE) return;
  schema::EpochRecord& record = IsRefit(schedule) ? *schedule.mutable_refit_validation()
                                                  : *schedule.mutable_history()->rbegin();
  if (!IsValidatedByRanking(options.objective) && HasValidation(options, summary)) {
    const auto to_rmse = [&](uint64_t error) {
      return std::sqrt(ComputeMean(error, summary.validation_count)) * schedule.value_scale();
    };
    if (statistics.validation_error() == kMaxFixedPoint) {
      throw Error(
          ErrorCode::kInvalidInput,
          "the validation rmse overflows, since held-out values are far outside the range of "
          "the training values: {} to {}",
          summary.min_value, summary.max_value);
    }
    record.set_rmse(to_rmse(statistics.validation_error()));
    if (statistics.has_mean_validation_error()) {
      schedule.set_mean_rmse(to_rmse(statistics.mean_validation_error()));
    }
  }
  if (schedule.sampled_users().has_scored_pairs())
    *record.mutable_ranking() = RecordRanking(options, summary, statistics, schedule);
  if (const auto& sums = statistics.group_errors(); !sums.empty())
    schedule.set_report_json(
        Json(SummarizeGroupErrors(summary, sums, schedule.value_scale())).dump());
}

bool HasNextEpoch(const TrainingOptions& options, const schema::Schedule& schedule) {
  if (static_cast<uint32_t>(schedule.history_size()) >= schedule.epochs_planned()) return false;
  return options.early_stopping_epochs == 0 ||
         CountEpochsSinceBest(schedule) < options.early_stopping_epochs;
}

// A ranking costs a tenth of an epoch, so the large jobs with a sampled holdout skip those of item
// epochs and of the first epoch. A warm night has a model only after its last epoch.
bool SkipsRanking(const DatasetSummary& summary, const schema::Schedule& schedule) {
  const auto epoch = static_cast<uint32_t>(schedule.history_size());
  if (schedule.warm_start().starts_from_items() && epoch < kEpochsFromItems) return true;
  return summary.holdout_user_fraction > 0 &&
         (epoch == 1 || (schedule.epochs_planned() - epoch) % 2 == 1);
}

// Returns the schedule of a refit, which keeps the results of `validated`.
schema::Schedule StartRefit(const TrainingOptions& options, const DatasetSummary& summary,
                            const schema::Schedule& validated) {
  schema::Schedule refit = PlanRefit(options, summary, validated);
  refit.set_value_scale(GetDefinition(options.objective)
                            .GetValueScale(GetPassSummary(summary, {.is_refit = true}))
                            .value_scale);
  *refit.mutable_history_before_refit() = validated.history();
  const double unit_ratio = validated.value_scale() / refit.value_scale();
  for (schema::EpochRecord& record : *refit.mutable_history_before_refit()) {
    record.set_training_loss(record.training_loss() * unit_ratio * unit_ratio);
  }
  refit.set_best_epoch_before_refit(validated.best_epoch());
  refit.set_had_core_start_before_refit(validated.has_core_start());
  *refit.mutable_warnings() = validated.warnings();
  refit.set_report_json(validated.report_json());
  if (validated.has_trend_exponent()) refit.set_trend_exponent(validated.trend_exponent());
  *refit.mutable_trend_records() = validated.trend_records();
  refit.set_report_without_trends_json(validated.report_without_trends_json());
  if (validated.has_popularity()) *refit.mutable_popularity() = validated.popularity();
  return refit;
}

// Returns the kind of the pass after schedule.kind(), and adds its input to `schedule`.
schema::PassKind PlanNextPass(const TrainingOptions& options, const DatasetSummary& summary,
                              const schema::Statistics& statistics, schema::Schedule& schedule) {
  const RowLayout layout(options.rank);
  const schema::PassKind finished = schedule.kind();
  const bool stops_early = options.early_stopping_epochs > 0 && !IsRefit(schedule);
  PlanBasisChange(layout, statistics, schedule);
  if (finished != schema::PASS_KIND_EVALUATE) RecordMeanItem(statistics, schedule);
  if (statistics.has_user_biases()) {
    *schedule.mutable_user_biases() = statistics.user_biases();
    *schedule.mutable_item_biases() = statistics.item_biases();
  }
  schedule.clear_sampled_users();
  schedule.clear_retained_share();
  schedule.clear_head();
  if (finished == schema::PASS_KIND_TRAIN_CORE) {
    *schedule.mutable_head() = statistics.head();
    *schedule.mutable_spectrum() = schedule.head().schedule().spectrum();
    const auto& core_history = schedule.head().schedule().history();
    if (core_history.empty()) throw Error(ErrorCode::kCorruption, "no stripe has trained the core");
    schedule.set_core_training_loss(core_history.rbegin()->training_loss());
    GetDefinition(options.objective)
        .AdoptCoreStatistics(Json::parse(schedule.head().summary_json()).get<DatasetSummary>(),
                             summary, schedule);
    return schema::PASS_KIND_FIT_USERS;
  }
  if (statistics.has_initial_errors() && DecideWarmShare(statistics, schedule)) {
    return StartSchedule(options, summary, schedule);
  }
  if (schedule.warm_start().starts_from_items()) {
    if (schedule.history().empty() && !IsRefit(schedule) &&
        !AcceptInitialItems(statistics, schedule)) {
      return StartSchedule(options, summary, schedule);
    }
    if (finished == schema::PASS_KIND_TRAIN && schedule.history_size() + 1 == kEpochsFromItems) {
      PlanAlignment(layout, statistics, schedule);
      return schema::PASS_KIND_RESTORE_DIRECTIONS;
    }
  }
  if (!statistics.affinity_sums().empty())
    schedule.set_item_affinity(ComputeItemAffinity(statistics).mean);
  if (stops_early && finished == schema::PASS_KIND_EVALUATE) UpdateBestEpoch(schedule);
  const bool has_next_epoch = HasNextEpoch(options, schedule);
  // The RMSE of a training pass lags the rows at its end, so it cannot select the best epoch.
  const bool evaluates_epoch =
      stops_early || (IsValidatedByRanking(options.objective) && !IsRefit(schedule) &&
                      !SkipsRanking(summary, schedule));
  // The pass after the last epoch of a sampled holdout also commits the copies of its users.
  if (finished == schema::PASS_KIND_TRAIN &&
      (HasValidation(options, summary) || summary.holdout_user_fraction > 0) &&
      (evaluates_epoch || !has_next_epoch)) {
    if (summary.sampled_user_count > 0)
      PlanRanking(options, summary, statistics, stops_early || !has_next_epoch, schedule);
    return schema::PASS_KIND_EVALUATE;
  }
  if (finished != schema::PASS_KIND_ALIGN) {
    if (has_next_epoch) return schema::PASS_KIND_TRAIN;
    if (finished != schema::PASS_KIND_RESTORE_BEST && CountEpochsSinceBest(schedule) > 0) {
      RestoreBestSchedule(schedule);
      return schema::PASS_KIND_RESTORE_BEST;
    }
    if (summary.refit) return schema::PASS_KIND_PREPARE_REFIT;
    if (schedule.has_warm_start()) {
      PlanAlignment(layout, statistics, schedule);
      return schema::PASS_KIND_ALIGN;
    }
  }
  schedule.clear_user_transform();
  schedule.clear_item_transform();
  return schema::PASS_KIND_FINAL;
}

Metrics DescribeRanking(const schema::RankingMetrics& metrics) {
  return {{"ndcg_at_10", metrics.ndcg_at_10()}, {"recall_at_20", metrics.recall_at_20()}};
}

Metrics DescribeValidation(const schema::EpochRecord& record) {
  if (record.has_rmse()) return {{"rmse", record.rmse()}};
  return record.has_ranking() ? DescribeRanking(record.ranking()) : Metrics();
}

// Returns the weights of the least-squares problem that gives a new user's row (docs/model.md).
FoldInWeights DescribeFoldIn(const TrainingOptions& options, const DatasetSummary& summary,
                             const schema::Schedule& schedule) {
  const EpochParameters epoch(GetScheduleOptions(options, schedule), summary, schedule);
  return GetDefinition(options.objective).DescribeFoldIn(summary, epoch.GetPlan());
}

// Returns the resolved options, with the learning rate that took effect.
TrainingOptions DescribeOptions(const TrainingOptions& options, const DatasetSummary& summary,
                                const schema::Schedule& schedule) {
  TrainingOptions resolved = ResolveOptions(options, summary, schedule.warm_start().share());
  if (schedule.has_trend_exponent()) resolved.trend_exponent = schedule.trend_exponent();
  if (schedule.has_refit_learning_rate()) resolved.learning_rate = schedule.refit_learning_rate();
  if (schedule.has_refit_regularization())
    resolved.regularization = schedule.refit_regularization();
  if (!GetTraits(options.objective).kernel.has_all_pairs_penalty) return resolved;
  // The first solution of each side replaces its rows, and no step exceeds a full solution.
  const bool has_only_first_solutions = *resolved.epochs <= 2 && !schedule.has_warm_start() &&
                                        resolved.initialization == Initialization::kRandom;
  if (has_only_first_solutions || *resolved.learning_rate > 1) resolved.learning_rate = 1;
  return resolved;
}

}  // namespace

PassSpec CreateFirstPass(const TrainingOptions& options, const DatasetSummary& summary,
                         const ModelMetadata* warm_start_metadata) {
  ValidateOptions(options);
  if (options.early_stopping_epochs > 0 && !HasValidation(options, summary)) {
    throw Error(ErrorCode::kInvalidArgument,
                "early_stopping_epochs is {}, but the job has no validation ratings",
                options.early_stopping_epochs);
  }
  if (summary.refit && summary.refit->changed_pair_count == 0) {
    throw Error(ErrorCode::kInvalidArgument,
                "refit is set, but the job has no held-out rows to train");
  }
  schema::Schedule schedule;
  for (const std::string& warning : summary.input_warnings) schedule.add_warnings(warning);
  CheckValues(options, summary, schedule);
  if (!HasValidation(options, summary) &&
      summary.overlapping_validation_pair_count + summary.unknown_validation_count > 0) {
    schedule.add_warnings(fmt::format(
        "there is no validation metric: {} validation pairs are also training pairs, and {} have a "
        "user or item without training rows",
        summary.overlapping_validation_pair_count, summary.unknown_validation_count));
  }
  if (warm_start_metadata != nullptr) {
    ReadWarmStart(options, summary, *warm_start_metadata, schedule);
  }
  schedule.set_value_scale(GetDefinition(options.objective).GetValueScale(summary).value_scale);
  return CreatePass(options, summary, 0, StartSchedule(options, summary, schedule), schedule);
}

PassSpec CreateNextPass(const TrainingOptions& options, const DatasetSummary& summary,
                        const PassSpec& finished, std::string_view statistics) {
  const DatasetSummary trained = GetPassSummary(summary, finished);
  DSGD_CHECK(!finished.is_final);
  auto schedule = ParseProto<schema::Schedule>(finished.parameters);
  const auto merged = ParseProto<schema::Statistics>(statistics);
  if (IsScoringPairs(schedule)) {
    RecordScoredPairs(trained, merged, schedule);
    return CreatePass(options, summary, finished.index + 1, schedule.kind(), schedule);
  }
  RecordMetrics(options, trained, merged, schedule);
  const schema::PassKind kind = PlanNextPass(options, trained, merged, schedule);
  if (kind == schema::PASS_KIND_FINAL || kind == schema::PASS_KIND_PREPARE_REFIT) {
    CheckLoss(options, trained, GetBestSchedule(schedule), kMaxFinalTrainingLoss);
    if (!IsRefit(schedule)) CheckBaseline(options, schedule);
  }
  if (kind == schema::PASS_KIND_PREPARE_REFIT) schedule = StartRefit(options, summary, schedule);
  return CreatePass(options, summary, finished.index + 1, kind, schedule);
}

TrainingProgress DescribeProgress(const TrainingOptions& options, const PassSpec& spec) {
  const auto schedule = ParseProto<schema::Schedule>(spec.parameters);
  TrainingProgress progress{.epochs_planned = schedule.epochs_planned(),
                            .warnings = {schedule.warnings().begin(), schedule.warnings().end()}};
  if (options.refit) {
    progress.epochs_planned += schedule.history_before_refit_size() + schedule.refit_epoch_count();
  }
  if (IsRefit(schedule)) progress.epochs_before_refit = schedule.history_before_refit_size();
  if (schedule.has_core_start() || schedule.had_core_start_before_refit()) {
    progress.initialization_passes_planned = kCorePassKinds.size();
    progress.initialization_passes_committed =
        spec.initialization_pass > 0 ? spec.initialization_pass - 1 : kCorePassKinds.size();
  }
  const double loss_scale = schedule.value_scale() * schedule.value_scale();
  auto history = schedule.history_before_refit();
  history.MergeFrom(schedule.history());
  for (const schema::EpochRecord& record : history) {
    const Metrics validation = DescribeValidation(record);
    if (!validation.empty()) progress.validation = validation;
    progress.history.push_back({.epoch = ++progress.epochs_committed,
                                .training_loss = record.training_loss() * loss_scale,
                                .validation = validation});
  }
  if (schedule.best_epoch() > 0 && schedule.kind() == schema::PASS_KIND_FINAL) {
    progress.best_epoch = schedule.best_epoch();
  } else if (schedule.best_epoch_before_refit() > 0) {
    progress.best_epoch = schedule.best_epoch_before_refit();
  }
  if (progress.best_epoch)
    progress.validation = progress.history.at(*progress.best_epoch - 1).validation;
  if (schedule.has_refit_validation())
    progress.refit_validation = DescribeValidation(schedule.refit_validation());
  if (schedule.has_popularity()) progress.popularity = DescribeRanking(schedule.popularity());
  if (!schedule.report_json().empty()) Json::parse(schedule.report_json()).get_to(progress.report);
  if (options.trend_exponent || schedule.has_trend_exponent())
    progress.trend_exponent = options.trend_exponent.value_or(schedule.trend_exponent());
  for (const schema::TrendRecord& record : schedule.trend_records())
    progress.trend_validations.push_back({record.exponent(), DescribeRanking(record.ranking())});
  if (const std::string& report = schedule.report_without_trends_json(); !report.empty())
    Json::parse(report).get_to(progress.report_without_trends.emplace());
  return progress;
}

ModelMetadata DescribeModel(const TrainingOptions& options, const DatasetSummary& summary,
                            const PassSpec& spec) {
  const auto schedule = ParseProto<schema::Schedule>(spec.parameters);
  const DatasetSummary trained = GetPassSummary(summary, spec);
  const ValueScale scale = GetDefinition(options.objective).GetValueScale(trained);
  std::optional<TrainingOptions> options_before_refit;
  if (schedule.has_refit_learning_rate() || schedule.has_refit_regularization()) {
    options_before_refit = ResolveOptions(options, summary, schedule.warm_start().share());
  }
  TrainingProgress metrics = DescribeProgress(options, spec);
  if (const auto comparison = GetComparison(options, spec);
      comparison && summary.holdout_user_fraction > 0 && comparison->validation_user_count > 0) {
    metrics.previous_version_ndcg = comparison->previous_validation;
  }
  return {.global_bias = scale.global_bias,
          .value_scale = scale.value_scale,
          .is_warm_start = schedule.has_warm_start(),
          .warm_start_share = schedule.warm_start().share(),
          .options = DescribeOptions(options, summary, schedule),
          .options_before_refit = options_before_refit,
          .dataset = trained,
          .metrics = std::move(metrics),
          .fold_in = DescribeFoldIn(options, trained, GetBestSchedule(schedule)),
          .mean_item = {schedule.mean_item().begin(), schedule.mean_item().end()},
          .warm_night_count = schedule.warm_start().night_count(),
          .item_affinity = schedule.has_item_affinity() ? std::optional(schedule.item_affinity())
                                                        : std::nullopt};
}

}  // namespace dsgd
