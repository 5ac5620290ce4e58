#include "ingest/cache/partition_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "ingest/cache/dropped_users.h"

namespace dsgd::shuffle {

CacheOffer PartitionCache::OfferSnapshots(std::vector<std::vector<Buffer>> snapshots) {
  const CacheSpec& spec = *context_.spec.cache;
  offer_.set_capacity_bytes(spec.capacity_bytes);
  offer_.set_declines_recording(spec.declines_recording);
  for (std::vector<Buffer>& buffers : snapshots) {
    CacheOffer::Snapshot& offered = *offer_.add_snapshots();
    offered.set_byte_count(CountBytes(buffers));
    const SnapshotHeader& header =
        offered_.emplace_back(Snapshot::Decode(std::move(buffers))).header;
    *offered.mutable_users() = header.users();
    for (const SnapshotHeader::Partition& partition : header.partitions()) {
      if (CanReuse(partition.facts(), spec.window, spec.half_life) &&
          HasAllDroppedUsers(context_.GetExcludedUsers(), partition))
        offered.add_partition_keys(partition.key());
    }
  }
  return offer_;
}

void PartitionCache::AcceptPlan(const proto::ingest::Assignment& assignment,
                                const InputFacts& facts) {
  const CachePlan& plan = assignment.cache_plan();
  ValidateCachePlan(plan, context_.spec.worker_count);
  RequireValid(context_.spec.cache || plan.partitions().empty(), kIngestSubject, "cache plan");
  plan_ = plan;
  rules_ = facts.pair_rules;
  grid_ = facts.layout.grid;
  if (!plan.partitions().empty() && facts.layout.stripe_count > 0 &&
      context_.spec.cache->capacity_bytes > 0)
    next_.emplace();
  for (uint32_t source = 0; std::cmp_less(source, plan.sources_size()); ++source) {
    if (plan.sources(static_cast<int>(source)).worker() == context_.spec.worker_index &&
        std::ranges::count(assignment.lost_sources(), source) == 0)
      served_sources_.push_back(source);
  }
}

void PartitionCache::AddLostSources(const proto::ingest::Assignment& assignment) {
  lost_sources_.insert(assignment.lost_sources().begin(), assignment.lost_sources().end());
}

Totals PartitionCache::SendSources(const std::function<void()>& before_send, const Outbox& outbox) {
  const std::vector<Snapshot> snapshots = std::exchange(offered_, {});
  Totals totals;
  for (const uint32_t source : served_sources_) {
    const std::optional<int> position = FindSourceSnapshot(offer_, plan_, source);
    RequireValid(position.has_value(), kIngestSubject, "source of a plan");
    const Snapshot& snapshot = snapshots[position.value_or(0)];
    for (int index = 0; index < plan_.partitions_size(); ++index) {
      const CachePlan::Partition& planned = plan_.partitions(index);
      if (planned.sources().empty() || planned.sources(0) != source) continue;
      const auto cached = std::ranges::find_if(
          snapshot.header.partitions(),
          [&](const auto& partition) { return partition.key() == planned.key(); });
      MergeTotals(
          ComputePartitionTotals(AdaptRowFacts(cached->facts(), rules_, planned.layout_location()),
                                 plan_, index, rules_, context_.spec.options.refit),
          totals);
    }
    if (std::optional<Snapshot> part = SendSnapshotParts(snapshot, plan_, source, grid_,
                                                         context_.executor, before_send, outbox))
      own_parts_[source] = *std::move(part);
  }
  return totals;
}

SnapshotsBySource PartitionCache::TakeSources(std::vector<Buffer> bundles, const Totals& totals) {
  for (int index = 0; index < plan_.partitions_size(); ++index) {
    const CachePlan::Partition& planned = plan_.partitions(index);
    const auto facts = totals.partitions().find(index);
    if (!planned.is_validation() && !planned.is_rating() && facts != totals.partitions().end() &&
        !facts->second.cells().empty()) {
      counted_partitions_.push_back(index);
    }
  }
  AddSnapshotBundles(std::move(bundles), plan_, own_parts_);
  return std::exchange(own_parts_, {});
}

bool PartitionCache::IsKeepingSnapshot() {
  const std::lock_guard lock(next_mutex_);
  return next_.has_value();
}

void PartitionCache::KeepBlocks(std::vector<Buffer> blocks) {
  const std::lock_guard lock(next_mutex_);
  if (next_) std::ranges::move(blocks, std::back_inserter(next_->blocks));
}

void PartitionCache::KeepDictionary(Snapshot without_blocks) {
  const std::lock_guard lock(next_mutex_);
  if (!next_) return;
  without_blocks.blocks = std::move(next_->blocks);
  next_ = std::move(without_blocks);
}

void PartitionCache::DropSnapshot() {
  const std::lock_guard lock(next_mutex_);
  if (next_) spdlog::warn("the partitions are not cached: the job leaves no memory for them");
  next_.reset();
}

void PartitionCache::CompleteResult(IngestResult& result) {
  const auto is_lost = [&](uint32_t source) { return lost_sources_.contains(source); };
  result.partition_count = counted_partitions_.size();
  result.reused_partition_count = std::ranges::count_if(counted_partitions_, [&](int index) {
    const CachePlan::Partition& partition = plan_.partitions(index);
    return ListUncachedUsers(plan_, partition).empty() &&
           std::ranges::none_of(partition.sources(), is_lost);
  });
  if (!next_) return;
  std::vector<Buffer> buffers = next_->Encode();
  if (CountBytes(buffers) > context_.GetSpareTrainingByteCount()) return DropSnapshot();
  result.snapshot = std::move(buffers);
  next_.reset();
}

Totals ComputePartitionTotals(RowFacts facts, const CachePlan& plan, uint32_t index,
                              const PairRules& rules, bool is_refit) {
  const CachePlan::Partition& planned = plan.partitions(static_cast<int>(index));
  Totals totals =
      ComputeReadTotals(facts, {planned.is_validation(), planned.is_rating()}, rules, is_refit);
  // The reason quotes a row, which may be that of an excluded user.
  if (!facts.skip_reason().empty())
    facts.set_skip_reason("a row of a cached partition, which --force-ingest would name");
  (*totals.mutable_partitions())[index] = std::move(facts);
  return totals;
}

}  // namespace dsgd::shuffle
