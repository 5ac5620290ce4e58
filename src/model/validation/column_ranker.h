// A home column's part of a ranking (model/ranking.h), for all trend exponents in one scan.
// journal/design/validation-ranking.md has the measurements.
#pragma once

#include <memory>
#include <mutex>

#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Thread-safe. The rows have no biases. An item whose entry in StripeData::item_rating_counts is 0
// is not ranked.
class ColumnRanker {
 public:
  // It borrows `users`, and decodes them only once it ranks.
  ColumnRanker(const RowLayout& layout, const proto::model::SampledUsers& users);
  ~ColumnRanker();

  // Runs the second pass if the users have scored_pairs, and otherwise the first. The second omits
  // what earlier calls have decided, so one result depends on their order, but the merge of all
  // results does not.
  void RankColumn(const StripeData& stripe, const Buffer& item_rows,
                  proto::model::Statistics& result);

 private:
  struct Counters;
  class Scan;

  void ScorePairs(const StripeData& stripe, const Buffer& item_rows,
                  proto::model::Statistics& result) const;

  const RowLayout layout_;
  const proto::model::SampledUsers& users_;
  std::once_flag decoding_;
  Buffer user_rows_;                    // In the first pass.
  std::unique_ptr<Counters> counters_;  // In the second.
};

}  // namespace dsgd
