#include "ingest/cache/cache_plan.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "ingest/shuffle/byte_stream.h"
#include "io/input_partitions.h"

namespace dsgd::shuffle {
namespace {

constexpr uint64_t kMemoryDivisor = 2;

// Returns the parts of `range` that are not in `taken`.
HashRanges SubtractRanges(HashRange range, const HashRanges& taken) {
  HashRanges parts;
  for (const HashRange other : taken) {
    if (range.Intersect(other).IsEmpty()) continue;
    if (other.first > range.first) parts.push_back({range.first, other.first - 1});
    if (other.last >= range.last) return parts;
    range.first = other.last + 1;
  }
  if (!range.IsEmpty()) parts.push_back(range);
  return parts;
}

struct RankedOffer {
  uint32_t worker = 0;
  HashRange users;
  std::set<std::string_view> keys;
  uint64_t byte_count = 0;
  uint64_t row_count = 0;  // Of the listed partitions that it has, over all users.
};

std::vector<RankedOffer> RankOffers(std::span<const ListedPartition> partitions,
                                    const std::map<uint32_t, CacheOffer>& offers) {
  std::vector<RankedOffer> ranked;
  for (const auto& [worker, offer] : offers) {
    for (const CacheOffer::Snapshot& snapshot : offer.snapshots()) {
      RankedOffer candidate = {worker,
                               HashRange::Parse(snapshot.users()),
                               {snapshot.partition_keys().begin(), snapshot.partition_keys().end()},
                               snapshot.byte_count()};
      for (const ListedPartition& listed : partitions) {
        if (candidate.keys.contains(listed.partition.key))
          candidate.row_count += listed.estimated_row_count + 1;
      }
      if (candidate.row_count > 0) ranked.push_back(std::move(candidate));
    }
  }
  std::ranges::stable_sort(ranked, std::greater(), &RankedOffer::row_count);
  return ranked;
}

// Gives each hash to the best offer that has it. Returns the offer of each source.
std::vector<const RankedOffer*> AddSources(const std::vector<RankedOffer>& offers,
                                           CachePlan& plan) {
  HashRanges taken;
  std::map<uint64_t, const RankedOffer*> offers_by_first_hash;
  for (const RankedOffer& offer : offers) {
    for (const HashRange part : SubtractRanges(offer.users, taken)) {
      taken.insert(std::ranges::lower_bound(taken, part.first, {}, &HashRange::first), part);
      offers_by_first_hash[part.first] = &offer;
    }
  }
  std::vector<const RankedOffer*> source_offers;
  for (const HashRange range : taken) {
    CachePlan::Source& source = *plan.add_sources();
    source.set_worker(source_offers.emplace_back(offers_by_first_hash.at(range.first))->worker);
    *source.mutable_users() = range.ToProto();
  }
  return source_offers;
}

}  // namespace

HashRange HashRange::OfStripes(uint32_t first, uint32_t count, uint32_t grid_size) {
  const auto get_first_hash = [&](unsigned __int128 stripe) {
    return static_cast<uint64_t>(((stripe << 64) + grid_size - 1) / grid_size);
  };
  return {get_first_hash(first), get_first_hash(first + count) - 1};
}

proto::ingest::HashRange HashRange::ToProto() const {
  proto::ingest::HashRange range;
  range.set_first(first);
  range.set_last(last);
  return range;
}

bool ContainsHash(const HashRanges& ranges, uint64_t hash) {
  const auto range = std::ranges::lower_bound(ranges, hash, {}, &HashRange::last);
  return range != ranges.end() && range->Contains(hash);
}

PlannedCache PlanCache(std::span<const ListedPartition> partitions,
                       const std::map<uint32_t, CacheOffer>& offers, uint32_t worker_count,
                       uint64_t memory_limit_bytes) {
  if (std::ranges::any_of(offers, [](auto& entry) { return entry.second.declines_recording(); }))
    return {.indices = std::vector<std::optional<uint32_t>>(partitions.size())};
  PlannedCache result;
  const std::vector<RankedOffer> ranked = RankOffers(partitions, offers);
  const std::vector<const RankedOffer*> source_offers = AddSources(ranked, result.plan);
  uint64_t byte_count = 0;
  bool has_capacity = false;
  for (const RankedOffer& offer : ranked) byte_count += offer.byte_count;
  for (const auto& [worker, offer] : offers) has_capacity |= offer.capacity_bytes() > 0;
  for (const auto& [listed, row_count] : partitions) {
    CachePlan::Partition partition;
    partition.set_key(listed.key);
    partition.set_layout_location(listed.layout_location);
    partition.set_is_validation(listed.is_validation);
    partition.set_is_rating(listed.is_rating);
    partition.set_is_group(listed.is_group);
    for (uint32_t source = 0; source < source_offers.size(); ++source) {
      if (source_offers[source]->keys.contains(listed.key)) partition.add_sources(source);
    }
    std::optional<uint32_t>& index = result.indices.emplace_back();
    if (!ListUncachedUsers(result.plan, partition).empty()) {
      const uint64_t new_byte_count = byte_count + row_count * kRecordedRowBytes;
      if (!has_capacity || new_byte_count / worker_count > memory_limit_bytes / kMemoryDivisor)
        continue;
      byte_count = new_byte_count;
    }
    index = result.plan.partitions_size();
    *result.plan.add_partitions() = std::move(partition);
  }
  return result;
}

void ValidateCachePlan(const CachePlan& plan, uint32_t worker_count) {
  RequireValid(std::cmp_less_equal(plan.partitions_size(), kMaxPartitionCount), kIngestSubject,
               "partition count");
  for (const CachePlan::Source& source : plan.sources())
    RequireValid(source.worker() < worker_count, kIngestSubject, "worker of a source");
  for (const CachePlan::Partition& partition : plan.partitions()) {
    for (const uint32_t source : partition.sources())
      RequireValid(std::cmp_less(source, plan.sources_size()), kIngestSubject, "source");
  }
}

std::optional<int> FindSourceSnapshot(const CacheOffer& offer, const CachePlan& plan,
                                      uint32_t source) {
  const HashRange users = HashRange::Parse(plan.sources(static_cast<int>(source)).users());
  for (int index = 0; index < offer.snapshots_size(); ++index) {
    const CacheOffer::Snapshot& snapshot = offer.snapshots(index);
    const std::set<std::string_view> keys(snapshot.partition_keys().begin(),
                                          snapshot.partition_keys().end());
    const auto lacks_partition = [&](const CachePlan::Partition& partition) {
      return std::ranges::binary_search(partition.sources(), source) &&
             !keys.contains(partition.key());
    };
    if (snapshot.users().first() <= users.first && snapshot.users().last() >= users.last &&
        std::ranges::none_of(plan.partitions(), lacks_partition))
      return index;
  }
  return std::nullopt;
}

HashRanges ListUncachedUsers(const CachePlan& plan, const CachePlan::Partition& partition) {
  HashRanges cached;
  for (const uint32_t source : partition.sources())
    cached.push_back(HashRange::Parse(plan.sources(static_cast<int>(source)).users()));
  return SubtractRanges({}, cached);
}

}  // namespace dsgd::shuffle
