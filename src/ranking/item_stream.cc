#include "ranking/item_stream.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/error.h"

namespace dsgd {
namespace {

using proto::ranking::ItemChunk;

// Counts the float32 rows, their index, and three copies of the blob: this chunk, the one that is
// fetched meanwhile, and the ids in the worst case.
uint64_t EstimateChunkBytes(const ItemChunk& chunk, size_t rank) {
  constexpr uint64_t kIndexBytesPerItem = 48;
  return chunk.item_count() * (rank * sizeof(float) + PadRank(rank) + kIndexBytesPerItem) +
         3 * chunk.byte_count();
}

}  // namespace

ItemStream::ItemStream(const SegmentBlobs& segment, const proto::ranking::ItemCatalog& catalog,
                       uint64_t max_group_bytes, Executor& executor)
    : segment_(segment),
      executor_(executor),
      model_(ModelInfo::Parse(segment.metadata)),
      route_items_(RouteItems::Decode(segment.FetchBlob(segment.known_items.at(0)),
                                      model_.dataset.grid_size)),
      route_rows_(route_items_.hashes.AsSpan<uint64_t>().size(), kNoRow) {
  std::vector<const ItemChunk*> chunks;
  for (const ItemChunk& chunk : catalog.chunks()) {
    chunks.push_back(&chunk);
    item_count_ += chunk.item_count();
  }
  uint64_t item_count = item_count_;
  for (const uint64_t count : catalog.excluded_item_counts()) item_count += count;
  if (item_count == 0 || item_count != model_.dataset.item_count) {
    throw Error(ErrorCode::kCorruption, "the item chunks have {} rows, but item_count is {}",
                item_count, model_.dataset.item_count);
  }
  // Each segment starts a tier with its own chunk, so that the workers fetch from different
  // holders.
  std::ranges::sort(chunks, {}, [&](const ItemChunk* chunk) {
    return std::tuple(chunk->tier(), chunk->first_column() < segment.first_stripe,
                      chunk->first_column());
  });
  for (const ItemChunk* chunk : chunks) {
    const uint64_t memory_bytes = EstimateChunkBytes(*chunk, model_.rank);
    if (groups_.empty() || groups_.back().chunks.back()->tier() != chunk->tier() ||
        groups_.back().memory_bytes + memory_bytes > max_group_bytes) {
      groups_.emplace_back();
    }
    groups_.back().chunks.push_back(chunk);
    groups_.back().bounds.Include({chunk->max_norm(), chunk->max_bias()});
    groups_.back().memory_bytes += memory_bytes;
  }
}

uint64_t ItemStream::EstimateMemoryBytes() const {
  uint64_t group_bytes = 0;
  for (const Group& group : groups_) group_bytes = std::max(group_bytes, group.memory_bytes);
  return group_bytes + route_items_.hashes.size() + std::span(route_rows_).size_bytes();
}

void ItemStream::VisitGroups(const std::function<bool(ItemBounds)>& is_needed,
                             const GroupVisitor& visit) {
  std::vector<PendingBlob> next_fetches;
  for (auto group = groups_.begin(); group != groups_.end(); ++group) {
    std::vector<PendingBlob> fetches = std::exchange(next_fetches, {});
    if (!is_needed(group->bounds)) continue;
    if (fetches.empty()) fetches = StartFetches(*group);
    std::vector<Buffer> blobs;
    for (const PendingBlob& wait_for_blob : std::exchange(fetches, {})) {
      blobs.push_back(wait_for_blob());
    }
    if (const auto next = group + 1; next != groups_.end() && is_needed(next->bounds)) {
      next_fetches = StartFetches(*next);
    }
    VisitGroup(*group, std::move(blobs), visit);
  }
}

std::vector<PendingBlob> ItemStream::StartFetches(const Group& group) {
  std::vector<PendingBlob> fetches;
  fetches.reserve(group.chunks.size());
  for (const ItemChunk* chunk : group.chunks) {
    fetched_item_count_ += chunk->item_count();
    fetches.push_back(segment_.start_fetch(Digest::ParseHex(chunk->digest())));
  }
  return fetches;
}

void ItemStream::VisitGroup(const Group& group, std::vector<Buffer> blobs,
                            const GroupVisitor& visit) {
  std::vector<Shard> shards;
  std::vector<size_t> first_rows;
  IdColumn ids;
  GroupFlags flags{.row_bytes = group.chunks.front()->flag_row_bytes()};
  for (size_t index = 0; index < blobs.size(); ++index) {
    const Buffer blob = std::exchange(blobs[index], {});
    const size_t flag_bytes = group.chunks[index]->item_count() * flags.row_bytes;
    const Shard& shard =
        shards.emplace_back(Shard::Decode(blob.Slice(0, blob.size() - flag_bytes)));
    flags.AppendRows(blob.AsSpan<uint8_t>().last(flag_bytes));
    first_rows.push_back(ids.size());
    for (size_t row = 0; row < shard.items.ids.size(); ++row) ids.Append(shard.items.ids[row]);
  }
  const size_t rank = model_.rank;
  Buffer features = Buffer::Allocate(ids.size() * rank * sizeof(float));
  std::vector<float> biases(ids.size());
  RunParallelFor(executor_, shards.size(), [&](size_t index) {
    const Shard shard = std::move(shards[index]);
    const size_t first = first_rows[index];
    const size_t count = shard.items.ids.size();
    shard.ReadFactors(Side::kItems, 0,
                      features.AsMutableSpan<float>().subspan(first * rank, count * rank),
                      std::span(biases).subspan(first, count));
    SetRouteRows(*group.chunks[index], shard.items.ids, first);
  });
  const ItemIndex items(Similarity::kPrediction, {rank, features.AsSpan<float>(), biases},
                        {model_.dataset.item_id_type, &ids}, &executor_);
  visit(items, GroupMasks(items, flags, executor_), route_rows_);
  for (const ItemChunk* chunk : group.chunks) std::ranges::fill(GetRouteRows(*chunk), kNoRow);
}

std::span<uint32_t> ItemStream::GetRouteRows(const ItemChunk& chunk) {
  const auto offsets = route_items_.offsets.AsSpan<uint64_t>();
  const size_t end_column = size_t{chunk.first_column()} + chunk.column_count();
  DSGD_CHECK(end_column < offsets.size());
  return std::span(route_rows_).first(offsets[end_column]).subspan(offsets[chunk.first_column()]);
}

void ItemStream::SetRouteRows(const ItemChunk& chunk, const IdColumn& ids, size_t first_row) {
  absl::flat_hash_map<uint64_t, uint32_t> rows_by_hash;
  rows_by_hash.reserve(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) {
    rows_by_hash[ComputeItemHash(ids[row], model_.seed)] = static_cast<uint32_t>(first_row + row);
  }
  const std::span<uint32_t> rows = GetRouteRows(chunk);
  const auto hashes =
      route_items_.hashes.AsSpan<uint64_t>().subspan(rows.data() - route_rows_.data(), rows.size());
  std::ranges::transform(hashes, rows.begin(), [&](uint64_t hash) {
    const auto entry = rows_by_hash.find(hash);
    return entry != rows_by_hash.end() ? entry->second : kNoRow;
  });
}

}  // namespace dsgd
