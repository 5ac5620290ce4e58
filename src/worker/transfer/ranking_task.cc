#include "worker/transfer/ranking_task.h"

#include <spdlog/spdlog.h>

#include <future>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/digest_list.h"
#include "base/proto.h"
#include "base/resident_size.h"
#include "base/thread_pool.h"
#include "io/excluded_ids.h"
#include "io/id_list.h"
#include "model/stored_size.h"
#include "ranking/eligibility_table.h"
#include "ranking/segment_ranking.h"

namespace dsgd {
namespace {

constexpr int kRankingNiceIncrement = 5;
// Of the unused memory. The rest is for the output's buffers, and for a running job's repairs.
constexpr uint64_t kRankingMemoryDivisor = 2;
constexpr uint64_t kMinRankingMemoryDivisor = 32;  // Of the memory limit.
constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(100);

void WaitUntilReady(const RankingTaskContext& context, const auto& future) {
  while (future.wait_for(kCancellationCheckInterval) != std::future_status::ready)
    context.check_cancellation();
  context.report_progress();
}

PendingBlob StartFetch(const RankingTaskContext& context, const Digest& digest) {
  const auto promise = std::make_shared<std::promise<Buffer>>();
  const auto fetch = std::make_shared<ReleaseHandle>();  // Only the loop may set or release it.
  const std::shared_future<Buffer> content = promise->get_future();
  context.loop.Post([&blobs = context.blobs, digest, promise, fetch] {
    *fetch = blobs.Fetch(digest, [promise](Buffer blob) { promise->set_value(std::move(blob)); });
  });
  const ReleaseHandle cancellation =
      MakeReleaseHandle([&loop = context.loop, fetch] { loop.Post([fetch] { fetch->reset(); }); });
  return [&context, content, cancellation] {
    WaitUntilReady(context, content);
    return content.get();
  };
}

// Returns once the blob is written, so that the task holds one at a time.
Digest StoreTaskBlob(const RankingTaskContext& context, Buffer content) {
  const Digest digest = Digest::Compute(content.AsText());
  const auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> written = promise->get_future();
  context.loop.Post([&blobs = context.blobs, digest, content = std::move(content), promise] {
    blobs.Store(digest, content, [promise] { promise->set_value(); });
  });
  WaitUntilReady(context, written);
  return digest;
}

uint64_t MeasureMemoryBudget(uint64_t limit_bytes) {
  const uint64_t unused_bytes =
      limit_bytes - std::min<uint64_t>(limit_bytes, GetPrivateResidentBytes());
  return std::max(unused_bytes / kRankingMemoryDivisor, limit_bytes / kMinRankingMemoryDivisor);
}

uint64_t CountFittingThreads(const RankingTaskContext& context, uint64_t thread_bytes) {
  return std::clamp<uint64_t>(
      MeasureMemoryBudget(context.node.memory_limit_bytes) / (thread_bytes + 1), 1,
      std::max<uint64_t>(context.node.thread_count, 1));
}

SegmentBlobs OpenSegment(const RankingTaskContext& context) {
  const proto::transfer::SegmentBlobs& segment = context.task.segment();
  return {.metadata = context.metadata,
          .first_stripe = segment.first_stripe(),
          .shards = ParseDigests(segment.shards()),
          .known_items = ParseDigests(segment.known_items()),
          .excludes_validation_pairs = segment.excludes_validation_pairs(),
          .eligibility = ParseDigests(segment.eligibility()),
          .excluded_list = ParseDigests(segment.excluded_list()),
          .start_fetch = [&context](const Digest& digest) { return StartFetch(context, digest); }};
}

}  // namespace

void CheckItemRestrictions(const proto::transfer::Task& task, const AllowedRoots& roots) {
  CheckGroupItems({task.group_items().begin(), task.group_items().end()}, roots);
  if (task.has_exclude_file()) IdList::Open(task.exclude_file(), roots).ComputeDigest();
}

void RunEligibilityTask(const RankingTaskContext& context, const AllowedRoots& roots,
                        proto::transfer::Result& result) {
  const proto::transfer::Task& task = context.task;
  const DatasetSummary dataset = ModelInfo::Parse(context.metadata).dataset;
  EligibilitySpec spec{.group_items = {task.group_items().begin(), task.group_items().end()},
                       .dataset = dataset,
                       .roots = roots,
                       .report_progress = context.report_progress};
  if (!spec.group_items.empty()) {
    if (dataset.groups.empty()) throw Error(ErrorCode::kConflict, "{}", kNoUserGroupsError);
    for (const GroupCounts& group : dataset.groups) spec.group_names.push_back(group.name);
  }
  std::optional<IdList> list;
  bool has_other_readings = false;
  if (task.has_exclude_file()) {
    spec.excluded_list = &list.emplace(IdList::Open(task.exclude_file(), roots));
    const ExcludedIds excluded(*list, [](IdView) { return false; });
    if (dataset.item_id_type != IdType::kString) excluded.RequireIntegers();
    has_other_readings = excluded.HasOtherReadings();
  }
  constexpr uint64_t kReaderBytes = 32 << 20;
  ThreadPool pool(CountFittingThreads(context, kReaderBytes), kRankingNiceIncrement);
  std::vector<Digest> digests;
  const auto store_blob = [&](Buffer blob) {
    digests.push_back(StoreTaskBlob(context, std::move(blob)));
  };
  const uint64_t budget_bytes = MeasureMemoryBudget(context.node.memory_limit_bytes);
  for (const std::string& warning : EligibilityTable::Encode(spec, budget_bytes, pool, store_blob))
    result.add_warnings(warning);
  result.set_eligibility_id(ComputeEligibilityId(digests));
  result.set_table_blob_count(digests.size());
  // The tasks that hold the items compare them with those readings.
  if (has_other_readings) list->Encode(store_blob);
  for (const Digest& digest : digests) result.add_chunk_digests(digest.ToHex());
}

ItemChunks RunSplitTask(const RankingTaskContext& context) {
  // Each thread holds a shard.
  const uint64_t shard_bytes =
      StoredSize(context.metadata.get<ModelMetadata>()).GetDecodedShardBytes();
  ThreadPool pool(CountFittingThreads(context, shard_bytes), kRankingNiceIncrement);
  return SplitItems(OpenSegment(context), pool);
}

void RunRankingTask(const RankingTaskContext& context, const Buffer& catalog, SharedOutput& output,
                    proto::transfer::Result& result) {
  const TimePoint start_time = context.loop.GetTime();
  ThreadPool pool(context.node.thread_count, kRankingNiceIncrement);
  const SegmentRankingSummary summary =
      RankSegment(OpenSegment(context), ParseProto<proto::ranking::ItemCatalog>(catalog.AsText()),
                  {.top_k = context.task.top_k(),
                   .memory_budget_bytes = MeasureMemoryBudget(context.node.memory_limit_bytes),
                   .write_part = std::bind_front(&SharedOutput::WriteRankingPart, &output),
                   .report_progress = context.report_progress,
                   .uses_groups = !context.task.group_items().empty()},
                  pool);
  if (summary.has_empty_ranking && !context.task.group_items().empty())
    result.add_warnings(kNoEligibleItemWarning);
  spdlog::info("ranked segment {} in {:.1f} s, with {} item rows fetched in {} passes",
               context.task.stripe(), ToSeconds(context.loop.GetTime() - start_time),
               summary.fetched_item_count, summary.pass_count);
}

}  // namespace dsgd
