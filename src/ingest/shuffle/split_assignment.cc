#include "ingest/shuffle/split_assignment.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <queue>
#include <ranges>
#include <utility>

#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {
namespace {

// Workers 1 and 2 keep a copy of the listing, so that it survives two failures.
constexpr uint32_t kListingCopyCount = 2;

std::set<uint32_t> CreateIndexSet(uint32_t count) {
  const auto indices = std::views::iota(0U, count);
  return {indices.begin(), indices.end()};
}

void CheckFingerprint(const std::string& fingerprint, const std::string& expected_fingerprint) {
  if (fingerprint == expected_fingerprint) return;
  throw Error(ErrorCode::kInvalidInput,
              "the input has changed since the job started: its fingerprint is {}, expected {}",
              fingerprint, expected_fingerprint);
}

Assignment CreateListing(const IngestSpec& spec) {
  InputListing listing = spec.source->ListSplits();
  const bool may_have_changed = spec.earlier_release_listed_after_ms == 0 ||
                                listing.changed_at_ms > spec.earlier_release_listed_after_ms;
  if (!spec.expected_fingerprint.empty() && may_have_changed)
    CheckFingerprint(listing.fingerprint, spec.expected_fingerprint);
  Assignment common;
  common.set_fingerprint(listing.fingerprint);
  common.set_listing_version(listing.ComputeVersion());
  common.set_columns_json(Json(listing.columns).dump());
  common.set_has_distinct_pairs(listing.has_distinct_pairs);
  if (const auto half_life = listing.pair_rules.half_life) common.set_half_life(*half_life);
  common.set_min_user_pairs(listing.pair_rules.min_user_pairs);
  common.set_has_until(listing.pair_rules.has_until);
  if (const auto time = listing.pair_rules.recent_since) common.set_recent_since(*time);
  if (const auto time = listing.pair_rules.newest_since) common.set_newest_since(*time);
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
  std::ranges::stable_sort(listing.splits, std::greater(), &InputSplit::estimated_row_count);
  for (InputSplit& split : listing.splits) {
    Assignment::Split& listed = *common.add_all_splits();
    listed.set_index(common.all_splits_size() - 1);
    listed.set_is_validation(split.is_validation);
    listed.set_estimated_row_count(split.estimated_row_count);
    listed.set_source_descriptor(std::move(split.descriptor));
  }
  return common;
}

}  // namespace

SplitDispatcher::SplitDispatcher(const IngestSpec& spec, uint32_t thread_count)
    : SplitDispatcher(spec, thread_count, CreateListing(spec)) {}

SplitDispatcher::SplitDispatcher(const IngestSpec& spec, uint32_t thread_count, Assignment listing)
    : speeds_(spec.worker_speeds), thread_count_(thread_count), common_(std::move(listing)) {
  splits_.Swap(common_.mutable_all_splits());
  speeds_.resize(spec.worker_count);
}

SplitDispatcher::Replies SplitDispatcher::DispatchSplits(uint32_t generation,
                                                         std::span<const SplitRequest> requests) {
  Replies replies;
  if (std::exchange(generation_, generation) != generation) {
    is_finished_ = false;
    unassigned_splits_ = CreateIndexSet(splits_.size());
    unreported_workers_ = CreateIndexSet(generation == 0 ? 0 : speeds_.size());
    if (generation == 0) DealFirstSplits(replies);
  }
  for (const SplitRequest& request : requests) {
    RequireValid(request.worker() < speeds_.size(), kIngestSubject, "requesting worker");
    if (unreported_workers_.erase(request.worker()) > 0) {
      for (const uint32_t index : request.held_splits()) unassigned_splits_.erase(index);
      if (unreported_workers_.empty()) DealFirstSplits(replies);
    } else if (!unassigned_splits_.empty()) {
      Assignment& reply = replies.emplace_back(request.worker(), common_).second;
      for (size_t count = std::max<size_t>(request.thread_count(),
                                           unassigned_splits_.size() / (8 * speeds_.size()));
           count > 0 && !unassigned_splits_.empty(); --count) {
        MoveNextSplit(reply);
      }
    }
  }
  if (unreported_workers_.empty() && unassigned_splits_.empty() &&
      !std::exchange(is_finished_, true)) {
    for (uint32_t worker = 0; worker < speeds_.size(); ++worker) {
      replies.emplace_back(worker, common_).second.set_is_last(true);
    }
  }
  return replies;
}

void SplitDispatcher::DealFirstSplits(Replies& replies) {
  std::vector<Assignment> assignments(speeds_.size(), common_);
  using Load = std::pair<double, uint32_t>;  // Rows per speed, and worker.
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads;
  for (uint32_t worker = 0; worker < speeds_.size(); ++worker) loads.emplace(0, worker);
  for (size_t count = 2 * speeds_.size() * thread_count_; count > 0 && !unassigned_splits_.empty();
       --count) {
    const auto [load, worker] = loads.top();
    loads.pop();
    MoveNextSplit(assignments[worker]);
    const uint64_t row_count = assignments[worker].splits().rbegin()->estimated_row_count();
    loads.emplace(load + static_cast<double>(row_count + 1) / std::max(1U, speeds_[worker]),
                  worker);
  }
  for (uint32_t worker = 0; worker < speeds_.size(); ++worker) {
    if (worker > 0 && worker <= kListingCopyCount)
      *assignments[worker].mutable_all_splits() = splits_;
    replies.emplace_back(worker, std::move(assignments[worker]));
  }
}

void SplitDispatcher::MoveNextSplit(Assignment& assignment) {
  const uint32_t index = unassigned_splits_.extract(unassigned_splits_.begin()).value();
  *assignment.add_splits() = splits_[static_cast<int>(index)];
}

}  // namespace dsgd::shuffle
