#include "model/schedule/metric_peak.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace dsgd {
namespace {

constexpr double kMinLoss = 0.05;
// More than the gate's, since the peak is the largest of several noisy values.
constexpr double kMinStandardErrors = 3;

double SumValues(const auto& values) { return std::accumulate(values.begin(), values.end(), 0.0); }

}  // namespace

void TrackMetricPeak(std::vector<float> ndcgs, uint32_t user_count,
                     proto::model::Schedule& schedule) {
  ndcgs.resize(user_count);
  if (SumValues(ndcgs) >= SumValues(schedule.peak_ndcgs())) {
    schedule.mutable_peak_ndcgs()->Assign(ndcgs.begin(), ndcgs.end());
    schedule.set_peak_epoch(schedule.history_size());
  }
  if (std::cmp_less(schedule.history_size(), schedule.epochs_planned())) return;
  const auto peak = std::exchange(*schedule.mutable_peak_ndcgs(), {});
  double squared_differences = 0;
  for (size_t user = 0; user < std::min<size_t>(user_count, peak.size()); ++user) {
    const double difference = peak[static_cast<int>(user)] - ndcgs[user];
    squared_differences += difference * difference;
  }
  const double loss = SumValues(peak) - SumValues(ndcgs);
  if (loss <=
      std::max(kMinLoss * SumValues(peak), kMinStandardErrors * std::sqrt(squared_differences))) {
    return;
  }
  schedule.add_warnings(fmt::format(
      "the validation ndcg_at_10 peaked in epoch {} of {}, and then fell by {:.0f}%; try fewer "
      "epochs or a higher regularization",
      schedule.peak_epoch(), schedule.history_size(), 100 * loss / SumValues(peak)));
}

}  // namespace dsgd
