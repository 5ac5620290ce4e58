// The coordinator's part of a validation by ranking (model/ranking.h).
#pragma once

#include "model/dataset.h"
#include "model/options.h"
#include "model/training.pb.h"

namespace dsgd {

// Sets the input of the first pass, from the merged `statistics` of an epoch. Only a model that
// `may_be_kept` is ranked with trends.
void PlanRanking(const TrainingOptions& options, const DatasetSummary& summary,
                 const proto::model::Statistics& statistics, bool may_be_kept,
                 proto::model::Schedule& schedule);

// Returns whether `schedule` is that of the first pass.
bool IsScoringPairs(const proto::model::Schedule& schedule);

// Takes the merged `statistics` of the first pass, and sets the input of the second.
void RecordScoredPairs(const DatasetSummary& summary, const proto::model::Statistics& statistics,
                       proto::model::Schedule& schedule);

// Takes those of the second pass. It chooses the trend exponent, and returns the metrics at it.
proto::model::RankingMetrics RecordRanking(const TrainingOptions& options,
                                           const DatasetSummary& summary,
                                           const proto::model::Statistics& statistics,
                                           proto::model::Schedule& schedule);

}  // namespace dsgd
