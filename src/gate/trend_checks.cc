#include "gate/trend_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "gate/check_results.h"
#include "gate/metric_checks.h"

namespace dsgd {
namespace {

constexpr double kMaxGroupLoss = 0.1;

}  // namespace

void AddTrendChecks(const QualityGate& gate, const DatasetSummary& dataset,
                    const TrainingProgress& progress, std::vector<GateCheck>& checks) {
  if (!gate.limits.max_regression || progress.trend_exponent.value_or(0) == 0 ||
      progress.validation.empty()) {
    return;
  }
  const Objective objective = gate.options.objective;
  const char* metric = GetGatedMetricName(objective);
  const auto add_check = [&](const std::string& name, const std::string& subject, double threshold,
                             double value, double reference) {
    checks.push_back(DecideCheck(
        {.name = name, .threshold = std::max(*gate.limits.max_regression, threshold)},
        ComputeRelativeLoss(objective, value, reference),
        fmt::format("{} is {:.6g} at trend_exponent {}, and {:.6g} at 0; omit --trend-exponent to "
                    "let the job choose it",
                    subject, value, *progress.trend_exponent, reference)));
  };
  const TrainingProgress plain = progress.RemoveTrends();
  const double reference = plain.validation.at(metric);
  const double noise = BoundMetricNoise(objective, reference, dataset.sampled_user_count);
  add_check("trend", metric, std::min(noise, kMaxMetricDrop), progress.validation.at(metric),
            reference);
  const double noise_multiple = GetNoiseMultiple(progress.report.groups.size());
  for (size_t index = 0; const GroupMetrics& group : progress.report.groups) {
    const GroupMetrics& plain_group = plain.report.groups.at(index++);
    if (group.validation_user_count == 0) continue;
    const double group_reference = plain_group.validation.at(metric);
    // Without a hit at the exponent 0, no loss is possible.
    const double group_noise =
        group_reference > 0 ? noise_multiple * plain_group.standard_error / group_reference : 0;
    add_check("trend:" + group.name, fmt::format("{} of group {:?}", metric, group.name),
              std::max(kMaxGroupLoss, group_noise), group.validation.at(metric), group_reference);
  }
}

}  // namespace dsgd
