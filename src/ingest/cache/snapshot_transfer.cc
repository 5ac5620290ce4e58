#include "ingest/cache/snapshot_transfer.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/proto.h"
#include "ingest/shuffle/sorted_id_table.h"
#include "ingest/shuffle/totals.h"
#include "model/options.h"

namespace dsgd::shuffle {
namespace {

// A bundle has one piece, whose key is above all stripes and names its source and its kind.
enum PieceKind : uint8_t {
  kHeaderPiece,
  kItemSetPiece,
  kDroppedChecksumPiece,
  kItemChunkPiece,
  kBlockPiece,
  kPieceKindCount
};
constexpr uint32_t kPairSampleKey = kMaxGridSize;
constexpr uint32_t kFirstSnapshotKey = kPairSampleKey + 1;

ItemSet FindUsedItems(const Snapshot& part, Executor& executor) {
  const RowFormat format(part.header);
  const std::vector<uint16_t> partitions(format.partitions.size(), 0);
  return CollectItems(executor, format.item_index_limit, part.blocks.size(),
                      [&](size_t index, ItemSet& items) {
                        PairRows pairs;
                        for (BlockReader reader(part.blocks[index]); reader.ReadRecord();) {
                          reader.DecodePairs(format, partitions, pairs);
                          for (size_t pair = 0; pair < pairs.pair_count; ++pair)
                            items.Insert(pairs.items[pair] / 2);
                        }
                      });
}

void SendPart(Snapshot part, Executor& executor,
              const std::function<void(PieceKind, std::string_view)>& send) {
  for (SnapshotHeader::Partition& partition : *part.header.mutable_partitions())
    partition.mutable_facts()->clear_pair_sample();
  part.header.clear_cell_pools();
  send(kHeaderPiece, part.header.SerializeAsString());
  const ItemSet items = FindUsedItems(part, executor);
  send(kItemSetPiece, EncodeItemSet(items).AsText());
  if (!part.dropped_checksums.empty()) send(kDroppedChecksumPiece, part.dropped_checksums.AsText());
  RunParallelFor(executor, part.item_chunks.size(), [&](size_t index) {
    const Buffer& chunk = part.item_chunks[index];
    std::vector<HashedId> ids =
        DecodeIdChunk(chunk, part.header.item_index_limit(), /*hash_key=*/0);
    std::erase_if(ids, [&](const HashedId& id) { return !items.Contains(id.payload); });
    if (!ids.empty()) send(kItemChunkPiece, EncodeIdChunk(GetIdChunkNumber(chunk), ids).AsText());
  });
  for (const Buffer& block : part.blocks) send(kBlockPiece, block.AsText());
}

}  // namespace

std::optional<Snapshot> SendSnapshotParts(const Snapshot& snapshot, const CachePlan& plan,
                                          uint32_t source, const Grid& grid, uint32_t own_worker,
                                          Executor& executor,
                                          const std::function<void()>& before_send,
                                          const Outbox& outbox) {
  std::optional<Snapshot> own_part;
  std::vector<std::pair<uint32_t, Snapshot>> sent_parts;  // With their workers.
  for (uint32_t worker = 0; worker < grid.segment_count; ++worker) {
    const HashRange users =
        GetSourceUsers(plan, source).Intersect(HashRange::OfWorker(grid, worker));
    if (users.IsEmpty()) continue;
    Snapshot part = snapshot;
    std::erase_if(part.blocks, [&](const Buffer& block) {
      return GetBlockUsers(block).Intersect(users).IsEmpty();
    });
    if (worker == own_worker) {
      own_part = std::move(part);
    } else {
      sent_parts.emplace_back(worker, std::move(part));
    }
  }
  // One connection carries only a part of the link's rate.
  RunParallelFor(executor, sent_parts.size(), [&](size_t index) {
    const uint32_t worker = sent_parts[index].first;
    SendPart(std::move(sent_parts[index].second), executor,
             [&](PieceKind kind, std::string_view bytes) {
               before_send();
               SendPieces({{worker, kFirstSnapshotKey + source * kPieceKindCount + kind, bytes}},
                          outbox);
             });
  });
  return own_part;
}

void SendPairSamples(Totals& totals, uint32_t worker_count, const Outbox& outbox) {
  std::map<uint32_t, Totals> samples_by_worker;
  for (auto& [index, facts] : *totals.mutable_partitions()) {
    if (facts.pair_sample().empty()) continue;
    (*samples_by_worker[index % worker_count].mutable_partitions())[index]
        .mutable_pair_sample()
        ->Swap(facts.mutable_pair_sample());
  }
  for (const auto& [worker, samples] : samples_by_worker)
    SendPieces({{worker, kPairSampleKey, samples.SerializeAsString()}}, outbox);
}

bool IsSnapshotBundle(const Buffer& bundle) { return GetFirstKey(bundle) >= kPairSampleKey; }

Totals TakePairSamples(std::vector<Buffer>& bundles) {
  const auto samples = std::ranges::stable_partition(
      bundles, [](const Buffer& bundle) { return GetFirstKey(bundle) != kPairSampleKey; });
  const Pieces pieces = UnpackBundles({samples.begin(), samples.end()}, kPairSampleKey, 1)[0];
  bundles.erase(samples.begin(), samples.end());
  Totals sum;
  for (const Buffer& piece : pieces) MergeTotals(ParseProto<Totals>(piece.AsText()), sum);
  return sum;
}

void AddSnapshotBundles(std::vector<Buffer> bundles, const CachePlan& plan,
                        SnapshotsBySource& snapshots) {
  std::vector<Pieces> pieces =
      UnpackBundles(std::move(bundles), kFirstSnapshotKey, plan.sources_size() * kPieceKindCount);
  for (uint32_t source = 0; std::cmp_less(source, plan.sources_size()); ++source) {
    const std::span<Pieces> kinds =
        std::span(pieces).subspan(size_t{source} * kPieceKindCount, kPieceKindCount);
    if (std::ranges::all_of(kinds, std::ranges::empty)) continue;
    RequireValid(kinds[kHeaderPiece].size() == 1 && kinds[kItemSetPiece].size() == 1 &&
                     !snapshots.contains(source),
                 kSnapshotSubject, "header count");
    kinds[kDroppedChecksumPiece].resize(1);
    snapshots[source] = {ParseProto<SnapshotHeader>(kinds[kHeaderPiece][0].AsText()),
                         kinds[kItemSetPiece][0], kinds[kDroppedChecksumPiece][0],
                         std::move(kinds[kItemChunkPiece]), std::move(kinds[kBlockPiece])};
  }
}

}  // namespace dsgd::shuffle
