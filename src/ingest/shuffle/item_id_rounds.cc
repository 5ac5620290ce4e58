// The rounds of item_id_exchange.h. The first one also fixes the grid, which defines the buckets.
#include <algorithm>
#include <utility>

#include "ingest/shuffle/rounds.h"

namespace dsgd::shuffle {
namespace {

// A failed export leaves an empty list, which would bring every deleted user back.
void CheckUnmatchedList(RoundContext& context, DatasetSummary& summary) {
  const ExcludedUsers& users = context.GetExcludedUsers();
  if (users.HasOnlyHeader() && context.spec.previous_excluded_user_count > 0) {
    throw Error(ErrorCode::kInvalidInput,
                "--exclude-user-file lists no user, but the previous version excluded {}; restore "
                "the list, or omit the option if no user is to be excluded",
                context.spec.previous_excluded_user_count);
  }
  if (users.empty()) return;
  summary.input_warnings.emplace_back(
      "no user of --exclude-user-file has a row in the input, so none was dropped; check the file "
      "and --user-column");
}

}  // namespace

void AddPairCount(const RatingGroup& group, RoundContext& context) {
  Totals totals;
  totals.set_rating_count(group.input_pair_count);
  totals.set_excluded_user_count(group.excluded_user_count);
  context.AddTotals(totals);
}

void SendBucketPieces(const Layout& layout, RoundContext& context, const Outbox& outbox,
                      const std::function<bool(uint32_t bucket, ByteWriter& piece)>& write) {
  // Workers start at different buckets, so that they do not all send to the same one.
  context.RunParallel(layout.grid.size, [&](size_t index) {
    const auto bucket = static_cast<uint32_t>((layout.first_stripe + index) % layout.grid.size);
    ByteWriter piece;
    piece.AppendUint32(context.spec.worker_index);
    if (write(bucket, piece))
      SendPieces({{layout.grid.GetSegment(bucket), bucket, piece.GetBytes()}}, outbox);
  });
}

void SendIndexLists(const std::map<uint32_t, std::vector<uint32_t>>& lists, uint32_t bucket,
                    const Outbox& outbox) {
  std::vector<ByteWriter> encoded(lists.size());
  std::vector<OutgoingPiece> pieces;
  for (const auto& [worker, indices] : lists) {
    WriteIndices(indices, encoded[pieces.size()]);
    pieces.push_back({worker, bucket, encoded[pieces.size()].GetBytes()});
  }
  SendPieces(pieces, outbox);
}

std::vector<uint32_t> SelectListedItems(const Pieces& pieces, std::span<const uint32_t> items) {
  if (pieces.empty()) return {};
  RequireValid(pieces.size() == 1, kIngestSubject, "number of index lists");
  std::vector<uint32_t> selected = ReadIndices(pieces[0].AsText(), items.size());
  for (uint32_t& item : selected) item = items[item];
  return selected;
}

void DropUnsharedBuckets(const Totals& totals, ItemExchange& exchange) {
  for (const uint32_t bucket : totals.unshared_buckets()) {
    if (bucket < exchange.is_shared.size()) exchange.is_shared[bucket] = 0;
  }
}

GroupedRatings OfferItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                            const Outbox& outbox) {
  GroupedRatings result = std::move(previous);
  InputFacts& facts = result.facts;
  if (input.totals.row_checksum() != facts.read_totals.row_checksum()) {
    throw Error(ErrorCode::kCorruption,
                "the rows in the cache of partitions differ from those that were read");
  }
  facts.summary.rating_count = input.totals.rating_count();
  if (context.spec.source->HasExcludedUsers())
    facts.summary.excluded_user_count = input.totals.excluded_user_count();
  if (facts.summary.excluded_user_count == 0) CheckUnmatchedList(context, facts.summary);
  facts.summary.duplicate_count = facts.summary.input_row_count - facts.summary.rating_count;
  const uint32_t predicted_grid_size = facts.layout.grid.size;
  facts.layout = Layout::Choose(context.spec, facts.summary.rating_count);
  facts.moves_all_users = facts.layout.grid.size != predicted_grid_size;
  facts.summary.grid_size = facts.layout.grid.size;
  const uint64_t hash_key = context.GetKey(Side::kItems);
  const SharedIdTable& item_table = *result.item_table;
  const bool offers_ids = context.spec.worker_count > 1 && item_table.HasText();
  if (!offers_ids && !context.FiltersItems()) return result;
  RatedItems rated(item_table.GetIndexLimit(), result.groups,
                   context.FiltersItems() ? context.spec.min_item_pairs : 0, context.executor);
  ItemExchange& exchange = result.exchange;
  exchange.order =
      OrderItems(item_table, rated.GetItems(), facts.layout.grid.size, hash_key, context.executor);
  if (context.FiltersItems()) result.items = std::move(rated);
  if (!offers_ids) return result;
  exchange.is_shared.resize(facts.layout.grid.size);
  SendBucketPieces(facts.layout, context, outbox, [&](uint32_t bucket, ByteWriter& offer) {
    const std::span<const uint32_t> items = exchange.order.GetBucket(bucket);
    OfferWriter writer(items.size(), facts.layout.grid.size, hash_key);
    item_table.VisitIds(items, [&](size_t /*index*/, const IdView& id) { writer.AppendId(id); });
    if (!writer.SavesBytes()) return false;
    writer.WriteOffer(offer);
    exchange.is_shared[bucket] = 1;
    return true;
  });
  return result;
}

GroupedRatings RequestItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                              const Outbox& outbox) {
  const Layout& layout = previous.facts.layout;
  std::vector<Pieces> pieces = input.TakePieces(layout);
  previous.exchange.offers.resize(layout.stripe_count);
  context.RunParallel(layout.stripe_count, [&](size_t index) {
    OfferedItems& offers = previous.exchange.offers[index];
    offers = {IndexPiecesBySource(std::exchange(pieces[index], {}), context.spec.worker_count),
              context.spec.worker_index};
    SendIndexLists(offers.TakeRequests(), layout.first_stripe + index, outbox);
  });
  return previous;
}

GroupedRatings SendItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox) {
  if (input.bundles.empty()) return previous;
  const Layout& layout = previous.facts.layout;
  const std::vector<Pieces> requests = UnpackBundles(std::move(input.bundles), 0, layout.grid.size);
  SendBucketPieces(layout, context, outbox, [&](uint32_t bucket, ByteWriter& reply) {
    const std::vector<uint32_t> items =
        SelectListedItems(requests[bucket], previous.exchange.GetSharedItems(bucket));
    previous.item_table->VisitIds(
        items, [&](size_t /*index*/, const IdView& id) { WriteOfferedId(id, reply); });
    return !items.empty();
  });
  return previous;
}

GroupedRatings VerifyItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                             const Outbox& /*outbox*/) {
  const Layout& layout = previous.facts.layout;
  ItemExchange& exchange = previous.exchange;
  std::vector<Pieces> pieces = input.TakePieces(layout);
  exchange.buckets.resize(layout.stripe_count);
  context.RunParallel(layout.stripe_count, [&](size_t index) {
    std::optional<SharedIds> shared =
        std::move(exchange.offers[index])
            .VerifyIds(IndexPiecesBySource(pieces[index], context.spec.worker_count));
    if (shared) {
      exchange.buckets[index] = *std::move(shared);
      return;
    }
    Totals totals;
    totals.add_unshared_buckets(layout.first_stripe + index);
    context.AddTotals(totals);
  });
  exchange.offers = {};
  if (context.FiltersItems()) return previous;
  context.RunParallel(previous.groups.size(), [&](size_t index) {
    AddGroupTotals(previous.groups[index], previous, context);
  });
  return previous;
}

}  // namespace dsgd::shuffle
