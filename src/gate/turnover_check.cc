#include "gate/turnover_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "gate/check_results.h"

namespace dsgd {
namespace {

// The share of the items that may be replaced by others, beyond the history's largest.
constexpr double kMaxReplacedShare = 0.05;
// The share of the popular items that vanish by chance, unless the history has one.
constexpr double kDefaultVanishedShare = 0.05;
constexpr double kAlbumItemCount = 13;

}  // namespace

TurnoverChecker::TurnoverChecker(const QualityGate& gate) {
  if (!gate.previous || gate.history.empty()) return;
  for (const VersionRecord& record : gate.history)
    night_count_ += record.all_users.new_item_share ? 1 : 0;
  const double version_day_count = CountHeldOutDays(GetVersionWindow(gate.previous->metadata));
  holdout_ratio_ = std::max(1.0, (CountHeldOutDays(gate.window) + 1) / (version_day_count + 1));
  const std::optional<RowTime> last_day = gate.history.back().last_day;
  has_skipped_days_ =
      last_day && gate.window.validation_after >= *last_day + 2 * kMicrosecondsPerDay;
}

// `share` is of `item_count` items.
Excess TurnoverChecker::ComputeExcess(const Slice& slice, std::optional<double> share,
                                      std::optional<double> usual_share,
                                      uint64_t item_count) const {
  if (!share || usual_share.value_or(1) >= 1) return {.threshold = kMaxReplacedShare};
  const auto count = static_cast<double>(item_count);
  *usual_share = 1 - std::pow(1 - *usual_share, holdout_ratio_);
  // The largest share of a longer history already includes more of the noise.
  const double error = std::sqrt(2 * (*usual_share + 1 / count) / (1 - *usual_share) / count /
                                 std::sqrt(std::max(1.0, night_count_)));
  const double value = (*share - *usual_share) / (1 - *usual_share);
  return {value, std::max(kMaxReplacedShare, slice.noise_multiple * error),
          value + error <= kMaxReplacedShare};
}

// New ids are the sharper sign on the first night, and surges last after the job has learned
// them.
Excess TurnoverChecker::MeasureArrivals(const Slice& slice) const {
  const ItemTurnover& items = slice.counts.items;
  const auto measure = [&](auto field) {
    Excess excess =
        ComputeExcess(slice, slice.job.*field, slice.baseline.*field, items.active_count);
    // One album is a large share of a small market's items.
    excess.threshold +=
        static_cast<double>(items.hit_count) / static_cast<double>(items.active_count + 1);
    return excess;
  };
  return std::ranges::max(measure(&SliceRecord::new_item_share),
                          measure(&SliceRecord::surged_item_share), {},
                          [](const Excess& excess) { return excess.value / excess.threshold; });
}

// Wrong ids make some items vanish and as many arrive. Either alone is a removal or a release,
// but only if the other is shown to be negligible. Items may have arrived on a day without a
// version, or vanished within a longer holdout.
std::optional<GateCheck> TurnoverChecker::FindReplacedItems(const Slice& slice,
                                                            const Excess& arrived,
                                                            const std::string& name) const {
  Excess vanished =
      ComputeExcess(slice, slice.job.vanished_item_share,
                    slice.baseline.vanished_item_share.value_or(kDefaultVanishedShare),
                    slice.counts.items.popular_count);
  // The tracks of a past hit are a large share of a small market's popular items.
  if (arrived.is_negligible) {
    const auto item_count = static_cast<double>(slice.counts.items.popular_count + 1);
    vanished.threshold = std::max(vanished.threshold, kAlbumItemCount / item_count);
  }
  const bool have_arrived =
      arrived.IsSignificant() && (!vanished.is_negligible || holdout_ratio_ > 1);
  if (!have_arrived && (!vanished.IsSignificant() || (arrived.is_negligible && !has_skipped_days_)))
    return std::nullopt;
  const Excess& excess = have_arrived ? arrived : vanished;
  return DecideCheck(
      {.name = name, .threshold = excess.threshold}, excess.value,
      fmt::format("for {}, {:.3g}% of the popular items have no held-out pair, and {:.3g}% of the "
                  "held-out items are new or have surged; check the item ids in the newest rows "
                  "of the input",
                  slice.subject, 100 * slice.job.vanished_item_share.value_or(0),
                  100 * slice.job.surged_item_share.value_or(0)));
}

}  // namespace dsgd
