#include "ingest/cache/partition_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <string_view>
#include <utility>

#include "base/proto.h"
#include "ingest/cache/cell_pools.h"
#include "ingest/cache/dropped_users.h"

namespace dsgd::shuffle {

proto::ingest::CacheOffer CreateCacheOffer(std::span<const StoredSnapshot> snapshots,
                                           RoundContext& context) {
  const CacheSpec& spec = *context.spec.cache;
  proto::ingest::CacheOffer offer;
  offer.set_capacity_bytes(spec.capacity_bytes);
  for (const StoredSnapshot& stored : snapshots) {
    const auto header = ParseProto<SnapshotHeader>(stored.header.AsText());
    auto& offered = *offer.add_snapshots();
    offered.set_byte_count(stored.byte_count);
    offered.set_is_copy(stored.is_copy);
    *offered.mutable_users() = header.users();
    const std::vector<bool> lacks_users =
        FindIncompletePartitions(context.GetExcludedUsers(), header);
    bool are_pools_usable = std::ranges::all_of(header.cell_pools(), [&](const auto& entry) {
      return CanReuse(entry.second, spec.window, spec.half_life);
    });
    for (size_t index = 0; const SnapshotHeader::Partition& partition : header.partitions()) {
      const bool is_usable =
          !lacks_users[index++] && CanReuse(partition.facts(), spec.window, spec.half_life);
      const uint64_t key = HashPartitionKey(partition.key());
      if (IsPooled(partition.facts())) {
        are_pools_usable = are_pools_usable && is_usable;
        offered.add_pooled_keys(key);
      } else {
        is_usable ? offered.add_usable_keys(key) : offered.add_unusable_keys(key);
      }
    }
    if (!are_pools_usable)
      offered.mutable_unusable_keys()->MergeFrom(std::exchange(*offered.mutable_pooled_keys(), {}));
  }
  return offer;
}

void PartitionCache::AcceptPlan(const CachePlan& plan, const InputFacts& facts) {
  ValidateCachePlan(plan);
  RequireValid(context_.spec.cache || plan.partitions().empty(), kIngestSubject, "cache plan");
  plan_ = plan;
  rules_ = facts.pair_rules;
  grid_ = facts.layout.grid;
  if (!plan.partitions().empty() && facts.layout.stripe_count > 0 &&
      context_.spec.cache->capacity_bytes > 0)
    next_buffers_.emplace();
}

void PartitionCache::AddLostSources(const proto::ingest::Assignment& assignment) {
  for (const uint32_t source : assignment.lost_sources()) {
    RequireValid(std::cmp_less(source, plan_.sources_size()), kIngestSubject, "lost source");
    lost_sources_.insert(source);
  }
}

Totals PartitionCache::SendSource(uint32_t source, const Snapshot& snapshot,
                                  const std::function<void()>& before_send, const Outbox& outbox) {
  RequireValid(
      std::cmp_less(source, plan_.sources_size()) &&
          HashRange::Parse(snapshot.header.users()).Contains(GetSourceUsers(plan_, source)),
      kIngestSubject, "users of a source");
  std::map<std::string_view, const RowFacts*> facts_by_key;
  for (const SnapshotHeader::Partition& partition : snapshot.header.partitions())
    facts_by_key[partition.key()] = &partition.facts();
  Totals totals;
  bool supplies_pools = false;
  for (const uint32_t index : GetSourcePartitions(plan_, source)) {
    const CachePlan::Partition& planned = plan_.partitions(static_cast<int>(index));
    const RowFacts* const facts = facts_by_key[planned.key()];
    RequireValid(facts != nullptr && IsPooled(*facts) == planned.is_pooled(), kIngestSubject,
                 "partition of a source");
    if (planned.first_source() != source) continue;
    supplies_pools |= planned.is_pooled();
    MergeTotals(ComputePartitionTotals(AdaptRowFacts(*facts, rules_, planned.layout_location()),
                                       plan_, index, rules_, context_.spec.options.refit),
                totals);
  }
  if (supplies_pools)
    MergeTotals(ComputePoolTotals(snapshot.header, rules_, context_.spec.options.refit), totals);
  std::optional<Snapshot> own_part =
      SendSnapshotParts(snapshot, plan_, source, grid_, context_.spec.worker_index,
                        context_.executor, before_send, outbox);
  const std::lock_guard lock(mutex_);
  if (own_part && own_parts_) (*own_parts_)[source] = *std::move(own_part);
  return totals;
}

SnapshotsBySource PartitionCache::TakeSources(std::vector<Buffer> bundles, const Totals& totals) {
  for (uint32_t index = 0; const CachePlan::Partition& planned : plan_.partitions()) {
    const auto facts = totals.partitions().find(index++);
    if (!planned.is_validation() && !planned.is_rating() && facts != totals.partitions().end() &&
        !facts->second.cells().empty()) {
      counted_partitions_.push_back(facts->first);
    }
  }
  SnapshotsBySource sources;
  AddSnapshotBundles(std::move(bundles), plan_, sources);
  // A source that has arrived from a worker that was lost afterwards may also be served here.
  const std::lock_guard lock(mutex_);
  sources.merge(*std::exchange(own_parts_, std::nullopt));
  return sources;
}

bool PartitionCache::IsKeepingSnapshot() {
  const std::lock_guard lock(mutex_);
  return next_buffers_.has_value();
}

void PartitionCache::KeepBlocks(std::vector<Buffer> blocks) {
  const std::lock_guard lock(mutex_);
  if (next_buffers_) std::ranges::move(blocks, std::back_inserter(*next_buffers_));
}

void PartitionCache::KeepDictionary(Snapshot without_blocks) {
  const std::vector<Buffer> buffers = std::move(without_blocks).Encode();
  const std::lock_guard lock(mutex_);
  if (next_buffers_) next_buffers_->insert(next_buffers_->begin(), buffers.begin(), buffers.end());
}

void PartitionCache::DropSnapshot() {
  const std::lock_guard lock(mutex_);
  if (next_buffers_)
    spdlog::warn("the partitions are not cached: the job leaves no memory for them");
  next_buffers_.reset();
}

void PartitionCache::CompleteResult(IngestResult& result) {
  result.partition_count = counted_partitions_.size();
  result.reused_partition_count = std::ranges::count_if(counted_partitions_, [&](uint32_t index) {
    const auto has_partition = [&](uint32_t source) { return HasPartition(plan_, source, index); };
    return plan_.partitions(static_cast<int>(index)).is_complete() &&
           std::ranges::none_of(lost_sources_, has_partition);
  });
  result.cache_miss_reason = lost_sources_.empty()
                                 ? plan_.miss_reason()
                                 : "the only copy of a worker's cache was lost during ingest";
  if (!next_buffers_) return;
  if (CountBytes(*next_buffers_) > context_.GetSpareTrainingByteCount()) return DropSnapshot();
  result.snapshot = *std::exchange(next_buffers_, std::nullopt);
}

Totals ComputePartitionTotals(RowFacts facts, const CachePlan& plan, uint32_t index,
                              const PairRules& rules, bool is_refit) {
  const CachePlan::Partition& planned = plan.partitions(static_cast<int>(index));
  const RowOrigin origin = {planned.is_validation(), planned.is_rating()};
  Totals totals = ComputeReadTotals(facts, origin, rules, is_refit);
  // The reason quotes a row, which may be that of an excluded user.
  if (!facts.skip_reason().empty())
    facts.set_skip_reason("a row of a cached partition, which --force-ingest would name");
  MergePartitionFacts(WrapPartitionFacts(std::move(facts), origin, index, plan.partitions_size()),
                      totals);
  return totals;
}

}  // namespace dsgd::shuffle
