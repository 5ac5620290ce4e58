// The constants of an epoch of alternating least squares (model/epochs/), for a loss that includes
// the scores of all pairs. journal/design/model-design.md defines the arithmetic, and
// journal/design/plays-optimizer.md has the measurements.
//
// An epoch solves the rows of one side, and only reads the other side. A solved row x minimizes
//
//   sum over its ratings w (preference - x.y)^2 + sum over k penalty_k x_k^2
//
// where y is the rating's other row. Starting from x = 0, each rating is part of one exact
// step on the dual of that problem, so the row is complete after its last rating.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "model/rows/row.h"

namespace dsgd {

// Between epochs, the rows of both sides get their range as items do.
inline constexpr Side kSolverRangeSide = Side::kItems;

// Returns the score that a rating is fitted to. A negative value is a dislike.
inline float GetPreference(float value) { return value < 0 ? 0 : 1; }

// The constants of one epoch.
struct SolverParameters {
  Side side = Side::kUsers;  // The one that is solved.
  uint32_t rank = 0;
  // (|stored value| - value_offset) * value_multiplier is the weight w of a rating.
  float value_offset = 0;
  float value_multiplier = 1;
  // In (0, 1]. A row starts at (1 - learning_rate) times its previous factors, and the weights in
  // its steps are multiplied by learning_rate.
  float learning_rate = 1;
  float fixed_scale = 1;  // Multiplies the rows of the other side before the epoch.

  // With n ratings, a user's penalty_k is sqrt(n) (penalties[k] + regularization), and an item's is
  // penalties[k] + regularization (sqrt(n) + item_count_weight n).
  std::vector<float> penalties;  // Positive, by padded dimension.
  float regularization = 0;
  float item_count_weight = 0;
  // A solved item adds w^2 to its factor_accumulator. Unless this is 0, that sum times this
  // replaces the item's n at the start of the epoch.
  float count_per_squared_weight = 0;
  bool discounts_active_users = false;  // Whether each w^2 is divided by its user's sqrt(n).
  // By dimension, or empty. The users contain the item's previous row, and would return it. To
  // cancel that, n self_weights[k] / penalty_k of that row is subtracted from the item's start.
  std::vector<float> self_weights;
  // By padded dimension, or empty. A solved user minimizes its loss minus 2 x.prior times the mean
  // of its w, which acts like a fraction of a rating of the mean item.
  std::vector<float> prior;

  // These round compact items after each step, or are 0. The squared spacing is this scale, times
  // GetSpacingFactor, times a multiple of the variance of one rating's term.
  float squared_step_spacing_scale = 0;
  float max_spacing_factor = 0;
  // The tail is the items with fewer ratings than this. It has most of the bytes of an item epoch.
  float tail_rating_count = 0;
  // All steps together may add this share of an item's squared norm as further rounding error.
  // Beyond the tail, it falls as 1 / n.
  float tail_error_share = 0;
  // Whether each item of the tail solves only one slice of its factors (ItemPlan::slice_count).
  bool slices_tail_items = false;
  // A user epoch reads a compact item with log2(sqrt(n) / item_width_unit) bits per factor, but at
  // least min_item_width (model/epochs/users/item_table.h). The unit is 0 for full precision.
  float item_width_unit = 0;
  uint32_t min_item_width = 2;
  // It reads only a sample of the items that are shorter than this multiple of the prior.
  float min_item_norm_ratio = 0;
  // Positive if the items are random. The epoch then replaces them by sketches of this norm
  // (model/epochs/users/item_sketch.h).
  float sketch_norm = 0;

  // Returns the part of the item's penalty_k that is the same for all k.
  float GetItemRegularization(const RowState& item) const {
    const float sqrt_count = 1 / item.GetInverseSqrtCount();
    return regularization * sqrt_count * (1 + item_count_weight * sqrt_count);
  }

  // Items with fewer ratings rank high less often, so they are rounded more coarsely.
  float GetSpacingFactor(const RowState& item) const {
    return std::min(item.GetInverseSqrtCount(), max_spacing_factor);
  }
};

}  // namespace dsgd
