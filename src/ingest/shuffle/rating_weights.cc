#include "ingest/shuffle/rating_weights.h"

#include <algorithm>
#include <cmath>

#include "ingest/shuffle/exact_sum.h"
#include "model/blocks/weighted_value.h"

namespace dsgd::shuffle {
namespace {

// Relative to the user's newest rating. No scaled weight then exceeds 16, above which the first
// steps of a user's bias would diverge.
constexpr double kMinRatingWeight = 1.0 / 16;

}  // namespace

// Each user's weights get a mean square of 1, since the penalties assume that of every row.
void AttachUserWeights(std::span<ItemValue> ratings, std::span<double> decays, double decay_scale) {
  if (ratings.empty()) return;
  // Neither repeats nor a time after the end of the log make a pair weigh more than a new rating.
  double max_decay = std::ranges::max(decays);
  if (max_decay * decay_scale > 1) max_decay = 1 / decay_scale;
  ExactSum squared_sum;
  for (double& decay : decays) {
    decay = std::clamp(decay / max_decay, kMinRatingWeight, 1.0);
    squared_sum.Add(static_cast<float>(decay * decay));
  }
  const double scale = std::sqrt(static_cast<double>(ratings.size()) / squared_sum.GetValue());
  for (size_t index = 0; index < ratings.size(); ++index) {
    ratings[index].value =
        AttachRatingWeight(ratings[index].value, static_cast<float>(scale * decays[index]));
  }
}

}  // namespace dsgd::shuffle
