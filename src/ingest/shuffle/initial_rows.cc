#include "ingest/shuffle/initial_rows.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

// A piece is a sequence of rows, each preceded by a counted id whose count is
// row_bytes * 2 + side.
constexpr std::array<Side, 2> kSides = {Side::kUsers, Side::kItems};

// The received rows of one side, by index in the stripe.
class RowMatcher {
 public:
  RowMatcher(const Buffer& encoded_ids, uint64_t hash_key)
      : hash_key_(hash_key),
        ids_(IdColumn::Decode(encoded_ids)),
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

}  // namespace

void SendInitialRows(const Shard& shard, Grid grid, const Partition& stripes,
                     const Partition& columns, uint64_t seed, const Outbox& outbox) {
  const size_t row_bytes = shard.header.row_bytes;
  std::vector<ByteWriter> streams(grid.size);
  for (const Side side : kSides) {
    const ShardTable& table = shard.GetTable(side);
    const Partition& partition = side == Side::kUsers ? stripes : columns;
    const uint64_t hash_key = GetHashKey(seed, side);
    for (size_t index = 0; index < table.ids.size(); ++index) {
      const IdView id = table.ids[index];
      ByteWriter& stream = streams[partition.GetPart(id, id.ComputeHash(hash_key))];
      stream.AppendCountedId(id, row_bytes * 2 + static_cast<size_t>(side));
      const char* row = table.rows.AsText().data() + index * row_bytes;
      stream.Commit(std::copy_n(row, row_bytes, stream.Reserve(row_bytes)));
    }
  }
  std::vector<OutgoingPiece> pieces;
  for (uint32_t stripe = 0; stripe < grid.size; ++stripe) {
    if (streams[stripe].size() == 0) continue;
    pieces.push_back({grid.GetSegment(stripe), stripe, streams[stripe].GetBytes()});
  }
  SendPieces(pieces, outbox);
}

Buffer CollectInitialRows(Pieces pieces, ShardHeader header, const StripeData& stripe,
                          uint64_t seed) {
  std::array<RowMatcher, 2> sides = {RowMatcher(stripe.user_ids, GetHashKey(seed, Side::kUsers)),
                                     RowMatcher(stripe.item_ids, GetHashKey(seed, Side::kItems))};
  for (const Buffer& piece : pieces) {
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const auto [id, size_and_side] = reader.ReadCountedId();
      RequireValid(size_and_side / 2 == header.row_bytes, "row size of an initial shard");
      sides[size_and_side % 2].AddRow(id, reader.ReadBytes(header.row_bytes));
    }
  }
  header.stripe = stripe.index;
  const Shard shard = {.header = header,
                       .users = sides[0].BuildTable(header.row_bytes),
                       .items = sides[1].BuildTable(header.row_bytes)};
  pieces.clear();
  return shard.Encode();
}

}  // namespace dsgd::shuffle
