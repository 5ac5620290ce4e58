#include "ingest/shuffle/round_context.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "base/resident_size.h"
#include "engine/segment_plan.h"
#include "ingest/grid_size.h"
#include "ingest/memory_guard.h"
#include "ingest/memory_limit.h"
#include "ingest/spill_space.h"
#include "model/objectives/objective.h"
#include "model/sampled_users.h"

namespace dsgd::shuffle {
namespace {

// Below this many ratings per worker, trimming the heap costs more than it gains.
constexpr uint64_t kMinRatingsToTrim = 1 << 24;

}  // namespace

Layout Layout::Choose(const IngestSpec& spec, uint64_t rating_count) {
  const uint32_t size = spec.options.grid_size.value_or(GetDefaultGridSize(rating_count));
  std::vector<uint32_t> speeds = spec.worker_speeds;
  speeds.resize(spec.worker_count);
  const Grid grid = PlanSegments(size, speeds, spec.replica_count);
  if (spec.worker_index >= grid.segment_count) return {grid};
  return {grid, grid.GetFirstStripe(spec.worker_index), grid.GetStripeCount(spec.worker_index)};
}

void RoundContext::AddTotals(const Totals& totals) {
  const std::lock_guard lock(totals_mutex_);
  MergeTotals(totals, totals_);
}

Totals RoundContext::TakeTotals() {
  const std::lock_guard lock(totals_mutex_);
  return std::exchange(totals_, {});
}

void RoundContext::RunParallel(size_t count, const std::function<void(size_t)>& body) {
  RunParallelFor(executor, count, [&](size_t index) {
    ThrowIfCancelled();
    CheckProcessMemory();
    body(index);
  });
}

void RoundContext::ThrowIfCancelled() const {
  if (is_cancelled_) throw Error(ErrorCode::kConflict, "the ingest was cancelled");
}

const ExcludedUsers& RoundContext::GetExcludedUsers() {
  const std::lock_guard lock(excluded_users_mutex_);
  if (!excluded_users_) excluded_users_.emplace(*spec.source, GetKey(Side::kUsers));
  return *excluded_users_;
}

void RoundContext::CheckSkippedRows(const Totals& totals) const {
  if (totals.skipped_row_count() <= spec.max_skipped_rows) return;
  throw Error(ErrorCode::kInvalidInput,
              "at least {} rows are malformed, but max_skipped_rows is {}; for example, {}",
              totals.skipped_row_count(), spec.max_skipped_rows, totals.skip_reason());
}

JobSize RoundContext::DescribeJobSize(const InputFacts& facts) const {
  JobSize size = GetJobSize(facts.summary, spec.options);
  size.grid_size = facts.layout.grid.size;
  size.worker_count = spec.worker_count;
  size.max_stripe_count = facts.layout.grid.GetMaxStripeCount();
  size.replicas_per_worker = spec.replicas_per_worker;
  size.is_warm_start = spec.initial_shard_count > 0 && spec.expected_fingerprint.empty();
  size.thread_count = executor.GetThreadCount();
  size.previous_rank = spec.previous_shards.rank;
  size.compares_with_warm_start = spec.ComparesWithInitialShards();
  size.fetched_versions = spec.fetched_versions;
  size.moves_all_users = facts.moves_all_users;
  size.keeps_known_items = spec.keeps_known_items;
  if (size.item_count == 0) size.rows.item_text_bytes = facts.local_item_text_bytes;
  return size;
}

void RoundContext::CheckVersionShuffleMemory(const InputFacts& facts, uint64_t max_sampled_hash) {
  const uint64_t byte_count = EstimateVersionShuffleBytes(
      DescribeJobSize(facts), static_cast<double>(max_sampled_hash) * 0x1p-64);
  CheckMemoryLimit(byte_count, spec.memory_limit_bytes);
  estimated_bytes_ = std::max<uint64_t>(estimated_bytes_, byte_count);
}

void RoundContext::CheckMemory(const InputFacts& facts, uint64_t min_rating_count) {
  if (facts.layout.stripe_count == 0) return;
  JobSize size = DescribeJobSize(facts);
  size.rating_count = std::max(size.rating_count, min_rating_count);
  const MemoryEstimate estimate = EstimateWorkerMemory(size);
  estimated_bytes_ = std::min(estimate.ingest_bytes, spec.memory_limit_bytes);
  size.replicas_per_worker = spec.GetRequiredReplicaCount();
  const MemoryEstimate required = EstimateWorkerMemory(size);
  CheckMemoryLimit(required.GetRequiredBytes(HasSpillSpace()) + spec.held_bytes,
                   spec.memory_limit_bytes);
  training_bytes_ = required.training_bytes;
  // One replica must have room for a checkpoint's rows. Placement delays any others that do not.
  size.is_warm_start = spec.initial_shard_count > 0;
  size.has_initial_users |= spec.resumes_checkpoint;
  size.replicas_per_worker = 1;
  CheckMemoryLimit(EstimateWorkerMemory(size).training_bytes, spec.memory_limit_bytes);
}

void RoundContext::CheckReceivedMemory(RatingReceiver& receiver) {
  ThrowIfCancelled();
  const PairStore& store = receiver.GetStore();
  // The margin exceeds the error of the estimated count.
  const JobSize segment = {.rating_count = store.EstimatePairCount() / 10 * 9,
                           .replicas_per_worker = spec.GetRequiredReplicaCount()};
  // The ids are copied before CheckMemory knows their counts.
  const uint64_t id_copy_bytes = (kIdCopyCount - 1) * store.GetMinIdTextByteCount();
  const uint64_t received_bytes =
      store.GetByteCount() + receiver.GetQueuedByteCount() + id_copy_bytes;
  estimated_bytes_ =
      std::min(2 * received_bytes, spec.memory_limit_bytes);  // With their sorted copies.
  const MemoryEstimate estimate = {received_bytes, EstimateWorkerMemory(segment).training_bytes,
                                   store.GetByteCount()};
  CheckMemoryLimit(estimate.GetRequiredBytes(HasSpillSpace()), spec.memory_limit_bytes);
}

void RoundContext::ReleaseFreeMemoryNearLimit() const {
  if (GetResidentBytes() >= spec.memory_limit_bytes / 4 * 3) ReleaseFreePages();
}

// In a task of its own, so that the next round does not wait for it.
void RoundContext::ReleaseFreeMemory(const InputFacts& facts) {
  if (facts.summary.input_row_count / spec.worker_count < kMinRatingsToTrim) return;
  executor.Submit([] { malloc_trim(0); });
}

bool RoundContext::IsRanked() const { return IsValidatedByRanking(spec.options.objective); }

bool RoundContext::ClipsOutliers() const {
  return GetTraits(spec.options.objective).clips_outliers &&
         spec.options.outliers != OutlierPolicy::kKeep;
}

SampleSpec RoundContext::GetSampleSpec(const InputFacts& facts) const {
  const DatasetSummary& summary = facts.summary;
  const uint32_t user_count =
      GetMaxSampleSize(IsRanked(), summary.user_count, summary.training_count);
  return {facts.layout.grid.size,
          spec.options.seed,
          user_count,
          IsRanked(),
          static_cast<uint32_t>(summary.groups.size()),
          IsRanked() ? GetGroupSampleSize(user_count, summary.groups.size()) : 0,
          facts.holdout ? facts.holdout->max_uniform_hash : UINT64_MAX};
}

}  // namespace dsgd::shuffle
