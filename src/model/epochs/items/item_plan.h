// The constants of an epoch that solves the items (journal/design/item-kernel.md).
//
// The epoch works in a whitened basis: a user's factor k is multiplied by whitening[k], and an
// item's is divided by it. The penalty of an item with one rating is then 1 in every dimension, so
// all dimensions need the same precision.
//
// A sliced item solves one of slice_count equal ranges of its factors, with 1 / slice_count of
// their penalties, and its other factors are 0. Its mean over the choices of the slice is the whole
// row.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "model/kernel/solver.h"
#include "model/rows/row.h"

namespace dsgd {

// The constants of the items whose rating counts agree within about 4%.
struct ItemClass {
  // The inverse of the whitened penalty k is this times inverse_penalties[k] / kFixedPointOne.
  float inverse_penalty_scale;
  // The limit on the spacing of compact factors after a step of one rating, or 0.
  float spacing;
  // A step adds to the squared spacing this times the squared sum of the factors' magnitudes, times
  // its share of the squared weights so far. Those start at `initial_weight`.
  float relative_variance;
  float initial_weight;
  bool is_sliced;
  uint32_t max_step_ratings;
  const int16_t* inverse_penalties;  // By padded dimension, and 0 in the padding.
};

class ItemPlan {
 public:
  // A class is a range of RowState::GetInverseSqrtCount, from 1 downwards.
  static constexpr uint32_t kClassCount = 512;

  static constexpr uint32_t kMaxSliceCount = 4;

  explicit ItemPlan(SolverParameters parameters);
  ItemPlan(const ItemPlan&) = delete;
  ItemPlan& operator=(const ItemPlan&) = delete;

  static uint32_t GetClassIndex(const RowState& item) {
    return std::min((kFirstClassCode - (item.packed_scalars & 0xFFFF)) >> kClassShift,
                    kClassCount - 1);
  }
  // Gives `item` the lowest count of the class.
  static void SetClassIndex(uint32_t index, RowState& item) {
    item.packed_scalars =
        (item.packed_scalars & RowState::kUpperHalf) | (kFirstClassCode - (index << kClassShift));
  }
  const ItemClass& GetClass(const RowState& item) const { return classes_[GetClassIndex(item)]; }

  uint32_t GetSliceSize() const { return layout.padded_rank / slice_count; }
  // Returns whether an item's solution starts from anything but zeros.
  bool KeepsPreviousItems() const {
    return parameters.learning_rate != 1 || !parameters.self_weights.empty();
  }

  const SolverParameters parameters;
  const RowLayout layout;
  const std::vector<float> whitening;  // By padded dimension.
  const uint32_t slice_count;          // It is 1 if no item is sliced.
  const uint32_t user_bits;            // Of a high part (user_planes.h): 4 or 8.

 private:
  static constexpr uint32_t kFirstClassCode = 0x3F80;  // The upper half of 1.0F.
  static constexpr int kClassShift = 2;

  Buffer inverse_penalties_;
  std::vector<ItemClass> classes_;
};

}  // namespace dsgd
