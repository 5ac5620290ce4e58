// The rounds of one worker's ingest after reading (journal/design/ingest-design.md). Each consumes
// the result of the previous one. It runs in an executor task and throws Error.
//
// What a round sends and adds to the totals may depend only on the multiset of the input's rows,
// and not on the order of bundles: a worker that replays another's part must agree with what that
// one sent.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "ingest/cache/partition_cache.h"
#include "ingest/shuffle/item_id_exchange.h"
#include "ingest/shuffle/item_routes.h"
#include "ingest/shuffle/partitioner.h"
#include "ingest/shuffle/rated_items.h"
#include "ingest/shuffle/rating_receiver.h"
#include "ingest/shuffle/round_context.h"
#include "ingest/shuffle/stripe_builder.h"

namespace dsgd::shuffle {

struct ReceivedRatings {
  InputFacts facts;
  std::unique_ptr<SharedIdTable> item_table;
  std::unique_ptr<RatingReceiver> receiver;
  PartitionCache* cache = nullptr;
  std::vector<Buffer> snapshot_bundles;
};

// The state of item_id_exchange.h.
struct ItemExchange {
  // Returns the dictionary indices of the items whose ids the bucket's worker has been offered.
  std::span<const uint32_t> GetSharedItems(uint32_t bucket) const {
    return !is_shared.empty() && is_shared[bucket] != 0 ? order.GetBucket(bucket)
                                                        : std::span<const uint32_t>();
  }

  ItemOrder order;
  std::vector<uint8_t> is_shared;    // By bucket. Empty if none is.
  std::vector<OfferedItems> offers;  // By own bucket, until they are verified.
  std::vector<SharedIds> buckets;    // By own bucket, from then on.
};

// user_rounds.cc

struct GroupedRatings {
  InputFacts facts;
  std::unique_ptr<SharedIdTable> item_table;
  std::vector<RatingGroup> groups;  // By stripe of hashes in group_layout.
  std::optional<RatedItems> items;  // For the filter rounds. exchange.order has them.
  ItemExchange exchange;
  Layout group_layout;  // That of `groups`. A later round may change facts.layout.
};

// A partition is empty on a worker that does not need it.
struct UserStripes {
  std::optional<Partition> partition;
  std::unique_ptr<SharedIdTable> item_table;
  std::vector<StripeGroups> groups;    // By own stripe.
  uint64_t max_rating_count = 0;       // Of any user of the input.
  std::vector<Pieces> distant_values;  // By own item bucket, for MeasureItemConcentrations.
  ItemExchange exchange;
};

struct PlacedUsers {
  InputFacts facts;
  UserStripes users;
};

// Adds the totals that WeighUsers needs, once the pairs of `group` are final.
void AddGroupTotals(const RatingGroup& group, const GroupedRatings& ratings, RoundContext& context);

GroupedRatings GroupRatings(ReceivedRatings previous, RoundContext& context, RoundInput& input,
                            const Outbox& outbox);
GroupedRatings WeighUsers(GroupedRatings previous, RoundContext& context, RoundInput& input,
                          const Outbox& outbox);
PlacedUsers MoveUsers(GroupedRatings previous, RoundContext& context, RoundInput& input,
                      const Outbox& outbox);

// item_id_rounds.cc. These run after GroupRatings.

// Adds the total that OfferItemIds needs.
void AddPairCount(const RatingGroup& group, RoundContext& context);
// The round after VerifyItemIds calls it with that round's totals.
void DropUnsharedBuckets(const Totals& totals, ItemExchange& exchange);

// Calls `write` in parallel for each bucket, with a piece that holds this worker's index. If it
// returns true, the piece goes to the bucket's worker.
void SendBucketPieces(const Layout& layout, RoundContext& context, const Outbox& outbox,
                      const std::function<bool(uint32_t bucket, ByteWriter& piece)>& write);
// Sends ascending indices to each worker in `lists`, with `bucket` as the key.
void SendIndexLists(const std::map<uint32_t, std::vector<uint32_t>>& lists, uint32_t bucket,
                    const Outbox& outbox);
// Returns the `items` at the indices that SendIndexLists has sent in `pieces`, if any.
std::vector<uint32_t> SelectListedItems(const Pieces& pieces, std::span<const uint32_t> items);

GroupedRatings OfferItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                            const Outbox& outbox);
GroupedRatings RequestItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                              const Outbox& outbox);
GroupedRatings SendItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox);
GroupedRatings VerifyItemIds(GroupedRatings previous, RoundContext& context, RoundInput& input,
                             const Outbox& outbox);

// filter_rounds.cc. With min_item_pairs, these run between VerifyItemIds and WeighUsers.

GroupedRatings CountItemPairs(GroupedRatings previous, RoundContext& context, RoundInput& input,
                              const Outbox& outbox);
GroupedRatings FindRareItems(GroupedRatings previous, RoundContext& context, RoundInput& input,
                             const Outbox& outbox);
GroupedRatings DropRarePairs(GroupedRatings previous, RoundContext& context, RoundInput& input,
                             const Outbox& outbox);

// item_rounds.cc

struct ListedItems {
  InputFacts facts;
  UserStripes users;
  std::optional<SegmentItems> items;  // Empty beyond the last segment.
};

struct WeighedItems {
  InputFacts facts;
  UserStripes users;
  std::optional<SegmentItems> items;
  std::vector<ItemBucket> buckets;  // By own stripe.
};

struct RoutedItems {
  InputFacts facts;
  UserStripes users;
  std::optional<SegmentItems> items;
  std::optional<Partition> item_partition;
};

ListedItems ListItems(PlacedUsers previous, RoundContext& context, RoundInput& input,
                      const Outbox& outbox);
WeighedItems WeighItems(ListedItems previous, RoundContext& context, RoundInput& input,
                        const Outbox& outbox);
RoutedItems RouteItems(WeighedItems previous, RoundContext& context, RoundInput& input,
                       const Outbox& outbox);

// segment_rounds.cc

struct Partitions {
  std::optional<Partition> users;
  std::optional<Partition> items;
};

struct BuiltSegment {
  InputFacts facts;
  Partitions partitions;
  ChartIndex charts;
  SegmentData segment;
};

struct SampledSegment {
  InputFacts facts;
  Partitions partitions;
  SegmentData segment;
  std::vector<uint64_t> sampled_hashes;  // Of the sampled users of all segments, ascending.
};

BuiltSegment BuildStripes(RoutedItems previous, RoundContext& context, RoundInput& input,
                          const Outbox& outbox);
SampledSegment SampleUsers(BuiltSegment previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox);
SampledSegment CollectSample(SampledSegment previous, RoundContext& context, RoundInput& input,
                             const Outbox& outbox);
// Runs once for each fetched shard, after CollectSample and in its round.
void SendShard(const SampledSegment& current, RoundContext& context, uint32_t index,
               const Buffer& encoded, const Outbox& outbox);
IngestResult FinishSegment(SampledSegment previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox);

}  // namespace dsgd::shuffle
