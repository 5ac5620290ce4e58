// Applies scoring/score.h to single pairs of packed rows.
#pragma once

#include <cstddef>
#include <vector>

#include "base/buffer.h"
#include "model/rows/row_math.h"
#include "scoring/score.h"

namespace dsgd {

// Borrows two arrays of rows. Scores are in the rows' normalized units. Not thread-safe.
class RowScorer {
 public:
  RowScorer(const RowLayout& layout, const Buffer& users, const Buffer& items)
      : RowScorer(layout, users.data(), items.data()) {}
  RowScorer(const RowLayout& layout, const std::byte* users, const std::byte* items)
      : layout_(layout),
        users_(users),
        items_(items),
        user_factors_(layout.padded_rank),
        item_factors_(layout.padded_rank) {}

  double SumBiases(size_t user, size_t item) const {
    return GetBias(users_, user) + GetBias(items_, item);
  }

  double ComputeScore(size_t user, size_t item) {
    UnpackFactors(layout_, users_ + user * layout_.row_bytes, user_factors_.data());
    UnpackFactors(layout_, items_ + item * layout_.row_bytes, item_factors_.data());
    return QueryScorer(Similarity::kPrediction, user_factors_, GetBias(users_, user))
        .ComputeScore(item_factors_, GetBias(items_, item));
  }

 private:
  float GetBias(const std::byte* rows, size_t index) const {
    return layout_.GetState(rows + index * layout_.row_bytes).bias;
  }

  const RowLayout layout_;
  const std::byte* const users_;
  const std::byte* const items_;
  std::vector<float> user_factors_;
  std::vector<float> item_factors_;
};

}  // namespace dsgd
