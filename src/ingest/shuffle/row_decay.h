// The weights of --half-life, although no reader knows when the log ends.
//
// Time is divided into eras of 32 half-lives. A reader weighs a row relative to the end of its era,
// and each era is a series with an exact sum. The sums are scaled once the log's end is known.
// Only exactly rounded operations are used (P6).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "ingest/shuffle/pair_merger.h"
#include "ingest/shuffle/row_batch.h"
#include "io/row_time.h"

namespace dsgd::shuffle {

class RowDecay {
 public:
  struct Weight {
    float Apply(float value) const { return static_cast<float>(value * factor); }

    ValueKind series;
    double factor;
  };

  // In microseconds, at least one hour.
  explicit RowDecay(RowTime half_life) : half_life_(half_life) {}

  Weight ComputeWeight(RowTime time) const;

 private:
  RowTime half_life_;
};

// The factors for the sums of all eras, which give a row at the end of the log the weight 1.
class EraScales {
 public:
  struct UserScale {
    bool operator==(const UserScale&) const = default;

    uint32_t age = 0;  // Of the user's newest era, in eras.
    double scale = 1;  // Of that era.
  };

  // Later rows in the era of `end_time` weigh up to 2^32, since they share its sums. In each later
  // era, the last of `outlier_times`, which ascend, has the weight 1.
  EraScales(RowTime half_life, RowTime end_time, std::span<const RowTime> outlier_times);

  // `sums` are all of one user's, by item. A user's rows stop aging, all at once, when their
  // largest pair has decayed to 1 / 32, so old plays still give a personal ranking.
  UserScale ComputeUserScale(std::span<const PairSum> sums,
                             bool (*is_ignored)(const PairSum&) = nullptr) const;
  // Returns a scale that keeps the ratios of `sums` and at which the newest does not underflow.
  UserScale ComputeRelativeScale(std::span<const PairSum> sums,
                                 bool (*is_ignored)(const PairSum&) = nullptr) const;
  // Returns the factor that takes weights at `scale` to those relative to the end of the log.
  double ComputeEndFactor(const UserScale& scale) const;
  // Returns 1 for a series without kDecayedSeries.
  double ComputeScale(ValueKind series, const UserScale& user) const;

 private:
  // Returns nothing for an undecayed series or a later era than the log's end.
  [[gnu::always_inline]] inline std::optional<uint32_t> GetAge(ValueKind series) const;

  uint32_t end_era_;
  double end_scale_;
  std::map<ValueKind, double> outlier_scales_;
};

}  // namespace dsgd::shuffle
