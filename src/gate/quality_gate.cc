#include "gate/quality_gate.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "gate/check_results.h"
#include "gate/history_checks.h"
#include "gate/input_checks.h"
#include "gate/metric_checks.h"
#include "gate/trend_checks.h"

namespace dsgd {

std::vector<Digest> PreviousVersion::ListBlobs() const {
  std::vector<Digest> blobs = shards;
  blobs.insert(blobs.end(), trained_pair_blobs.begin(), trained_pair_blobs.end());
  return blobs;
}

bool QualityGate::NeedsComparison() const {
  return limits.max_regression && previous && !previous->trained_pair_blobs.empty() &&
         previous->metadata.options.objective == options.objective;
}

std::vector<GateCheck> QualityGate::CheckDataset(const DatasetSummary& dataset) const {
  std::vector<GateCheck> checks;
  AddInputChecks(*this, dataset, /*is_model_worse=*/false, checks);
  return checks;
}

std::vector<GateCheck> QualityGate::CheckModel(
    const DatasetSummary& dataset, const TrainingProgress& progress,
    const std::optional<ModelComparison>& comparison) const {
  std::vector<GateCheck> checks;
  const bool is_model_worse =
      !comparison ||
      ComputeRelativeLoss(options.objective, comparison->value, comparison->previous_value) > 0;
  AddInputChecks(*this, dataset, is_model_worse, checks);
  AddMetricChecks(*this, dataset, progress, comparison, checks);
  AddTrendChecks(*this, dataset, progress, checks);
  AddHistoryChecks(*this, dataset, progress, comparison, checks);
  return checks;
}

std::vector<std::string> QualityGate::ListWarnings(const std::vector<GateCheck>& checks) const {
  std::vector<std::string> warnings;
  std::map<std::string, std::vector<std::string>> skipped_names_by_reason;
  for (const GateCheck& check : checks) {
    if (!limits.max_regression && check.message != kSmallGroupReason) continue;
    if (check.outcome == CheckOutcome::kSkipped) {
      skipped_names_by_reason[check.message].push_back(check.name);
    } else if (check.outcome == CheckOutcome::kPassed && !check.message.empty()) {
      warnings.push_back(check.message);
    }
  }
  for (const auto& [reason, names] : skipped_names_by_reason) {
    warnings.push_back(
        fmt::format("the quality gate skipped {}: {}", fmt::join(names, ", "), reason));
  }
  return warnings;
}

std::optional<std::string> DescribeRefusal(const std::vector<GateCheck>& checks) {
  std::vector<std::string> failures;
  for (const GateCheck& check : checks) {
    if (check.outcome == CheckOutcome::kFailed)
      failures.push_back(fmt::format("{} (check {})", check.message, check.name));
  }
  if (failures.empty()) return std::nullopt;
  return fmt::format("quality gate failed: {}", fmt::join(failures, ". Also, "));
}

}  // namespace dsgd
