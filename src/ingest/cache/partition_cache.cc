#include "ingest/cache/partition_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace dsgd::shuffle {

CacheOffer PartitionCache::OfferSnapshot(std::vector<Buffer> buffers) {
  const CacheSpec& spec = *context_.spec.cache;
  CacheOffer offer;
  offer.set_capacity_bytes(spec.capacity_bytes);
  offer.set_declines_recording(spec.declines_recording);
  if (buffers.empty()) return offer;
  offer.set_byte_count(CountBytes(buffers));
  offered_ = Snapshot::Decode(std::move(buffers));
  *offer.mutable_users() = offered_->header.users();
  for (const SnapshotHeader::Partition& partition : offered_->header.partitions()) {
    if (CanReuse(partition.facts(), spec.window, spec.half_life))
      offer.add_partition_keys(partition.key());
  }
  return offer;
}

void PartitionCache::AcceptPlan(const CachePlan& plan, const InputFacts& facts) {
  ValidateCachePlan(plan, context_.spec.worker_count);
  RequireValid(context_.spec.cache || plan.partitions().empty(), kIngestSubject, "cache plan");
  plan_ = plan;
  rules_ = facts.pair_rules;
  grid_ = facts.layout.grid;
  if (!plan.partitions().empty() && facts.layout.stripe_count > 0 &&
      context_.spec.cache->capacity_bytes > 0)
    next_.emplace();
}

Totals PartitionCache::SendSources(const std::function<void()>& before_send, const Outbox& outbox) {
  const Snapshot snapshot = std::exchange(offered_, std::nullopt).value_or(Snapshot());
  const uint32_t worker_index = context_.spec.worker_index;
  // A replacement has offered nothing. The rows of its sources are read again.
  if (std::ranges::count(context_.spec.replacements, worker_index) > 0) return {};
  Totals totals;
  for (int index = 0; index < plan_.partitions_size(); ++index) {
    const CachePlan::Partition& planned = plan_.partitions(index);
    if (planned.sources().empty() ||
        plan_.sources(static_cast<int>(planned.sources(0))).worker() != worker_index) {
      continue;
    }
    const auto& partitions = snapshot.header.partitions();
    const auto cached = std::ranges::find_if(
        partitions, [&](const auto& partition) { return partition.key() == planned.key(); });
    RequireValid(cached != partitions.end(), kIngestSubject, "cached partition");
    MergeTotals(
        ComputePartitionTotals(AdaptRowFacts(cached->facts(), rules_, planned.layout_location()),
                               plan_, index, rules_, context_.spec.options.refit),
        totals);
  }
  own_parts_ = SendSnapshotParts(snapshot, plan_, grid_, worker_index, context_.executor,
                                 before_send, outbox);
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

void PartitionCache::CompleteResult(std::span<const uint32_t> replacements, IngestResult& result) {
  const auto is_lost = [&](uint32_t source) {
    return std::ranges::count(replacements, plan_.sources(static_cast<int>(source)).worker()) > 0;
  };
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
  (*totals.mutable_partitions())[index] = std::move(facts);
  return totals;
}

}  // namespace dsgd::shuffle
