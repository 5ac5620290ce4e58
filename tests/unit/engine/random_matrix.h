// Small random matrices, laid out as segments without going through ingest.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/segment_data.h"

namespace dsgd {

struct MatrixRating {
  uint32_t stripe;
  uint32_t column;
  uint32_t item;  // Index in the whole column.
  uint32_t user;  // Index in the stripe.
  float value;
};

// It has empty blocks, stripes and columns, and for most seeds at least one rating.
class RandomMatrix {
 public:
  RandomMatrix(uint64_t seed, uint32_t grid_size);

  // In (stripe, column, item, user) order.
  const std::vector<MatrixRating>& GetRatings() const { return ratings_; }
  const DatasetSummary& GetSummary() const { return summary_; }

  std::vector<std::shared_ptr<const SegmentData>> BuildSegments(uint32_t segment_count) const;

 private:
  std::vector<uint32_t> ListStops(const Grid& grid, uint32_t column, uint32_t item) const;
  StripeData BuildStripe(uint32_t stripe,
                         const std::vector<std::vector<uint32_t>>& items_by_column) const;

  std::vector<MatrixRating> ratings_;
  std::vector<std::vector<uint64_t>> user_rating_counts_;  // By stripe.
  std::vector<std::vector<uint64_t>> item_rating_counts_;  // By column.
  DatasetSummary summary_;
};

}  // namespace dsgd
