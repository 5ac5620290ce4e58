#include "ingest/shuffle/initial_rows.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/id_table.h"
#include "model/rows/row.h"

namespace dsgd::shuffle {
namespace {

// A piece is a sequence of rows, each preceded by a counted id whose count is
// row_bytes * 8 + role * 2 + side.
constexpr std::array<Side, 2> kSides = {Side::kUsers, Side::kItems};

constexpr size_t kMaxBufferedRowBytes = 8 << 20;

// The received rows of one side, by index in the stripe.
class RowMatcher {
 public:
  RowMatcher(IdColumn ids, uint64_t hash_key)
      : hash_key_(hash_key),
        ids_(std::move(ids)),
        table_(IndexIds(ids_, hash_key)),
        rows_(ids_.size()) {}

  void AddRow(const IdView& id, std::string_view row) {
    if (const auto index = table_.Find(id, id.ComputeHash(hash_key_))) rows_[*index] = row.data();
  }

  ShardTable BuildTable(size_t row_bytes) const {
    const size_t row_count = rows_.size() - std::ranges::count(rows_, nullptr);
    ShardTable table = {.rows = Buffer::Allocate(row_count * row_bytes)};
    char* output = table.rows.AsMutableSpan<char>().data();
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (rows_[index] == nullptr) continue;
      table.ids.Append(ids_[index]);
      output = std::copy_n(rows_[index], row_bytes, output);
    }
    return table;
  }

 private:
  uint64_t hash_key_;
  IdColumn ids_;
  IdTable table_;
  std::vector<const char*> rows_;
};

void VisitShardRows(const Pieces& pieces, ShardRole role, const auto& visit) {
  for (const Buffer& piece : pieces) {
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const auto [id, tag] = reader.ReadCountedId();
      if (tag / 2 % 4 != static_cast<size_t>(role)) break;  // All rows of a piece have one role.
      visit(kSides[tag % 2], id, reader.ReadBytes(tag / 8));
    }
  }
}

IdColumn ListNeededUsers(const StripeData& stripe, ShardRole role) {
  IdColumn ids = IdColumn::Decode(stripe.user_ids);
  if (role == ShardRole::kInitial) return ids;
  IdColumn sampled_ids;
  for (const SampledUser& sampled : stripe.sampled_users.AsSpan<SampledUser>()) {
    sampled_ids.Append(ids[sampled.user]);
  }
  return sampled_ids;
}

}  // namespace

void SendShardRows(const Shard& shard, ShardRole role, const RowDestinations& destinations,
                   const Outbox& outbox) {
  const auto& [grid, stripes, columns, seed, is_user_needed] = destinations;
  const size_t row_bytes = shard.has_half_precision_rows ? RowLayout(shard.header.rank).row_bytes
                                                         : shard.header.row_bytes;
  std::vector<ByteWriter> streams(grid.size);
  size_t buffered_bytes = 0;
  for (const Side side : kSides) {
    const ShardTable& table = shard.GetTable(side);
    const Partition& partition = side == Side::kUsers ? stripes : columns;
    const uint64_t hash_key = GetHashKey(seed, side);
    for (size_t index = 0; index < table.ids.size(); ++index) {
      const IdView id = table.ids[index];
      if (side == Side::kUsers && is_user_needed && !is_user_needed(id)) continue;
      ByteWriter& stream = streams[partition.GetPart(id, id.ComputeHash(hash_key))];
      stream.AppendCountedId(
          id, row_bytes * 8 + static_cast<size_t>(role) * 2 + static_cast<size_t>(side));
      stream.AppendBytes(shard.ReadFixedPointRows(side, index, 1).AsText());
      buffered_bytes += sizeof(uint64_t) + id.text.size() + row_bytes;
      if (buffered_bytes < kMaxBufferedRowBytes) continue;
      SendStripeStreams(grid, streams, outbox);
      streams = std::vector<ByteWriter>(grid.size);
      buffered_bytes = 0;
    }
  }
  SendStripeStreams(grid, streams, outbox);
}

Shard CollectShardRows(const Pieces& pieces, ShardRole role, ShardHeader header,
                       const StripeData& stripe, uint64_t seed) {
  std::array<RowMatcher, 2> sides = {
      RowMatcher(ListNeededUsers(stripe, role), GetHashKey(seed, Side::kUsers)),
      RowMatcher(IdColumn::Decode(stripe.item_ids), GetHashKey(seed, Side::kItems))};
  VisitShardRows(pieces, role, [&](Side side, const IdView& id, std::string_view row) {
    RequireValid(row.size() == header.row_bytes, kIngestSubject, "row size of an initial shard");
    sides[static_cast<size_t>(side)].AddRow(id, row);
  });
  header.stripe = stripe.index;
  return {.header = header,
          .users = sides[0].BuildTable(header.row_bytes),
          .items = sides[1].BuildTable(header.row_bytes)};
}

}  // namespace dsgd::shuffle
