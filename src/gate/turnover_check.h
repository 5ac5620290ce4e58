// Finds renamed or exchanged items by a slice's ItemTurnover
// (journal/bugs/gate/few-renamed-items.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "gate/quality_gate.h"

namespace dsgd {

// All users, or one group.
struct Slice {
  std::string name_suffix;
  std::string subject;  // For messages.
  double noise_multiple = 0;
  SliceRecord job;
  SliceRecord baseline;
  PreviousScore version;
  HeldOutCounts counts;
};

// The share of the items that a kind of turnover takes beyond the history's largest.
struct Excess {
  bool IsSignificant() const { return value > threshold; }

  double value = 0;
  double threshold = 1;
  bool is_negligible = false;  // It takes evidence to set this.
};

class TurnoverChecker {
 public:
  explicit TurnoverChecker(const QualityGate& gate);

  // Returns the excess of the new or the surged items.
  Excess MeasureArrivals(const Slice& slice) const;

  // Returns a failed check with `name`, or nothing. `arrived` is from MeasureArrivals.
  std::optional<GateCheck> FindReplacedItems(const Slice& slice, const Excess& arrived,
                                             const std::string& name) const;

 private:
  Excess ComputeExcess(const Slice& slice, std::optional<double> share,
                       std::optional<double> usual_share, uint64_t item_count) const;

  double night_count_ = 0;         // The records that have a turnover.
  double holdout_ratio_ = 1;       // The mean age of the held-out days over that of the version's.
  bool has_skipped_days_ = false;  // Some trained days are later than all rows of the version.
};

}  // namespace dsgd
