#include "ranking/item_chunks.h"

#include <absl/container/flat_hash_set.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "engine/known_item_blobs.h"
#include "io/excluded_ids.h"
#include "io/id_list.h"
#include "ranking/eligibility_table.h"
#include "ranking/mean_user.h"
#include "ranking/row_group_ranker.h"
#include "ranking/shard_scan.h"
#include "scoring/item_bounds.h"

namespace dsgd {
namespace {

// The first chunk has this share of the items, and each further one multiplies the total by
// kChunkGrowthFactor, so a ranking fetches at most that multiple of the items that it needs.
constexpr size_t kFirstChunkDivisor = 64;
constexpr size_t kChunkGrowthFactor = 3;
constexpr size_t kMinChunkItemCount = 256;
constexpr size_t kMaxChunkRowBytes = size_t{8} << 20;

struct ChunkItem {
  ItemBounds bounds;
  uint32_t column_index;
  uint32_t row;
  uint32_t segment_row;  // Counted over all columns.
};

// The first segment's view of the whole model.
class ShardBlobSource final : public FactorSource {
 public:
  explicit ShardBlobSource(const SegmentBlobs& segment) : segment_(segment) {
    SetMetadata(segment.metadata);
  }

  void ScanPart(Side side, uint32_t part, const std::set<IdView>& /*needed_ids*/,
                const BatchVisitor& visit) const override {
    const Shard shard = Shard::Decode(segment_.FetchBlob(segment_.shards[part]));
    ScanShardRows(shard, side, 0, shard.GetTable(side).ids.size(), visit);
  }

 private:
  const SegmentBlobs& segment_;
};

void CheckDistinctHashes(const std::vector<Shard>& columns, uint64_t seed) {
  std::vector<uint64_t> hashes;
  for (const Shard& column : columns) {
    for (size_t row = 0; row < column.items.ids.size(); ++row) {
      hashes.push_back(ComputeItemHash(column.items.ids[row], seed));
    }
  }
  if (hashes.size() > 1) hwy::VQSort(hashes.data(), hashes.size(), hwy::SortAscending());
  if (const auto hash = std::ranges::adjacent_find(hashes); hash != hashes.end()) {
    throw Error(ErrorCode::kInvalidInput,
                "two item ids have the hash {:016x} under seed {}; train with another --seed, or "
                "use `dsgd recommend --all-users --exclude-rated`",
                *hash, seed);
  }
}

// Its memory follows `items`, not the list.
void CheckExcludedList(const SegmentBlobs& segment, const IdColumn& items) {
  constexpr uint64_t kSpellingKey = MixBits(1);
  absl::flat_hash_set<uint64_t> hashes(items.size());
  for (size_t row = 0; row < items.size(); ++row) {
    ExcludedIds::VisitSpellings(items[row],
                                [&](IdView id) { hashes.insert(id.ComputeHash(kSpellingKey)); });
  }
  const IdList list = IdList::Decode(segment.excluded_list.size(), [&](size_t index) {
    return segment.FetchBlob(segment.excluded_list[index]);
  });
  const ExcludedIds excluded(
      list, [&](IdView id) { return hashes.contains(id.ComputeHash(kSpellingKey)); });
  for (size_t row = 0; row < items.size(); ++row) excluded.CheckId(items[row]);
}

GroupFlags FindItemFlags(const SegmentBlobs& segment, const std::vector<Shard>& columns) {
  if (segment.eligibility.empty()) return {};
  IdColumn ids;
  for (const Shard& column : columns) {
    for (size_t row = 0; row < column.items.ids.size(); ++row) ids.Append(column.items.ids[row]);
  }
  if (!segment.excluded_list.empty()) CheckExcludedList(segment, ids);
  return FindEncodedFlags(
      segment.eligibility.size(),
      [&](size_t index) { return segment.FetchBlob(segment.eligibility[index]); }, ids);
}

std::vector<ChunkItem> SortItemsByNorm(const std::vector<Shard>& columns) {
  std::vector<ChunkItem> items;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    const Shard& column = columns[index];
    ScanShardRows(column, Side::kItems, 0, column.items.ids.size(), [&](const FactorBatch& batch) {
      for (size_t row = 0; row < batch.size(); ++row) {
        items.push_back({ItemBounds::Compute(batch.GetFeatures(row), batch.biases[row]), index,
                         static_cast<uint32_t>(batch.first_id + row),
                         static_cast<uint32_t>(items.size())});
      }
    });
  }
  std::ranges::stable_sort(items, std::greater(),
                           [](const ChunkItem& item) { return item.bounds.norm; });
  return items;
}

// Sets the fields of `chunk` that describe the returned blob.
Buffer EncodeChunk(const std::vector<Shard>& columns, const GroupFlags& flags,
                   std::span<const ChunkItem> items, proto::ranking::ItemChunk& chunk) {
  Shard shard{.header = columns.front().header};
  const size_t row_bytes = shard.header.row_bytes;
  shard.items.rows = Buffer::Allocate(items.size() * row_bytes);
  std::byte* output = shard.items.rows.mutable_data();
  ItemBounds bounds;
  GroupFlags chunk_flags;
  for (const ChunkItem& item : items) {
    chunk_flags.AppendRows(flags.GetRow(item.segment_row));
    const ShardTable& table = columns[item.column_index].items;
    shard.items.ids.Append(table.ids[item.row]);
    output = std::copy_n(table.rows.data() + item.row * row_bytes, row_bytes, output);
    bounds.Include(item.bounds);
  }
  Buffer blob = shard.Encode();
  if (flags.row_bytes > 0) {
    std::vector<uint8_t>& bytes = chunk_flags.bytes;
    bytes.insert(bytes.begin(), blob.AsSpan<uint8_t>().begin(), blob.AsSpan<uint8_t>().end());
    blob = Buffer::CopyFrom(bytes.data(), bytes.size());
  }
  chunk.set_flag_row_bytes(static_cast<uint32_t>(flags.row_bytes));
  chunk.set_digest(Digest::Compute(blob.AsText()).ToHex());
  chunk.set_item_count(static_cast<uint32_t>(items.size()));
  chunk.set_byte_count(blob.size());
  chunk.set_max_norm(bounds.norm);
  chunk.set_max_bias(bounds.bias);
  return blob;
}

}  // namespace

ItemChunks SplitItems(const SegmentBlobs& segment, Executor& executor) {
  std::vector<Shard> columns(segment.GetStripeCount());
  RunParallelFor(executor, columns.size(), [&](size_t index) {
    Shard shard = Shard::Decode(segment.FetchBlob(segment.shards.at(index)));
    // The copy releases the user rows.
    columns[index] = {
        .header = shard.header,
        .items = {std::move(shard.items.ids), Buffer::CopyFrom(shard.items.rows.AsText())}};
  });
  CheckDistinctHashes(columns, segment.metadata.at("options").at("seed"));
  const GroupFlags flags = FindItemFlags(segment, columns);
  std::vector<ChunkItem> items = SortItemsByNorm(columns);
  ItemChunks result;
  result.catalog.add_excluded_item_counts(std::erase_if(items, [&](const ChunkItem& item) {
    return flags.row_bytes > 0 && std::ranges::max(flags.GetRow(item.segment_row)) == 0;
  }));
  IdLengthCounts id_lengths;
  for (const ChunkItem& item : items) {
    const size_t length = columns[item.column_index].items.ids[item.row].text.size();
    if (length > 0) ++id_lengths[length];
  }
  for (const auto& [length, count] : id_lengths) {
    proto::ranking::IdLengthCount& entry = *result.catalog.add_id_lengths();
    entry.set_length(length);
    entry.set_count(count);
  }
  for (size_t first = 0; first < items.size();) {
    const size_t target_count = std::max(
        {kMinChunkItemCount, items.size() / kFirstChunkDivisor, first * (kChunkGrowthFactor - 1)});
    size_t count = 0;
    for (size_t byte_count = 0; count < std::min(target_count, items.size() - first); ++count) {
      const ChunkItem& item = items[first + count];
      const Shard& column = columns[item.column_index];
      byte_count += column.header.row_bytes + column.items.ids[item.row].text.size();
      if (byte_count > kMaxChunkRowBytes) break;
    }
    proto::ranking::ItemChunk& chunk = *result.catalog.add_chunks();
    chunk.set_first_column(segment.first_stripe);
    chunk.set_column_count(segment.GetStripeCount());
    chunk.set_tier(static_cast<uint32_t>(result.blobs.size()));
    result.blobs.push_back(
        EncodeChunk(columns, flags, std::span(items).subspan(first, count), chunk));
    first += count;
  }
  if (segment.first_stripe == 0) {
    const FactorRow mean_user = ComputeMeanUser(ShardBlobSource(segment));
    result.catalog.mutable_mean_user_features()->Assign(mean_user.features.begin(),
                                                        mean_user.features.end());
    result.catalog.set_mean_user_bias(mean_user.bias);
  }
  return result;
}

}  // namespace dsgd
