// The rounds that bring each user's merged ratings to its stripe.
#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "gate/pair_sample.h"
#include "ingest/cache/snapshot_merger.h"
#include "ingest/shuffle/group_counts.h"
#include "ingest/shuffle/group_spellings.h"
#include "ingest/shuffle/rating_records.h"
#include "ingest/shuffle/rounds.h"
#include "ingest/shuffle/time_histogram.h"
#include "io/content_evidence.h"
#include "model/held_out_users.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

void WriteUser(const RatingGroup& group, uint32_t user, uint32_t stripe,
               const SharedIdTable& item_table, RecordWriter& writer) {
  const auto append_pairs = [&](ValueKind value_kind, std::span<const ItemValue> pairs) {
    for (const ItemValue pair : pairs) item_table.PrefetchEntry(pair.item);
    for (const ItemValue pair : pairs) item_table.PrefetchText(pair.item);
    writer.AppendUser(stripe, group.users[user], value_kind, pairs,
                      [&](uint32_t item) { return item_table.GetId(item); });
  };
  const UserTraits traits = group.traits[user];
  const std::span<const ItemValue> training = group.training.GetRatings(user);
  append_pairs(kLatestRow, training.first(traits.latest_count));
  append_pairs(kRecentRow, training.first(traits.recent_count).subspan(traits.latest_count));
  append_pairs(kWholeRow, training.subspan(traits.recent_count));
  if (const ItemValue name = {traits.group, 0}; traits.group != UserTraits::kNoGroup)
    append_pairs(kGroupSeries, std::span(&name, 1));
  append_pairs(kRefitSeries, group.refit.GetRatings(user));
  // A pair may have an entry with the value 0 too, which must not be summed with the other.
  std::vector<ItemValue> zero_pairs;
  std::vector<ItemValue> nonzero_pairs;
  for (const ItemValue pair : group.validation.GetRatings(user))
    (pair.value == 0 ? zero_pairs : nonzero_pairs).push_back(pair);
  append_pairs(kNeutralSeries, zero_pairs);
  append_pairs(kValidationSeries, nonzero_pairs);
}

// Returns a group of `users`, with their item indices.
RatingGroup ExtractUsers(RatingGroup& source, std::span<const uint32_t> users) {
  RatingGroup group;
  for (const uint32_t user : users) {
    group.active_users.push_back(group.users.size());
    group.users.Append(source.users[user]);
    group.traits.push_back(source.traits[user]);
  }
  for (const auto role : {&RatingGroup::training, &RatingGroup::validation, &RatingGroup::refit,
                          &RatingGroup::added}) {
    group.*role = (source.*role).SelectUsers(users);
  }
  return group;
}

// Sends the users of `group` whose stripes are on other workers. Returns the others by own stripe.
std::map<uint32_t, RatingGroup> DivideGroup(RatingGroup group, const Layout& layout,
                                            const UserStripes& users, uint64_t hash_key,
                                            const Outbox& outbox) {
  RecordWriter writer(layout.grid, outbox);
  std::map<uint32_t, std::vector<uint32_t>> stripe_users;
  for (const uint32_t user : group.active_users) {
    const IdView id = group.users[user];
    const uint32_t stripe = users.partition->GetPart(id, id.ComputeHash(hash_key));
    if (const uint32_t index = stripe - layout.first_stripe; index < layout.stripe_count) {
      stripe_users[index].push_back(user);
    } else {
      WriteUser(group, user, stripe, *users.item_table, writer);
    }
  }
  writer.Flush();
  // A stripe that has most of the users takes the group itself.
  const auto main_stripe = std::ranges::find_if(stripe_users, [&](const auto& entry) {
    return 2 * entry.second.size() > group.active_users.size();
  });
  std::map<uint32_t, RatingGroup> parts;
  for (auto entry = stripe_users.begin(); entry != stripe_users.end(); ++entry) {
    if (entry != main_stripe) parts[entry->first] = ExtractUsers(group, entry->second);
  }
  if (main_stripe == stripe_users.end()) return parts;
  group.active_users = std::move(main_stripe->second);
  parts[main_stripe->first] = std::move(group);
  return parts;
}

std::optional<RowTime> ToKnownTime(RowTime time) {
  return time == INT64_MIN || time == INT64_MAX ? std::nullopt : std::optional(time);
}

// In a column of integers, text can be no user. The evidence includes the excluded users' rows.
void CheckListedUsers(const InputFacts& facts, RoundContext& context) {
  const ContentEvidence& evidence = facts.read_totals.content_evidence();
  if (context.spec.may_lack_text_users || facts.summary.user_id_type == IdType::kString ||
      evidence.users().has_other_text_id() || !evidence.users().last_row().empty()) {
    return;
  }
  context.GetExcludedUsers().RequireIntegers();
  RunWithTableErrors(TableKind::kUserGroups,
                     [&] { RequireIntegerTableIds(evidence, facts.summary.user_id_type); });
}

// Sets the terms of DatasetSummary::held_out_pair_sample.
void SampleHeldOutPairs(const RatingGroup& group, const GroupedRatings& ratings, bool is_refit,
                        Totals& totals) {
  const InputFacts& facts = ratings.facts;
  const bool is_needed =
      is_refit ? facts.read_totals.has_validation_input_rows() : facts.summary.has_validation_time;
  if (!is_needed) return;
  PairSampler sampler;
  for (uint32_t user = 0; user < group.users.size(); ++user) {
    for (const ItemValue pair : (is_refit ? group.added : group.validation).GetRatings(user))
      sampler.AddPair(group.users[user], ratings.item_table->GetId(pair.item));
  }
  const PairSample sample = sampler.TakeSample();
  totals.mutable_held_out_pair_sample()->Assign(sample.begin(), sample.end());
}

}  // namespace

void AddGroupTotals(const RatingGroup& group, const GroupedRatings& ratings,
                    RoundContext& context) {
  Totals totals =
      CountValues(context.spec.options.objective, ratings.facts.summary.has_rating_weights, group);
  CountGroupUsers(group, *ratings.item_table, totals);
  SampleHeldOutPairs(group, ratings, context.spec.options.refit, totals);
  if (MaySampleHoldout(context.spec.options))
    CountHoldoutCandidates(group, *ratings.item_table, totals);
  totals.set_training_count(group.training.GetRatingCount());
  totals.set_held_out_count(group.evaluated_pair_count);
  totals.set_overlapping_validation_pair_count(group.overlapping_validation_pair_count);
  context.AddTotals(totals);
}

GroupedRatings GroupRatings(ReceivedRatings previous, RoundContext& context, RoundInput& input,
                            const Outbox& /*outbox*/) {
  GroupedRatings result{std::move(previous.facts), std::move(previous.item_table)};
  InputFacts& facts = result.facts;
  context.CheckSkippedRows(input.totals);
  facts.summary.input_row_count = input.totals.input_row_count();
  facts.summary.skipped_row_count = input.totals.skipped_row_count();
  facts.read_totals = input.totals;
  facts.read_totals.clear_partitions();
  facts.read_totals.clear_cell_pools();
  CheckTimeFormats(input.totals.content_evidence());
  CheckTrailers(input.totals.content_evidence());
  CheckIdSpellings(input.totals.content_evidence());
  CheckUnusedColumns(input.totals.content_evidence());
  CheckRowCounts(input.totals, facts.summary.columns, facts.summary.has_validation_time);
  facts.content_digest = input.totals.content_digest();
  facts.summary.rows_per_day = SummarizeDays(input.totals.day_bins(), facts.pair_rules.has_until);
  facts.summary.ratings_per_day =
      SummarizeDays(input.totals.rating_day_bins(), facts.pair_rules.has_until);
  facts.summary.pair_sample = EncodePairSample(input.totals.pair_sample());
  facts.summary.first_validation_time = ToKnownTime(input.totals.first_validation_time());
  facts.summary.last_row_time = ToKnownTime(input.totals.last_row_time());
  RatingReceiver& receiver = *previous.receiver;
  context.RunParallel(context.executor.GetThreadCount(), [&](size_t) {
    do {
      context.CheckReceivedMemory(receiver);
    } while (receiver.MergeQueuedBundles());
  });
  receiver.GetStore().Seal();
  GroupRules rules = {facts.pair_rules};
  rules.is_refit = context.spec.options.refit;
  rules.excluded_users = &context.GetExcludedUsers();
  if (rules.excluded_users->GetDigest() != facts.excluded_user_digest) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--exclude-user-file has changed while the job read it, or differs between workers");
  }
  if (context.FiltersItems()) rules.min_user_pairs = 0;  // DropRarePairs applies it.
  if (rules.half_life) {
    facts.summary.has_rating_weights = rules.has_rating_weights =
        GetTraits(context.spec.options.objective).repeated_pairs == RepeatedPairs::kAverage;
    const LogEnd end = FindLogEnd(input.totals.time_bins(), rules.has_until);
    RequireUnambiguousEnd(end);
    rules.era_scales.emplace(*rules.half_life, end.time, end.outlier_times);
    if (end.outlier_count > 0) facts.summary.input_warnings.push_back(DescribeTimeOutliers(end));
  }
  result.group_layout = facts.layout;
  result.groups.resize(facts.layout.stripe_count);
  PartitionCache& cache = *previous.cache;
  SnapshotsBySource sources = cache.TakeSources(std::move(previous.snapshot_bundles), input.totals);
  std::optional<SnapshotMerger> merger;
  if (!cache.GetPlan().partitions().empty() && facts.layout.stripe_count > 0) {
    merger.emplace(cache, std::move(sources), input.totals, facts, *result.item_table, context);
  }
  context.RunParallel(facts.layout.stripe_count, [&](size_t index) {
    PairStore& store = receiver.GetStore();
    result.groups[index] =
        merger ? merger->TakeGroup(index, store, rules) : store.TakeGroup(index, rules);
    AddPairCount(result.groups[index], context);
  });
  if (merger) merger->FinishSnapshot();
  facts.local_item_text_bytes = result.item_table->ComputeMeanTextBytes();
  return result;
}

GroupedRatings WeighUsers(GroupedRatings previous, RoundContext& context, RoundInput& input,
                          const Outbox& outbox) {
  GroupedRatings result = std::move(previous);
  InputFacts& facts = result.facts;
  DropUnsharedBuckets(input.totals, result.exchange);
  facts.summary.training_count = input.totals.training_count();
  // Every held-out pair counts as unknown until the stripes are built.
  facts.held_out_count = facts.summary.unknown_validation_count = input.totals.held_out_count();
  facts.summary.overlapping_validation_pair_count =
      input.totals.overlapping_validation_pair_count();
  if (facts.summary.training_count == 0) {
    if (facts.summary.rating_count == 0 && facts.summary.excluded_user_count > 0)
      throw Error(ErrorCode::kInvalidInput, "--exclude-user-file leaves no user for training");
    if (context.FiltersItems()) {
      throw Error(
          ErrorCode::kInvalidInput,
          "--min-item-pairs {} and --min-user-pairs {} leave none of the {} pairs for training",
          context.spec.min_item_pairs, facts.pair_rules.min_user_pairs, facts.summary.rating_count);
    }
    if (const uint64_t minimum = facts.pair_rules.min_user_pairs; minimum > 1) {
      throw Error(ErrorCode::kInvalidInput,
                  "--min-user-pairs is {}, but no user has that many training pairs", minimum);
    }
    throw Error(ErrorCode::kInvalidInput,
                "validation_fraction {} holds out all {} ratings and leaves none for training",
                context.spec.options.validation_fraction, facts.summary.rating_count);
  }
  facts.summary.held_out_pair_sample = EncodePairSample(input.totals.held_out_pair_sample());
  facts.summary.groups = SummarizeGroups(input.totals);
  if (facts.summary.has_validation_time || context.spec.options.validation_user_fraction) {
    facts.summary.holdout_user_fraction =
        ChooseHoldoutFraction(context.spec.options, input.totals.holdout_candidate_count());
  }
  if (facts.summary.holdout_user_fraction > 0)
    facts.holdout = HoldoutSample::Plan(facts.summary, input.totals);
  facts.value_bins = input.totals.value_bins();
  facts.summary.small_value_count = input.totals.small_value_count();
  if (context.ClipsOutliers()) {
    facts.value_clusters = FindValueClusters(facts.value_bins);
  }
  context.RunParallel(result.groups.size(), [&](size_t index) {
    const RatingGroup& group = result.groups[index];
    const uint64_t hash_key = context.GetKey(Side::kUsers);
    RowWeigher weigher(Side::kUsers, facts.layout.grid.size, facts.summary.training_count);
    for (const uint32_t user : group.active_users) {
      const IdView id = group.users[user];
      weigher.AddRow(id, id.ComputeHash(hash_key), group.CountUserPairs(user));
    }
    Totals totals;
    *totals.mutable_weights() = weigher.Finish();
    if (!facts.summary.groups.empty() && input.totals.ungrouped_user_count() > 0)
      SendUnmatchedUsers(group, result.group_layout.grid, context, outbox);
    if (context.HasCharts(facts)) {
      SendChartScores(group, *result.item_table,
                      {facts.layout.grid, facts.summary.groups, input.totals.ungrouped_user_count(),
                       context.spec.options.seed, context.spec.options.objective},
                      outbox);
    }
    *totals.mutable_concentrations() = MeasureUserConcentrations(
        group, facts.summary.has_rating_weights, facts.value_clusters, *result.item_table,
        context.GetKey(Side::kItems), facts.layout.grid, outbox);
    context.AddTotals(totals);
  });
  return result;
}

PlacedUsers MoveUsers(GroupedRatings previous, RoundContext& context, RoundInput& input,
                      const Outbox& outbox) {
  PlacedUsers result{std::move(previous.facts)};
  InputFacts& facts = result.facts;
  UserStripes& users = result.users;
  users.item_table = std::move(previous.item_table);
  users.exchange = std::move(previous.exchange);
  std::vector<Pieces> chart_pieces = ExtractPieces(
      input.bundles, kFirstChartKey + facts.layout.first_stripe, facts.layout.stripe_count);
  CheckUnmatchedUsers(previous.groups, previous.group_layout, input, context);
  users.distant_values = input.TakePieces(facts.layout);
  if (context.HasCharts(facts)) {
    context.RunParallel(facts.layout.stripe_count, [&](size_t index) {
      Totals totals;
      *totals.mutable_charts() =
          SelectChartItems(std::exchange(chart_pieces[index], {}), facts.summary.groups.size());
      context.AddTotals(totals);
    });
  }
  facts.user_concentrations = input.totals.concentrations();
  const RowWeights& weights = input.totals.weights();
  facts.summary.user_count = weights.row_count();
  facts.summary.user_text_bytes = weights.text_bytes();
  facts.summary.user_id_type = ChooseIdType(Side::kUsers, weights, facts.read_totals);
  CheckListedUsers(facts, context);
  if (weights.max_rating_count() == 1 &&
      facts.summary.rating_count >= facts.summary.input_row_count) {
    CheckUniqueUsers(facts.read_totals.content_evidence(), facts.summary.input_row_count);
  }
  users.max_rating_count = weights.max_rating_count();
  CheckStripeUserCount(facts.summary.user_count / facts.layout.grid.size);
  context.CheckMemory(facts);
  if (facts.layout.stripe_count == 0 && previous.groups.empty()) return result;
  users.partition.emplace(weights, facts.layout.grid.size, context.GetKey(Side::kUsers),
                          context.spec.options.partitioning);
  users.groups.resize(facts.layout.stripe_count);
  std::vector<std::map<uint32_t, RatingGroup>> parts(previous.groups.size());
  context.RunParallel(parts.size(), [&](size_t index) {
    parts[index] = DivideGroup(std::move(previous.groups[index]), facts.layout, users,
                               context.GetKey(Side::kUsers), outbox);
  });
  for (auto& [index, group] : parts | std::views::join)
    users.groups[index].push_back(std::move(group));
  return result;
}

}  // namespace dsgd::shuffle
