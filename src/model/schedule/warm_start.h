// Decides how much of an initial model a job keeps. With a `share` of 1, ratings continue from its
// rows for a third of the epochs. A lower share moves the rows towards random ones and trains
// longer, and 0 trains as a cold start does. Plays may keep only the items (StartsFromItems).
// The result is then aligned with the initial model (model/linalg/alignment.h).
// journal/design/warm-start.md and warm-nights.md have the measurements.
#pragma once

#include "model/dataset.h"
#include "model/metadata.h"
#include "model/options.h"
#include "model/pass.h"

namespace dsgd {

namespace proto::model {
class Schedule;
class Statistics;
}  // namespace proto::model

// They solve the users, the items and the users.
inline constexpr uint32_t kEpochsFromItems = 3;

// Returns whether a warm start keeps only the initial items (model/rows/previous_items.h). Its
// share is 0 or 1, and options.epochs applies only with 0.
bool StartsFromItems(const TrainingOptions& options, const DatasetSummary& summary);

// Returns whether a warm start with `options` needs the initial user rows.
bool MayContinueTraining(const TrainingOptions& options);

// Returns whether the epochs of `schedule` follow a warm or core start.
bool StartsFromTrainedRows(const proto::model::Schedule& schedule);

// Returns whether the refit after such epochs starts from the validated rows.
bool MayRefitContinueTraining(const TrainingOptions& options, const DatasetSummary& summary);

// Sets schedule.warm_start() from the `metadata` of the initial model. Throws
// kInvalidArgument if its rank or objective is not the job's.
void ReadWarmStart(const TrainingOptions& options, const DatasetSummary& summary,
                   const ModelMetadata& metadata, proto::model::Schedule& schedule);

// Sets statistics.initial_errors() from the initial `rows`, on the stripe's block in its home
// column. Those blocks are a random sample of the training pairs that needs no rotation.
void MeasureInitialRows(const TrainingOptions& options, const DatasetSummary& summary,
                        const StripeData& stripe, const StripeRows& rows,
                        proto::model::Statistics& statistics);

// Sets the share from the merged `statistics` of the first pass. Returns true
// if the share is below 1: the schedule then starts again, with a pass that blends the rows.
bool DecideWarmShare(const proto::model::Statistics& statistics, proto::model::Schedule& schedule);

// Compares the affinity of the initial items, in the merged `statistics` of the first pass, with
// their model's own. Returns false if the schedule must start again, with a share of 0.
bool AcceptInitialItems(const proto::model::Statistics& statistics,
                        proto::model::Schedule& schedule);

}  // namespace dsgd
