// The rounds of one worker's ingest after reading (journal/design/ingest-design.md). Each consumes
// the result of the previous one. It runs in an executor task and throws Error.
//
// What a round sends and adds to the totals may depend only on the multiset of the input's rows,
// and not on the order of bundles: a worker that replays another's part must agree with what that
// one sent.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "ingest/shuffle/item_routes.h"
#include "ingest/shuffle/partitioner.h"
#include "ingest/shuffle/rating_receiver.h"
#include "ingest/shuffle/round_context.h"
#include "ingest/shuffle/stripe_builder.h"

namespace dsgd::shuffle {

struct ReceivedRatings {
  InputFacts facts;
  std::unique_ptr<SharedIdTable> item_table;
  std::unique_ptr<RatingReceiver> receiver;
};

// user_rounds.cc

struct GroupedRatings {
  InputFacts facts;
  std::unique_ptr<SharedIdTable> item_table;
  std::vector<RatingGroup> groups;  // By own stripe of the predicted grid.
};

// A partition is empty on a worker that does not need it.
struct UserStripes {
  std::optional<Partition> partition;
  std::unique_ptr<SharedIdTable> item_table;
  std::vector<StripeGroups> groups;    // By own stripe.
  uint64_t max_rating_count = 0;       // Of any user of the input.
  std::vector<Pieces> distant_values;  // By own item bucket, for MeasureItemConcentrations.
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

// filter_rounds.cc. With min_item_pairs, these run between GroupRatings and WeighUsers.

struct CountedItems {
  GroupedRatings ratings;
  std::optional<SegmentItems> items;  // Empty beyond the last segment.
};

CountedItems CountItemPairs(GroupedRatings previous, RoundContext& context, RoundInput& input,
                            const Outbox& outbox);
CountedItems FindRareItems(CountedItems previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox);
GroupedRatings DropRarePairs(CountedItems previous, RoundContext& context, RoundInput& input,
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

// Counts the items of `stripes`, and sends the list of each bucket to its worker.
SegmentItems ListSegmentItems(const SharedIdTable& item_table,
                              std::span<const StripeGroups> stripes, const Layout& layout,
                              RoundContext& context, const Outbox& outbox);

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
  // Both are empty unless the job samples users. The second has each rated stop's index in the
  // first.
  std::unique_ptr<SharedIdTable> item_table;
  Array<uint32_t> stop_items;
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
