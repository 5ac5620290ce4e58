#include "ingest/shuffle/group_spellings.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <utility>

#include "ingest/memory_guard.h"
#include "io/id_spelling.h"

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kFirstSpellingKey = kMaxGridSize;  // The round has other pieces too.

// Calls visit(id, is_from_table) for each id that has either a row in the model or a group.
void VisitUnmatchedUsers(const RatingGroup& users, const auto& visit) {
  std::vector<bool> is_active(users.users.size());
  for (const uint32_t user : users.active_users) is_active[user] = true;
  for (size_t user = 0; user < is_active.size(); ++user) {
    const bool has_group = users.traits[user].group != UserTraits::kNoGroup;
    if (has_group != is_active[user]) visit(users.users[user], has_group);
  }
}

// It indexes the smaller side, since a table may have far more users than the log.
void CheckStripeSpellings(const RatingGroup& users, const Pieces& pieces, bool has_literal_ids) {
  constexpr size_t kBytesPerSpelling = 192;
  // Calls visit(id, is_received) for the ids of one side. Those that are not received are keys as
  // they are.
  const auto visit_side = [&](bool is_table, const auto& visit) {
    for (const Buffer& piece : pieces) {
      for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
        const auto [id, is_from_table] = reader.ReadCountedId();
        if ((is_from_table != 0) == is_table) visit(id, true);
      }
    }
    VisitUnmatchedUsers(users, [&](IdView id, bool is_from_table) {
      if (is_from_table == is_table) visit(id, false);
    });
  };
  const auto get_key = [&](IdView id, bool is_received) {
    return is_received ? NormalizeIdSpelling(id, has_literal_ids).value_or("") : id.ToText();
  };
  size_t table_count = 0;
  size_t log_count = 0;
  visit_side(true, [&](IdView, bool) { ++table_count; });
  visit_side(false, [&](IdView, bool) { ++log_count; });
  const size_t indexed_count = std::min(table_count, log_count);
  if (indexed_count == 0) return;
  const bool indexes_table = table_count < log_count;
  absl::flat_hash_map<std::string, IdView> spellings;  // By the normalized one.
  ReleaseHandle reservation = ReserveProcessMemory(indexed_count * kBytesPerSpelling);
  spellings.reserve(indexed_count);
  visit_side(indexes_table, [&](IdView id, bool is_received) {
    spellings.try_emplace(get_key(id, is_received), id);
  });
  reservation.reset();
  visit_side(!indexes_table, [&](IdView id, bool is_received) {
    const auto entry = spellings.find(get_key(id, is_received));
    if (entry == spellings.end()) return;
    RefuseMisspelledUser(indexes_table ? id : entry->second, indexes_table ? entry->second : id);
  });
}

}  // namespace

void SendUnmatchedUsers(const RatingGroup& users, const Grid& grid, const RoundContext& context,
                        const Outbox& outbox) {
  std::vector<ByteWriter> streams;
  VisitUnmatchedUsers(users, [&](IdView id, bool is_from_table) {
    const std::optional<std::string> text = NormalizeIdSpelling(id, context.spec.has_literal_ids);
    if (!text) return;
    const uint64_t hash = IdView::FromText(*text).ComputeHash(context.GetKey(Side::kUsers));
    streams.resize(grid.size);
    streams[ReduceToRange(hash, grid.size)].AppendCountedId(id, is_from_table ? 1 : 0);
  });
  if (!streams.empty()) SendStripeStreams(grid, streams, outbox, kFirstSpellingKey);
}

void CheckUnmatchedUsers(const std::vector<RatingGroup>& groups, const Layout& layout,
                         RoundInput& input, RoundContext& context) {
  const std::vector<Pieces> pieces =
      ExtractPieces(input.bundles, kFirstSpellingKey + layout.first_stripe, groups.size());
  context.RunParallel(groups.size(), [&](size_t index) {
    if (pieces[index].empty()) return;
    CheckStripeSpellings(groups[index], pieces[index], context.spec.has_literal_ids);
  });
}

}  // namespace dsgd::shuffle
