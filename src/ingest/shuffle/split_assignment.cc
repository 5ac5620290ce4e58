#include "ingest/shuffle/split_assignment.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <queue>
#include <ranges>
#include <utility>

#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/round_context.h"

namespace dsgd::shuffle {
namespace {

// Workers 1 and 2 keep a copy of the listing, so that it survives two failures.
constexpr uint32_t kListingCopyCount = 2;

std::set<uint32_t> CreateIndexSet(uint32_t count) {
  const auto indices = std::views::iota(0U, count);
  return {indices.begin(), indices.end()};
}

Buffer EncodeAssignment(const Assignment& assignment) {
  Buffer encoded = Buffer::Allocate(assignment.ByteSizeLong());
  assignment.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(encoded.mutable_data()));
  return encoded;
}

void CheckFingerprint(const std::string& fingerprint, const std::string& expected_fingerprint) {
  if (fingerprint == expected_fingerprint) return;
  throw Error(ErrorCode::kInvalidInput,
              "the input has changed since the job started: its fingerprint is {}, expected {}",
              fingerprint, expected_fingerprint);
}

Assignment CreateListing(const IngestSpec& spec, std::vector<ListedPartition>& partitions) {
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
  common.set_excluded_user_digest(listing.excluded_user_digest);
  common.set_has_until(listing.pair_rules.has_until);
  if (const auto time = listing.pair_rules.recent_since) common.set_recent_since(*time);
  if (const auto time = listing.pair_rules.newest_since) common.set_newest_since(*time);
  common.set_latest_since(listing.pair_rules.latest_since);
  common.set_validation_after(listing.pair_rules.validation_after);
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
  if (spec.cache) {
    for (InputPartition& partition : listing.partitions)
      partitions.push_back({std::move(partition)});
  }
  std::ranges::stable_sort(listing.splits, std::greater(), &InputSplit::estimated_row_count);
  for (InputSplit& split : listing.splits) {
    Assignment::Split& listed = *common.add_all_splits();
    listed.set_index(common.all_splits_size() - 1);
    listed.set_is_validation(split.is_validation);
    listed.set_estimated_row_count(split.estimated_row_count);
    listed.set_source_descriptor(std::move(split.descriptor));
    if (!spec.cache || !split.partition) continue;
    listed.set_partition(*split.partition);
    partitions[*split.partition].estimated_row_count += split.estimated_row_count;
  }
  return common;
}

}  // namespace

SplitDispatcher::SplitDispatcher(const IngestSpec& spec, uint32_t thread_count)
    : SplitDispatcher(spec, thread_count, {}) {
  common_ = CreateListing(spec, partitions_);
  splits_.Swap(common_.mutable_all_splits());
  if (spec.cache && partitions_.empty())
    plan_->set_miss_reason("the input has no files with versions, as on a network mount");
  if (!partitions_.empty()) plan_.reset();
}

SplitDispatcher::SplitDispatcher(const IngestSpec& spec, uint32_t thread_count, Assignment listing)
    : speeds_(spec.worker_speeds),
      thread_count_(thread_count),
      spec_(spec),
      common_(std::move(listing)),
      plan_(common_.cache_plan()) {
  splits_.Swap(common_.mutable_all_splits());
  common_.clear_cache_plan();
  ValidateCachePlan(*plan_);
  speeds_.resize(spec.worker_count);
}

SplitDispatcher::Replies SplitDispatcher::DispatchSplits(std::span<const uint32_t> replacements,
                                                         std::span<const SplitRequest> requests) {
  Replies replies;
  if (std::exchange(generation_, replacements.size()) != replacements.size()) {
    is_dealt_ = is_finished_ = false;
    held_splits_.clear();
    served_sources_.clear();
    planner_ = {};
    unassigned_splits_.clear();
    unreported_workers_ = CreateIndexSet(replacements.empty() && plan_ ? 0 : speeds_.size());
  }
  for (const SplitRequest& request : requests) {
    RequireValid(request.worker() < speeds_.size(), kIngestSubject, "requesting worker");
    if (unreported_workers_.erase(request.worker()) > 0) {
      held_splits_.insert(request.held_splits().begin(), request.held_splits().end());
      served_sources_.insert(request.served_sources().begin(), request.served_sources().end());
      planner_.AddOffer(request.worker(), request.offer());
    } else if (!request.has_offer() && !unassigned_splits_.empty()) {
      Assignment reply = common_;
      for (size_t count = std::max<size_t>(request.thread_count(),
                                           unassigned_splits_.size() / (8 * speeds_.size()));
           count > 0 && !unassigned_splits_.empty(); --count) {
        MoveNextSplit(reply);
      }
      replies.emplace_back(request.worker(), EncodeAssignment(reply));
    }
  }
  if (!unreported_workers_.empty()) return replies;
  if (!std::exchange(is_dealt_, true)) {
    if (!plan_) CreatePlan();
    DealFirstSplits(replies);
  }
  if (unassigned_splits_.empty() && !std::exchange(is_finished_, true)) {
    Assignment last = common_;
    last.set_is_last(true);
    const Buffer encoded = EncodeAssignment(last);
    for (uint32_t worker = 0; worker < speeds_.size(); ++worker)
      replies.emplace_back(worker, encoded);
  }
  return replies;
}

// Workers cannot mix the splits of two plans.
void SplitDispatcher::CreatePlan() {
  PlannedCache planned = planner_.PlanCache(partitions_, speeds_.size(), spec_.memory_limit_bytes);
  for (Assignment::Split& split : splits_) {
    if (!split.has_partition()) continue;
    const std::optional<uint32_t> index = planned.indices[split.partition()];
    index ? split.set_partition(*index) : split.clear_partition();
  }
  plan_ = std::move(planned.plan);
  common_.set_listing_version(
      Digest::Compute(common_.listing_version() + plan_->SerializeAsString()).ToHex());
}

// A source stays lost while any worker holds a split for it, since that worker sends those rows.
void SplitDispatcher::AssignSources(std::span<Assignment> assignments) {
  lost_sources_.clear();
  const auto split_count = static_cast<uint32_t>(splits_.size());
  for (const uint32_t index : held_splits_) {
    if (split_count > 0 && index >= split_count) lost_sources_.insert(index / split_count - 1);
  }
  const Grid grid = Layout::Choose(spec_, common_.estimated_training_rows()).grid;
  for (uint32_t source = 0; std::cmp_less(source, plan_->sources_size()); ++source) {
    if (served_sources_.contains(source) || lost_sources_.contains(source)) continue;
    if (const OfferedSnapshot* snapshot = planner_.FindSnapshot(*plan_, source, grid)) {
      Assignment::ServedSource& served = *assignments[snapshot->worker].add_served_sources();
      served.set_source(source);
      served.set_snapshot(snapshot->index);
    } else {
      lost_sources_.insert(source);
    }
  }
}

void SplitDispatcher::ListUnassignedSplits() {
  std::vector<std::vector<uint32_t>> offsets;  // Of the indices of a split, by partition.
  for (const CachePlan::Partition& partition : plan_->partitions())
    offsets.emplace_back(partition.is_complete() ? 0 : 1, 0);
  for (const uint32_t source : lost_sources_) {
    RequireValid(std::cmp_less(source, plan_->sources_size()), kIngestSubject, "held split");
    for (const uint32_t partition : GetSourcePartitions(*plan_, source))
      offsets[partition].push_back((source + 1) * splits_.size());
  }
  const std::vector<uint32_t> whole_split = {0};
  for (const Assignment::Split& split : splits_) {
    for (const uint32_t offset :
         split.has_partition() ? offsets.at(split.partition()) : whole_split) {
      if (!held_splits_.contains(split.index() + offset))
        unassigned_splits_.insert(split.index() + offset);
    }
  }
}

void SplitDispatcher::DealFirstSplits(Replies& replies) {
  std::vector<Assignment> assignments(speeds_.size(), common_);
  AssignSources(assignments);
  ListUnassignedSplits();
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
  Assignment first = common_;
  *first.mutable_cache_plan() = *plan_;
  first.mutable_lost_sources()->Assign(lost_sources_.begin(), lost_sources_.end());
  const Buffer without_listing = EncodeAssignment(first);
  splits_.Swap(first.mutable_all_splits());
  const Buffer with_listing = EncodeAssignment(first);
  splits_.Swap(first.mutable_all_splits());
  for (uint32_t worker = 0; worker < speeds_.size(); ++worker) {
    replies.emplace_back(
        worker, worker > 0 && worker <= kListingCopyCount ? with_listing : without_listing);
    replies.emplace_back(worker, EncodeAssignment(assignments[worker]));
  }
}

void SplitDispatcher::MoveNextSplit(Assignment& assignment) {
  const uint32_t index = unassigned_splits_.extract(unassigned_splits_.begin()).value();
  const auto count = static_cast<uint32_t>(splits_.size());
  Assignment::Split& split = *assignment.add_splits() = splits_[static_cast<int>(index % count)];
  split.set_index(index);
  if (index >= count) split.set_lost_source(index / count - 1);
}

}  // namespace dsgd::shuffle
