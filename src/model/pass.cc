#include "model/pass.h"

#include <utility>

#include "base/huge_pages.h"
#include "base/proto.h"
#include "model/comparison.h"
#include "model/core/head_fitter.h"
#include "model/epochs/item_epoch.h"
#include "model/epochs/items/user_planes.h"
#include "model/epochs/user_epoch.h"
#include "model/held_out_users.h"
#include "model/kernel/kernel.h"
#include "model/linalg/alignment.h"
#include "model/linalg/basis.h"
#include "model/refit.h"
#include "model/report_statistics.h"
#include "model/rows/initial_rows.h"
#include "model/rows/previous_items.h"
#include "model/rows/row_math.h"
#include "model/rows/row_rounding.h"
#include "model/rows/row_transform.h"
#include "model/rows/solver_rows.h"
#include "model/sampled_users.h"
#include "model/schedule/bias_sums.h"
#include "model/schedule/early_stopping.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/item_affinity.h"
#include "model/schedule/mean_item.h"
#include "model/schedule/ranking_steps.h"
#include "model/schedule/statistics.h"
#include "model/schedule/warm_start.h"
#include "model/shard.h"
#include "model/stripe_errors.h"
#include "model/training.pb.h"
#include "model/trends/item_trend.h"
#include "model/validation/column_ranker.h"
#include "model/validation/popularity.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

constexpr uint32_t kPassFormatVersion = 2;

void CopyToBestRows(StripeRows& rows) {
  // The assignments free the previous copies before the new ones are allocated.
  rows.best_users = rows.users;
  rows.best_items = rows.items;
  rows.best_users.MakeUnique();
  rows.best_items.MakeUnique();
}

void RestoreBestRows(StripeRows& rows) {
  rows = {std::move(rows.best_users), std::move(rows.best_items)};
}

class ScheduledPass final : public Pass {
 public:
  ScheduledPass(const TrainingOptions& options, const DatasetSummary& summary, const PassSpec& spec)
      : schedule_(ParseProto<schema::Schedule>(spec.parameters)),
        options_(GetScheduleOptions(options, schedule_)),
        summary_(summary),
        layout_(options.rank),
        is_first_(spec.index == 0),
        epoch_(options_, summary, schedule_),
        ranker_(layout_, schedule_.sampled_users()) {
    if (schedule_.has_head()) head_fitter_.emplace(options, summary, schedule_.head());
    if (!IsTraining() || !GetSolver()) return;
    if (SolvesUserCopies()) {
      DSGD_CHECK(GetSolver()->side == Side::kUsers);
      user_epoch_ = std::make_unique<FinalUserEpoch>(*GetSolver(), summary.grid_size);
    } else if (GetSolver()->side == Side::kUsers) {
      user_epoch_ = std::make_unique<UserEpoch>(*GetSolver(), summary.grid_size, IsRefit());
    } else {
      item_epoch_.emplace(*GetSolver(), IsRefit());
    }
  }

  const UserEpoch* GetUserEpoch() const override { return user_epoch_.get(); }
  const ItemEpoch* GetItemEpoch() const override { return item_epoch_ ? &*item_epoch_ : nullptr; }

  void BeginStripe(const StripeData& stripe, StripeRows& rows) const override {
    const bool has_zeroed_users = DiscardsUsers() && !rows.user_whitening.empty();
    if (!IsRanking()) JoinUserRows(layout_, rows, /*keeps_factors=*/!DiscardsUsers());
    CommitUserCopies(layout_, stripe, rows);
    if (schedule_.kind() == schema::PASS_KIND_RESTORE_BEST) return RestoreBestRows(rows);
    if (IsRestoringDirections()) {
      TransformRows(layout_, kSolverRangeSide, schedule_.item_transform(), rows.items);
      return RestoreItemDirections(options_, IsRefit() ? CreateRefitStripe(stripe) : stripe,
                                   summary_, rows.items);
    }
    if (schedule_.warm_start().starts_from_items() && (is_first_ || IsPreparingRefit())) {
      return StartFromItems(options_, IsRefit() ? CreateRefitStripe(stripe) : stripe, summary_,
                            rows);
    }
    if (IsPreparingRefit()) {
      if (StartsFromTrainedRows(schedule_))
        return RestartTrainedRows(options_, stripe, summary_, rows);
      return RestartWithColdRows(CreateRefitStripe(stripe), rows);
    }
    if (schedule_.kind() == schema::PASS_KIND_TRAIN && schedule_.best_epoch() > 0 &&
        CountEpochsSinceBest(schedule_) == 0) {
      CopyToBestRows(rows);
    }
    if (IsWarmFirstPass()) {
      rows = CreateInitialRows(options_, stripe, summary_);
    } else if (is_first_ || (schedule_.has_retained_share() && schedule_.retained_share() == 0)) {
      RestartWithColdRows(stripe, rows);
    }
    if (schedule_.retained_share() > 0) {
      BlendWithRandomRows(options_, stripe, summary_,
                          static_cast<float>(schedule_.retained_share()), rows);
    } else if (head_fitter_) {
      head_fitter_->PrepareRows(stripe, rows);
      head_fitter_->FitUsers(stripe, rows);
    } else if (item_epoch_) {
      return item_epoch_->BeginStripe(schedule_.user_transform(), rows);
    } else if (user_epoch_) {
      PrepareSolverRows(*GetSolver(), schedule_.user_transform(), rows, has_zeroed_users);
      if (SolvesUserCopies()) AppendUserCopies(layout_, stripe, rows);
      return;
    } else if (!schedule_.user_transform().empty() &&
               schedule_.kind() != schema::PASS_KIND_EVALUATE) {
      rows.validated_users.MakeUnique();
      for (Buffer* users : {&rows.users, &rows.validated_users}) {
        TransformRows(layout_, GetRangeSide(options_.objective, Side::kUsers),
                      schedule_.user_transform(), *users);
      }
      TransformRows(layout_, Side::kItems, schedule_.item_transform(), rows.items);
    }
    if (IsTraining()) {
      RoundItemRows(layout_, epoch_.GetKernelParameters().spacing_scale,
                    rows.items.AsMutableSpan<std::byte>());
    }
  }

  uint64_t RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                    std::byte* item_rows, std::string& statistics,
                    Executor& executor) const override {
    if (user_epoch_)
      return user_epoch_->RunBlock(stripe, column, user_rows, item_rows, statistics, executor);
    if (item_epoch_) return item_epoch_->RunBlock(stripe, column, user_rows, item_rows, statistics);
    const KernelParameters parameters = epoch_.GetSubEpochParameters(
        (stripe.index + summary_.grid_size - column) % summary_.grid_size);
    StripeErrors errors = StripeErrors::Read(statistics, CountErrorGroups());
    BlockLoss loss;
    if (IsTraining()) {
      const auto train_block = [&](std::span<const BlockEntry> block) {
        return TrainBlock(parameters, block, user_rows, item_rows, executor);
      };
      loss = IsRefit() ? train_block(MergeRefitBlock(stripe, column))
                       : train_block(stripe.training.DecodeBlock(column));
      errors.sums.training += loss.squared_error;
    }
    if (!IsRanked() && !(IsRefit() && IsTraining()) &&
        stripe.validation.GetRatingCount(column) > 0) {
      const auto block = stripe.validation.DecodeBlock(column);
      errors.sums.validation +=
          EvaluateBlock(parameters, block, user_rows, item_rows).squared_error;
      if (!errors.groups.empty())
        AddGroupErrors(parameters, stripe, block, user_rows, item_rows, errors.groups);
    }
    errors.Write(statistics);
    return loss.rating_count;
  }

  void FinishStripe(const StripeData& data, StripeRows& rows,
                    std::string& statistics) const override {
    if (item_epoch_) item_epoch_->FinishStripe(rows);
    const StripeData stripe = IsRefit() ? CreateRefitStripe(data) : data;
    schema::Statistics result;
    if (IsRanking()) {  // No row has changed since the epoch.
      if (NeedsItemProduct() && !IsScoringPairs(schedule_)) AddItemProduct(stripe, rows, result);
      statistics = result.SerializeAsString();
      return;
    }
    const StripeErrors errors = StripeErrors::Read(statistics, CountErrorGroups());
    result.set_training_error(
        AddFixedPoint(ToFixedPoint(errors.sums.training), errors.sums.fixed_point_training));
    result.set_validation_error(ToFixedPoint(errors.sums.validation));
    const size_t user_row_count =
        rows.user_whitening.empty() ? rows.users.size() / layout_.row_bytes : 0;
    result.set_diverged_row_count(
        CountDivergedRows(layout_, rows.users.data(), user_row_count) +
        CountDivergedRows(layout_, rows.items.data(), stripe.GetItemCount()));
    if (GetSolver()) SumMeanItem(layout_, summary_, stripe, rows.items, result);
    if (NeedsGramians()) AddGramians(rows, result);
    if (NeedsGramians() && GetTraits(options_.objective).kernel.has_biases) {
      const KernelParameters& parameters = epoch_.GetKernelParameters();
      *result.mutable_user_biases() =
          SumBiases(layout_, rows.users, stripe.user_rating_counts, parameters.user_bias_penalty);
      *result.mutable_item_biases() =
          SumBiases(layout_, rows.items, stripe.item_rating_counts, parameters.item_bias_penalty);
    }
    const bool precedes_ranking =
        IsTraining() && MayEndTraining() && summary_.sampled_user_count > 0;
    if (NeedsItemProduct() && !precedes_ranking) AddItemProduct(stripe, rows, result);
    const bool starts_from_items = is_first_ && schedule_.warm_start().starts_from_items();
    if (starts_from_items || (GetSolver() && IsTraining() && MayEndTraining())) {
      SumItemAffinity(layout_, summary_.grid_size, stripe, rows.items, result);
    } else if (IsWarmFirstPass()) {
      MeasureInitialRows(options_, summary_, stripe, rows, result);
    }
    if (!IsRanked() && schedule_.kind() == schema::PASS_KIND_EVALUATE) {
      result.set_mean_validation_error(ToFixedPoint(SumSquaredValidationValues(stripe)));
    }
    if (!errors.groups.empty()) WriteGroupErrors(stripe, errors.groups, result);
    if (IsRanked() && IsTraining() && (!IsRefit() || MayEndTraining()))
      AddRankingInput(CreateValidatedStripe(data), rows, result);
    statistics = result.SerializeAsString();
  }

  std::string RankStripe(const StripeData& data, const Buffer& item_rows) const override {
    const StripeData stripe = CreateValidatedStripe(data);
    const schema::SampledUsers& users = schedule_.sampled_users();
    schema::Statistics result;
    // Pairs with new items are not validated, so those items must not displace the others.
    ranker_.RankColumn(stripe, item_rows, result);
    if (IsRefit()) return result.SerializeAsString();
    if (!IsScoringPairs(schedule_)) {
      if (MayEndTraining()) result.set_ranked_users(stripe.ranked_users.AsText());
    } else if (schedule_.ranked_user_count() != users.user_count()) {
      // The baseline changes only with the sample.
      *result.mutable_popularity() = RankByPopularity(stripe, users, summary_.item_id_type);
    }
    return result.SerializeAsString();
  }

  Buffer EncodeShard(const StripeData& stripe, const StripeRows& rows) const override {
    const uint32_t discarded_epoch_count = CountEpochsSinceBest(schedule_);
    const ShardHeader header{
        .stripe = stripe.index,
        .rank = layout_.rank,
        .row_bytes = static_cast<uint32_t>(layout_.row_bytes),
        .epoch_count = static_cast<uint32_t>(schedule_.history_before_refit_size() +
                                             schedule_.history_size()) -
                       discarded_epoch_count,
        .value_scale = GetDefinition(options_.objective).GetValueScale(summary_).value_scale};
    StripeRows joined = rows;
    JoinUserRows(layout_, joined);
    WriteTrendScales(stripe, joined.items);
    return Shard{header,
                 {IdColumn::Decode(stripe.user_ids), joined.users},
                 {IdColumn::Decode(stripe.item_ids), joined.items}}
        .Encode();
  }

  StripeRows RestoreStripe(const StripeData& stripe) const override {
    return RestoreRows(options_, stripe);
  }

  bool ReadsOnlyItemFactors() const override {
    return IsTraining() && IsRanked() && GetSolver() && GetSolver()->side == Side::kUsers;
  }

  void ShareRowsWithShard(const Buffer& shard, StripeRows& rows) const override {
    const Shard decoded = Shard::Decode(shard);
    rows = {decoded.users.rows, decoded.items.rows, {}, {}, std::move(rows.validated_users)};
  }

 private:
  bool IsTraining() const { return schedule_.kind() == schema::PASS_KIND_TRAIN; }
  const std::optional<SolverParameters>& GetSolver() const { return epoch_.GetPlan().solver; }
  bool IsRefit() const { return dsgd::IsRefit(schedule_); }
  bool IsPreparingRefit() const { return schedule_.kind() == schema::PASS_KIND_PREPARE_REFIT; }
  bool IsRestoringDirections() const {
    return schedule_.kind() == schema::PASS_KIND_RESTORE_DIRECTIONS;
  }
  bool IsRanked() const { return IsValidatedByRanking(options_.objective); }

  bool HasSampledHoldout() const { return summary_.holdout_user_fraction > 0; }
  bool SolvesUserCopies() const { return HasSampledHoldout() && IsTraining() && MayEndTraining(); }
  bool IsRanking() const { return IsRanked() && schedule_.kind() == schema::PASS_KIND_EVALUATE; }
  bool DiscardsUsers() const {
    return IsRestoringDirections() ||
           (user_epoch_ && GetSolver()->learning_rate == 1 && schedule_.best_epoch() == 0);
  }

  // Whether this pass reads the rows of the initial model.
  bool IsWarmFirstPass() const { return is_first_ && schedule_.warm_start().share() > 0; }

  void RestartWithColdRows(const StripeData& stripe, StripeRows& rows) const {
    const bool solves_users_next = schedule_.kind() != schema::PASS_KIND_TRAIN_CORE &&
                                   GetSolver() && GetSolver()->side == Side::kUsers &&
                                   GetSolver()->learning_rate == 1;
    // The new rows take the pages of the old ones.
    const ReleaseHandle page_cache = EnableHugePageCache();
    rows.users = rows.items = {};
    StripeRows cold =
        CreateColdRows(options_, stripe, summary_, /*draws_users=*/!solves_users_next);
    rows.users = std::move(cold.users);
    rows.items = std::move(cold.items);
  }

  // Returns for how many groups this pass sums errors. The users without a group count as one.
  size_t CountErrorGroups() const {
    const bool is_evaluating = !IsRanked() && schedule_.kind() == schema::PASS_KIND_EVALUATE;
    return is_evaluating && !IsRefit() && !summary_.groups.empty() ? summary_.groups.size() + 1 : 0;
  }

  // Whether an epoch may follow whose basis depends on the rows at the end of this pass.
  bool NeedsGramians() const {
    return schedule_.kind() == schema::PASS_KIND_INITIALIZE || IsRestoringDirections() ||
           (schedule_.kind() == schema::PASS_KIND_FIT_USERS && GetSolver()) ||
           (IsPreparingRefit() &&
            (StartsFromTrainedRows(schedule_) ||
             GetDefinition(options_.objective).GetBasisRule(summary_).precedes_first_epoch)) ||
           (schedule_.kind() == schema::PASS_KIND_TRAIN &&
            static_cast<uint32_t>(schedule_.history_size()) + 1 < schedule_.epochs_planned());
  }

  // Whether the job may keep the model that it has at the end of this pass.
  bool MayEndTraining() const {
    const auto epoch_count =
        static_cast<uint32_t>(schedule_.history_size() + (IsTraining() ? 1 : 0));
    return options_.early_stopping_epochs > 0 || epoch_count >= schedule_.epochs_planned();
  }

  // Whether the rows may be aligned with a warm start's initial model next.
  bool NeedsItemProduct() const {
    return schedule_.has_warm_start() && schedule_.kind() != schema::PASS_KIND_ALIGN &&
           (MayEndTraining() || (item_epoch_ && schedule_.warm_start().starts_from_items()));
  }

  void AddItemProduct(const StripeData& stripe, const StripeRows& rows,
                      schema::Statistics& result) const {
    MultiplyItemTables(layout_, stripe, rows.items, GetGramianStride(summary_.item_count), result);
  }

  // The rows keep their trained factors, for warm starts and fold-ins.
  void WriteTrendScales(const StripeData& stripe, Buffer& item_rows) const {
    const double exponent = options_.trend_exponent.value_or(schedule_.trend_exponent());
    if (schedule_.kind() != schema::PASS_KIND_FINAL || exponent == 0) return;
    const TrendScales scales(exponent);
    item_rows.MakeUnique();
    for (std::byte* row = item_rows.mutable_data();
         const ItemTrend trend : stripe.item_trends.AsSpan<ItemTrend>()) {
      layout_.GetState(row).SetTrendScale(scales.GetScale(trend.committed));
      row += layout_.row_bytes;
    }
  }

  // Returns the validation error of predicting the mean, in normalized units.
  double SumSquaredValidationValues(const StripeData& stripe) const {
    const KernelParameters& parameters = epoch_.GetKernelParameters();
    double sum = 0;
    stripe.validation.VisitAllRatings([&](uint32_t, uint32_t, float value) {
      const double target = (value - parameters.value_offset) * parameters.value_multiplier;
      sum += target * target;
    });
    return sum;
  }

  void AddGramians(const StripeRows& rows, schema::Statistics& result) const {
    const BasisRule rule =
        GetDefinition(options_.objective).GetBasisRule(ExcludeRefitRows(summary_));
    // A solving epoch needs only the Gramian of the side that it reads.
    const auto is_needed = [&](Side side) {
      return !GetSolver() || (GetSolver()->side == side) == IsTraining();
    };
    if (is_needed(Side::kUsers)) {
      const auto users = SumGramian(layout_, rows.users, rule.user_mean_sqrt_count,
                                    GetGramianStride(summary_.user_count));
      result.mutable_user_gramian()->Assign(users.begin(), users.end());
    }
    if (is_needed(Side::kItems)) {
      const auto items = SumGramian(layout_, rows.items, rule.item_mean_sqrt_count,
                                    GetGramianStride(summary_.item_count));
      result.mutable_item_gramian()->Assign(items.begin(), items.end());
    }
  }

  // Adds what the ranking in the next pass needs.
  void AddRankingInput(const StripeData& stripe, const StripeRows& rows,
                       schema::Statistics& result) const {
    const uint32_t user_count = CountRankedUsers(summary_, MayEndTraining());
    if (user_count == 0) return;
    for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) {
      if (slot >= user_count) break;
      AddSampledRow(slot, ReadUserRow(layout_, rows, user).AsText(), result);
    }
    AddPopularItems(summary_.grid_size, user_count, stripe, result);
  }

  const schema::Schedule schedule_;
  const TrainingOptions options_;
  const DatasetSummary summary_;
  const RowLayout layout_;
  const bool is_first_;
  const EpochParameters epoch_;
  mutable ColumnRanker ranker_;
  std::optional<HeadFitter> head_fitter_;
  std::unique_ptr<UserEpoch> user_epoch_;
  std::optional<ItemEpoch> item_epoch_;
};

}  // namespace

Buffer PassSpec::Encode() const {
  schema::PassSpec message;
  message.set_format_version(kPassFormatVersion);
  message.set_index(index);
  message.set_trained_epoch(trained_epoch);
  message.set_rotates(rotates);
  message.set_is_final(is_final);
  message.set_parameters(parameters);
  message.set_is_resumable(is_resumable);
  message.set_is_refit(is_refit);
  if (solved_side) message.set_solves_users(solved_side == Side::kUsers);
  message.set_ranks_items(ranks_items);
  message.set_has_final_rows(has_final_rows);
  message.set_comparison(comparison);
  message.set_initialization_pass(initialization_pass);
  return Buffer::CopyFrom(message.SerializeAsString());
}

PassSpec PassSpec::Decode(const Buffer& encoded) {
  auto message = ParseProto<schema::PassSpec>(encoded.AsText());
  if (message.format_version() != kPassFormatVersion) {
    throw Error(ErrorCode::kCorruption, "pass has format version {}, expected {}",
                message.format_version(), kPassFormatVersion);
  }
  return {message.index(),
          message.trained_epoch(),
          message.rotates(),
          message.is_final(),
          std::move(*message.mutable_parameters()),
          message.is_resumable(),
          std::move(*message.mutable_comparison()),
          message.initialization_pass(),
          message.is_refit(),
          message.has_solves_users()
              ? std::optional(message.solves_users() ? Side::kUsers : Side::kItems)
              : std::nullopt,
          message.ranks_items(),
          message.has_final_rows()};
}

size_t GetRowBytes(const TrainingOptions& options) { return RowLayout(options.rank).row_bytes; }

std::unique_ptr<Pass> Pass::Create(const TrainingOptions& options, const DatasetSummary& summary,
                                   const PassSpec& spec) {
  if (IsComparisonPass(spec)) return CreateComparisonPass(options, summary, spec);
  return std::make_unique<ScheduledPass>(options, GetPassSummary(summary, spec), spec);
}

}  // namespace dsgd
