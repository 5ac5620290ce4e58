#include "ingest/shuffle/group_spellings.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <utility>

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

void CheckStripeSpellings(const RatingGroup& users, const Pieces& pieces, bool has_literal_ids) {
  struct Spelling {
    IdView id;
    bool is_from_table;
  };
  absl::flat_hash_map<std::string, Spelling> spellings;  // By the normalized one.
  const auto check_match = [](const Spelling& left, const Spelling& right) {
    if (left.is_from_table == right.is_from_table) return;
    RefuseMisspelledUser((left.is_from_table ? right : left).id,
                         (left.is_from_table ? left : right).id);
  };
  for (const Buffer& piece : pieces) {
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const auto [id, is_from_table] = reader.ReadCountedId();
      const Spelling spelling{id, is_from_table != 0};
      const std::string normalized = NormalizeIdSpelling(id, has_literal_ids).value_or("");
      check_match(spellings.try_emplace(normalized, spelling).first->second, spelling);
    }
  }
  VisitUnmatchedUsers(users, [&](IdView id, bool is_from_table) {
    const auto entry = spellings.find(id.ToText());
    if (entry != spellings.end()) check_match(entry->second, {id, is_from_table});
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
