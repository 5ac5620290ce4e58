// Finds a validation NDCG that peaks well before the last epoch. The epochs are compared on the
// users that each of them ranks (model/sampled_users.h).
#pragma once

#include <cstdint>
#include <vector>

#include "model/training.pb.h"

namespace dsgd {

// Takes the NDCGs of the first `user_count` slots after the schedule's newest epoch. After the
// last epoch it adds a warning if an earlier one was better by over 5%, and beyond the noise.
void TrackMetricPeak(std::vector<float> ndcgs, uint32_t user_count,
                     proto::model::Schedule& schedule);

}  // namespace dsgd
