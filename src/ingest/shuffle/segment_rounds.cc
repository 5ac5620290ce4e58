// The rounds that build the segment: its blocks, its user sample and the rows of stored models.
#include <algorithm>
#include <utility>

#include "engine/known_item_blobs.h"
#include "ingest/shuffle/group_counts.h"
#include "ingest/shuffle/initial_rows.h"
#include "ingest/shuffle/item_turnover.h"
#include "ingest/shuffle/refit_statistics.h"
#include "ingest/shuffle/rounds.h"
#include "ingest/shuffle/trained_pairs.h"
#include "ingest/spill_space.h"
#include "model/core/core_sample.h"
#include "model/held_out_users.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

// The parts of the core have the key after the last stripe's, and go to that stripe's worker.
void SendCoreParts(const SegmentData& segment, RoundContext& context, const Outbox& outbox) {
  const Grid& grid = segment.grid;
  context.RunParallel(segment.stripes.size(), [&](size_t index) {
    const std::string part =
        SampleCorePart(segment.stripes[index], grid.size, context.spec.options.seed);
    if (!part.empty()) SendPieces({{grid.segment_count - 1, grid.size, part}}, outbox);
  });
}

// Returns SegmentData::item_hashes.
Buffer HashRatedStops(const SharedIdTable& item_table, const SegmentItems& items,
                      const SegmentRoutes& routes, RoundContext& context) {
  auto hashes = Array<uint64_t>::CreateZeroed(routes.routes.offsets.AsSpan<uint64_t>().back());
  context.RunParallel(routes.stops.size(), [&](size_t bucket) {
    const IdColumn ids = item_table.CopyIds(items.GetBucket(bucket));
    for (size_t index = 0; index < ids.size(); ++index) {
      if (const uint32_t stop = routes.stops[bucket][index]; stop != kNoStop)
        hashes[stop] = ComputeItemHash(ids[index], context.spec.options.seed);
    }
  });
  return hashes.GetBuffer();
}

// Returns the stop of an item that the segment has rated.
std::optional<uint32_t> FindRatedStop(const IdView& id, const SharedIdTable& item_table,
                                      const SegmentItems& items, const SegmentRoutes& routes,
                                      uint64_t hash_key) {
  const uint64_t hash = id.ComputeHash(hash_key);
  const size_t bucket = ReduceToRange(hash, routes.stops.size());
  const std::span<const uint32_t> indices = items.GetBucket(bucket);
  const auto entry = std::ranges::lower_bound(indices, std::pair(hash, id), {}, [&](uint32_t item) {
    return std::pair(item_table.GetId(item).ComputeHash(hash_key), item_table.GetId(item));
  });
  if (entry == indices.end() || item_table.GetId(*entry) != id) return std::nullopt;
  const uint32_t stop = routes.stops[bucket][entry - indices.begin()];
  return stop != kNoStop ? std::optional(stop) : std::nullopt;
}

// Returns StripeContext::is_new_item.
std::vector<bool> FlagNewItems(const SegmentItems& items, const SegmentRoutes& routes) {
  std::vector<bool> is_new(items.GetIndexLimit());
  for (size_t bucket = 0; bucket < routes.new_items.size(); ++bucket) {
    for (const uint32_t index : routes.new_items[bucket])
      is_new[items.GetBucket(bucket)[index]] = true;
  }
  return is_new;
}

Buffer SampleTrainedPairs(const UserStripes& users, const DatasetSummary& summary,
                          RoundContext& context) {
  const uint64_t max_user_hash = GetMaxTrainedUserHash(summary);
  std::vector<Buffer> parts(users.groups.size());
  context.RunParallel(parts.size(), [&](size_t index) {
    parts[index] = EncodeTrainedPairs(users.groups[index], *users.item_table, max_user_hash);
  });
  return JoinTrainedPairs(parts, max_user_hash);
}

// Replaces each UserTraits::group by its GroupIndex, which needs no dictionary.
void IndexUserGroups(UserStripes& users, const DatasetSummary& summary, RoundContext& context) {
  context.RunParallel(users.groups.size(), [&](size_t stripe) {
    GroupIndexer indexer(summary.groups, *users.item_table);
    for (RatingGroup& group : users.groups[stripe]) {
      for (UserTraits& traits : group.traits) traits.group = indexer.FindIndex(traits.group);
    }
  });
}

}  // namespace

BuiltSegment BuildStripes(RoutedItems previous, RoundContext& context, RoundInput& input,
                          const Outbox& /*outbox*/) {
  BuiltSegment result{std::move(previous.facts),
                      {std::move(previous.users.partition), std::move(previous.item_partition)}};
  const InputFacts& facts = result.facts;
  if (facts.layout.stripe_count == 0) return result;
  SegmentRoutes routes = BuildRoutes(
      UnpackBundles(std::move(input.bundles), 0, facts.layout.grid.size), facts.layout.grid,
      context.spec.worker_index, context.HasEvaluationRoutes(facts), context.executor);
  const StripeContext stripe_context = {
      .summary = facts.summary,
      .executor = context.executor,
      .user_hash_key = context.GetKey(Side::kUsers),
      .items = LocateItems(*previous.items, routes, context.executor),
      .is_refit = context.spec.options.refit && !facts.holdout,
      .clips_outliers = context.ClipsOutliers(),
      .is_new_item = FlagNewItems(*previous.items, routes),
      .objective = context.spec.options.objective,
      .keeps_known_items = context.spec.keeps_known_items};
  const SharedIdTable& item_table = *previous.users.item_table;
  const Buffer item_hashes = context.spec.keeps_known_items
                                 ? HashRatedStops(item_table, *previous.items, routes, context)
                                 : Buffer();
  result.charts = ChartIndex(facts.charts, [&](const IdView& id) {
    return FindRatedStop(id, item_table, *previous.items, routes, context.GetKey(Side::kItems));
  });
  IndexUserGroups(previous.users, facts.summary, context);
  context.RunParallel(facts.layout.stripe_count, [&](size_t index) {
    Totals totals;
    CountHeldOutPairs(previous.users.groups[index], stripe_context, totals);
    context.AddTotals(totals);
    if (!facts.holdout) return;
    for (RatingGroup& group : previous.users.groups[index])
      TrainUnsampledPairs(*facts.holdout, stripe_context.is_new_item, group);
  });
  Buffer trained_pairs = context.spec.keeps_trained_pairs
                             ? SampleTrainedPairs(previous.users, facts.summary, context)
                             : Buffer();
  routes.stops = {};
  previous.items.reset();
  previous.users.item_table.reset();
  result.segment = {.grid = facts.layout.grid,
                    .segment = context.spec.worker_index,
                    .routes = routes.routes,
                    .evaluation_routes = routes.evaluation_routes,
                    .keeps_known_items = context.spec.keeps_known_items,
                    .item_hashes = item_hashes};
  result.segment.trained_pairs = std::move(trained_pairs);
  result.segment.column_items = std::move(routes.column_items);
  result.segment.SummarizeRoutes();
  result.segment.stripes.resize(facts.layout.stripe_count);
  context.RunParallel(facts.layout.stripe_count, [&](size_t task) {
    const size_t index = task % 2 == 0 ? task / 2 : facts.layout.stripe_count - 1 - task / 2;
    BuiltStripe built = BuildStripe(static_cast<uint32_t>(facts.layout.first_stripe + index),
                                    std::move(previous.users.groups[index]), stripe_context);
    if (context.spec.on_blocks_built)
      context.spec.on_blocks_built(facts.layout.grid, built.data.index,
                                   built.data.training.entries);
    HomeColumn home = std::move(routes.home_columns[index]);
    built.data.item_ids = home.ids.Encode();
    built.data.head_stops = routes.head_stops;
    built.data.new_items = Buffer::FromVector(std::move(home.new_items));
    if (facts.summary.has_trends)
      built.data.item_trends = Buffer::FromVector(std::move(home.trends));
    built.data.item_rating_counts = Buffer::FromVector(std::move(home.rating_counts));
    const bool has_dislikes = GetTraits(stripe_context.objective).has_dislikes;
    if (facts.holdout) {
      built.data.earlier_item_rating_counts = std::exchange(
          built.data.item_rating_counts, Buffer::FromVector(std::move(home.refit_rating_counts)));
      *built.statistics.mutable_refit() =
          MeasureTrainingPairs(built.data, facts.layout.grid.size, has_dislikes);
    }
    SumCountPowers(built.data.user_rating_counts, built.data.item_rating_counts, built.statistics);
    if (stripe_context.is_refit) {
      built.data.refit_item_rating_counts = Buffer::FromVector(std::move(home.refit_rating_counts));
      *built.statistics.mutable_refit() =
          MeasureRefitPairs(built.data, facts.layout.grid.size, has_dislikes);
    }
    Totals totals;
    totals.set_head_item_count(routes.head_item_count);
    *totals.add_stripes() = std::move(built.statistics);
    if (context.HasUserSample() && !built.data.validation.entries.empty()) {
      *totals.mutable_sample_candidates() =
          ListSampleCandidates(built.data, context.GetSampleSpec(facts));
    }
    context.AddTotals(totals);
    result.segment.stripes[index] = std::move(built.data);
  });
  return result;
}

SampledSegment SampleUsers(BuiltSegment previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox) {
  SampledSegment result{std::move(previous.facts), std::move(previous.partitions),
                        std::move(previous.segment)};
  InputFacts& facts = result.facts;
  SummarizeStripes(input.totals, facts.summary);
  SummarizeHeldOutPairs(input.totals, facts.held_out_count, facts.summary);
  SummarizeItemTurnover(facts.charts, facts.summary);
  // A sampled holdout trains the pairs that it cannot validate.
  facts.summary.unknown_validation_count =
      facts.holdout ? 0 : facts.held_out_count - facts.summary.validation_count;
  const SampleCandidates sample =
      FinishSample(input.totals.sample_candidates(), context.GetSampleSpec(facts));
  for (const auto& user : sample) {
    if (!user.is_for_group()) result.sampled_hashes.push_back(user.hash());
  }
  if (context.IsRanked()) {
    facts.summary.sampled_user_count = static_cast<uint32_t>(result.sampled_hashes.size());
    facts.summary.group_sample_count = sample.size() - facts.summary.sampled_user_count;
  }
  if (facts.summary.head_item_count > 0) SendCoreParts(result.segment, context, outbox);
  if (!sample.empty() && facts.layout.stripe_count > 0) {
    SendSampledPairs(sample, context.GetSampleSpec(facts), previous.charts, result.segment,
                     context.executor, outbox);
  }
  return result;
}

SampledSegment CollectSample(SampledSegment previous, RoundContext& context, RoundInput& input,
                             const Outbox& /*outbox*/) {
  SampledSegment result{std::move(previous)};
  const InputFacts& facts = result.facts;
  const std::vector<Pieces> pieces = UnpackBundles(
      std::move(input.bundles), facts.layout.first_stripe, facts.layout.stripe_count + 1);
  context.RunParallel(facts.layout.stripe_count, [&](size_t index) {
    StripeData& stripe = result.segment.stripes[index];
    if (stripe.index + 1 == facts.layout.grid.size) stripe.core = JoinCoreParts(pieces.back());
    CollectSampledPairs(pieces[index], stripe);
  });
  return result;
}

void SendShard(const SampledSegment& current, RoundContext& context, uint32_t index,
               const Buffer& encoded, const Outbox& outbox) {
  const InputFacts& facts = current.facts;
  context.ThrowIfCancelled();
  RowDestinations destinations{facts.layout.grid, *current.partitions.users,
                               *current.partitions.items, context.spec.options.seed};
  Totals totals;
  const auto is_sampled_user = [&](const IdView& id) {
    return std::ranges::binary_search(current.sampled_hashes, ComputeSampleHash(id));
  };
  if (const auto blob = ComparisonBlob::Decode(encoded); IsTrainedPairBlob(blob.trained_pairs)) {
    totals.set_max_compared_user_hash(
        SendPreviousPairs(blob.trained_pairs, current.sampled_hashes, destinations, outbox));
    if (facts.holdout && !blob.validated_users.empty()) {
      totals.set_has_validated_users(true);
      destinations.is_user_needed = is_sampled_user;
      SendShardRows(Shard::Decode(blob.validated_users), ShardRole::kValidated, destinations,
                    outbox);
    }
    return context.AddTotals(totals);
  }
  // The rows travel without their format version.
  const Shard shard = Shard::Decode(encoded);
  const std::string empty_shard(
      Shard{.header = shard.header, .has_half_precision_rows = shard.has_half_precision_rows}
          .ConvertToFixedPoint()
          .Encode()
          .AsText());
  if (index < context.spec.initial_shard_count) {
    if (shard.header.rank != context.spec.options.rank) {
      throw Error(ErrorCode::kInvalidArgument, "the initial model has rank {}, but the job has {}",
                  shard.header.rank, context.spec.options.rank);
    }
    if (index == 0) totals.set_empty_initial_shard(empty_shard);
    if (!context.spec.needs_initial_users) {
      destinations.is_user_needed = [](const IdView& /*id*/) { return false; };
    }
    SendShardRows(shard, ShardRole::kInitial, destinations, outbox);
  }
  if (index - context.spec.previous_shards.first_index < context.spec.previous_shards.count) {
    if (index == context.spec.previous_shards.first_index)
      totals.set_empty_previous_shard(empty_shard);
    destinations.is_user_needed = is_sampled_user;
    destinations.needs_items = !context.spec.ComparesWithInitialShards();
    SendShardRows(shard, ShardRole::kPrevious, destinations, outbox);
  }
  const uint32_t first_alignment_index =
      context.spec.GetFetchedShardCount() - context.spec.alignment_shard_count;
  if (index >= first_alignment_index) {
    if (index == first_alignment_index) totals.set_empty_alignment_shard(empty_shard);
    destinations.is_user_needed = [](const IdView& /*id*/) { return false; };
    SendShardRows(shard, ShardRole::kAlignment, destinations, outbox);
  }
  context.AddTotals(totals);
}

IngestResult FinishSegment(SampledSegment previous, RoundContext& context, RoundInput& input,
                           const Outbox& /*outbox*/) {
  IngestResult result{previous.facts.summary, previous.facts.fingerprint,
                      previous.facts.content_digest};
  const InputFacts& facts = previous.facts;
  std::vector<Pieces> pieces = input.TakePieces(facts.layout);
  context.RunParallel(facts.layout.stripe_count, [&](size_t index) {
    StripeData& stripe = previous.segment.stripes[index];
    const auto collect = [&](ShardRole role, const std::string& empty_shard) {
      return CollectShardRows(pieces[index], role,
                              Shard::Decode(Buffer::CopyFrom(empty_shard)).header, stripe,
                              context.spec.options.seed);
    };
    const auto encode_items = [](const Shard& shard) {
      return Shard{.header = shard.header, .items = shard.items}.Encode();
    };
    if (context.spec.previous_shards.count > 0) {
      Shard shard = collect(ShardRole::kPrevious, input.totals.empty_previous_shard());
      if (input.totals.has_validated_users())
        shard.users = collect(ShardRole::kValidated, input.totals.empty_previous_shard()).users;
      KeepComparedUsers(input.totals.max_compared_user_hash(), shard);
      stripe.previous_item_shard = encode_items(shard);
      shard.items = {};
      stripe.previous_user_shard = shard.Encode();
      stripe.previous_pairs =
          CollectPreviousPairs(pieces[index], stripe, context.spec.options.seed);
    }
    if (context.spec.initial_shard_count == 0) return;
    const Shard initial = collect(ShardRole::kInitial, input.totals.empty_initial_shard());
    if (context.spec.alignment_shard_count > 0) {
      stripe.alignment_shard =
          collect(ShardRole::kAlignment, input.totals.empty_alignment_shard()).Encode();
    }
    pieces[index].clear();
    stripe.initial_shard = initial.Encode();
    if (context.spec.resumes_checkpoint && !context.spec.ComparesWithInitialShards()) return;
    // The fields share one buffer, also in the segment's encoding.
    const Buffer items = initial.users.rows.empty() ? stripe.initial_shard : encode_items(initial);
    if (!context.spec.resumes_checkpoint) stripe.alignment_shard = items;
    if (context.spec.ComparesWithInitialShards()) stripe.previous_item_shard = items;
  });
  previous.partitions = {};
  previous.segment.summary = facts.summary;
  if (facts.layout.stripe_count > 0)
    result.segment = std::make_shared<SegmentData>(std::move(previous.segment));
  context.ReleaseFreeMemory(facts);
  CheckSpillWrites();
  return result;
}

}  // namespace dsgd::shuffle
