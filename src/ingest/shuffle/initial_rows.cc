#include "ingest/shuffle/initial_rows.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/id_table.h"
#include "ingest/shuffle/trained_pairs.h"
#include "ingest/shuffle/user_sample.h"

namespace dsgd::shuffle {
namespace {

// A piece is a sequence of rows, each preceded by a counted id whose count is
// row_bytes * 16 + role * 2 + side. The row of a kPreviousPair is the user's slot * 2 +
// is_compared.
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
      if (tag / 2 % 8 != static_cast<size_t>(role)) break;  // All rows of a piece have one role.
      visit(kSides[tag % 2], id, reader.ReadBytes(tag / 16));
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

// Writes one stream per stripe, and sends them whenever they have kMaxBufferedRowBytes.
class RowSender {
 public:
  RowSender(ShardRole role, const RowDestinations& destinations, const Outbox& outbox)
      : role_(role),
        destinations_(destinations),
        outbox_(outbox),
        streams_(destinations.grid.size) {}

  void AddRow(Side side, const IdView& id, std::string_view row) {
    const Partition& partition =
        side == Side::kUsers ? destinations_.stripes : destinations_.columns;
    ByteWriter& stream =
        streams_[partition.GetPart(id, id.ComputeHash(GetHashKey(destinations_.seed, side)))];
    stream.AppendCountedId(
        id, row.size() * 16 + static_cast<size_t>(role_) * 2 + static_cast<size_t>(side));
    stream.AppendBytes(row);
    buffered_bytes_ += sizeof(uint64_t) + id.text.size() + row.size();
    if (buffered_bytes_ >= kMaxBufferedRowBytes) Flush();
  }

  void Flush() {
    SendStripeStreams(destinations_.grid, streams_, outbox_);
    streams_ = std::vector<ByteWriter>(destinations_.grid.size);
    buffered_bytes_ = 0;
  }

 private:
  const ShardRole role_;
  const RowDestinations& destinations_;
  const Outbox& outbox_;
  std::vector<ByteWriter> streams_;
  size_t buffered_bytes_ = 0;
};

}  // namespace

void SendShardRows(const Shard& shard, ShardRole role, const RowDestinations& destinations,
                   const Outbox& outbox) {
  RowSender sender(role, destinations, outbox);
  for (const Side side : kSides) {
    if (side == Side::kItems && !destinations.needs_items) continue;
    const ShardTable& table = shard.GetTable(side);
    for (size_t index = 0; index < table.ids.size(); ++index) {
      const IdView id = table.ids[index];
      if (side == Side::kUsers && destinations.is_user_needed && !destinations.is_user_needed(id))
        continue;
      sender.AddRow(side, id, shard.ReadFixedPointRows(side, index, 1).AsText());
    }
  }
  sender.Flush();
}

Shard CollectShardRows(const Pieces& pieces, ShardRole role, ShardHeader header,
                       const StripeData& stripe, uint64_t seed) {
  // Indexing the ids takes longer than matching their rows, so a side without rows is skipped.
  std::array<std::optional<RowMatcher>, 2> sides;
  VisitShardRows(pieces, role, [&](Side side, const IdView& id, std::string_view row) {
    RequireValid(row.size() == header.row_bytes, kIngestSubject, "row size of an initial shard");
    std::optional<RowMatcher>& matcher = sides[static_cast<size_t>(side)];
    if (!matcher) {
      matcher.emplace(
          side == Side::kUsers ? ListNeededUsers(stripe, role) : IdColumn::Decode(stripe.item_ids),
          GetHashKey(seed, side));
    }
    matcher->AddRow(id, row);
  });
  header.stripe = stripe.index;
  return {.header = header,
          .users = sides[0] ? sides[0]->BuildTable(header.row_bytes) : ShardTable(),
          .items = sides[1] ? sides[1]->BuildTable(header.row_bytes) : ShardTable()};
}

uint64_t SendPreviousPairs(const Buffer& blob, std::span<const uint64_t> sampled_hashes,
                           const RowDestinations& destinations, const Outbox& outbox) {
  RowSender sender(ShardRole::kPreviousPair, destinations, outbox);
  const uint64_t max_user_hash =
      VisitTrainedPairs(blob, [&](uint64_t user_hash, const IdView& item, bool is_compared) {
        const auto user = std::ranges::lower_bound(sampled_hashes, user_hash);
        if (user == sampled_hashes.end() || *user != user_hash) return;
        const auto slot = static_cast<uint32_t>((user - sampled_hashes.begin()) * 2 + is_compared);
        sender.AddRow(Side::kItems, item, {reinterpret_cast<const char*>(&slot), sizeof(slot)});
      });
  sender.Flush();
  return max_user_hash;
}

Buffer CollectPreviousPairs(const Pieces& pieces, const StripeData& stripe, uint64_t seed) {
  const uint64_t hash_key = GetHashKey(seed, Side::kItems);
  const IdTable items = IndexIds(IdColumn::Decode(stripe.item_ids), hash_key);
  std::vector<SampledPair> pairs;
  VisitShardRows(
      pieces, ShardRole::kPreviousPair, [&](Side, const IdView& id, std::string_view row) {
        uint32_t slot = 0;
        RequireValid(row.size() == sizeof(slot), kIngestSubject, "slot of a previous pair");
        std::memcpy(&slot, row.data(), sizeof(slot));
        if (const auto item = items.Find(id, id.ComputeHash(hash_key)))
          pairs.push_back({slot / 2, *item, 0, slot % 2 != 0});
      });
  std::ranges::sort(pairs, {}, [](const SampledPair& pair) { return pair.GetKey(); });
  pairs.shrink_to_fit();
  return Buffer::FromVector(std::move(pairs));
}

// The users are by slot, so their hashes ascend.
void KeepComparedUsers(uint64_t max_user_hash, Shard& previous_shard) {
  ShardTable& users = previous_shard.users;
  IdColumn ids;
  while (ids.size() < users.ids.size() && ComputeSampleHash(users.ids[ids.size()]) <= max_user_hash)
    ids.Append(users.ids[ids.size()]);
  users.rows = users.rows.Slice(0, ids.size() * previous_shard.header.row_bytes);
  users.ids = std::move(ids);
}

}  // namespace dsgd::shuffle
