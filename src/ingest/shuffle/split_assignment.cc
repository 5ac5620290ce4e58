#include "ingest/shuffle/split_assignment.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <queue>
#include <utility>

namespace dsgd::shuffle {

std::vector<Assignment> AssignSplits(const IngestSpec& spec) {
  InputListing listing = spec.source->ListSplits();
  if (!spec.expected_fingerprint.empty())
    CheckFingerprint(listing.fingerprint, spec.expected_fingerprint);
  Assignment common;
  common.set_fingerprint(listing.fingerprint);
  common.set_columns_json(Json(listing.columns).dump());
  common.set_has_distinct_pairs(listing.has_distinct_pairs);
  if (const auto half_life = listing.pair_rules.half_life) common.set_half_life(*half_life);
  common.set_min_user_pairs(listing.pair_rules.min_user_pairs);
  common.set_has_validation_time(listing.has_validation_time);
  common.mutable_warnings()->Assign(listing.warnings.begin(), listing.warnings.end());
  for (const InputSplit& split : listing.splits) {
    if (split.is_validation) {
      common.set_estimated_validation_rows(common.estimated_validation_rows() +
                                           split.estimated_row_count);
    } else {
      common.set_estimated_training_rows(common.estimated_training_rows() +
                                         split.estimated_row_count);
    }
  }
  std::vector<Assignment> assignments(spec.worker_count, common);
  using Load = std::pair<double, uint32_t>;  // Rows per speed, and worker.
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads;
  for (uint32_t worker = 0; worker < spec.worker_count; ++worker) loads.emplace(0, worker);
  std::ranges::stable_sort(listing.splits, std::greater(), &InputSplit::estimated_row_count);
  for (InputSplit& split : listing.splits) {
    const auto [load, worker] = loads.top();
    loads.pop();
    const uint32_t speed =
        spec.worker_speeds.empty() ? 1 : std::max(1U, spec.worker_speeds[worker]);
    loads.emplace(load + static_cast<double>(split.estimated_row_count + 1) / speed, worker);
    Assignment::Split& assigned = *assignments[worker].add_splits();
    assigned.set_is_validation(split.is_validation);
    assigned.set_estimated_row_count(split.estimated_row_count);
    assigned.set_source_descriptor(std::move(split.descriptor));
  }
  return assignments;
}

void ReassignSplits(std::span<const uint32_t> replacements, std::vector<Assignment>& assignments) {
  for (const uint32_t replaced : replacements) {
    size_t worker = replaced;
    for (Assignment::Split& split : std::exchange(*assignments[replaced].mutable_splits(), {})) {
      *assignments[worker++ % assignments.size()].add_splits() = std::move(split);
    }
  }
}

void CheckFingerprint(const std::string& fingerprint, const std::string& expected_fingerprint) {
  if (fingerprint == expected_fingerprint) return;
  throw Error(ErrorCode::kInvalidInput,
              "the input has changed since the job started: its fingerprint is {}, expected {}",
              fingerprint, expected_fingerprint);
}

}  // namespace dsgd::shuffle
