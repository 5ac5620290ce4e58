#include "ingest/shuffle/pipeline.h"

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/background_release.h"
#include "base/json.h"
#include "base/proto.h"
#include "ingest/memory_guard.h"
#include "ingest/shuffle/shard_assignment.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

template <typename Result, typename Previous>
Previous GetPreviousType(Result (*round)(Previous, RoundContext&, RoundInput&, const Outbox&));

}  // namespace

template <auto kRound>
void Pipeline::Run(RoundInput& input, const Outbox& outbox) {
  using Previous = decltype(GetPreviousType(kRound));
  result_ = kRound(std::get<Previous>(std::move(result_)), context_, input, outbox);
}

Pipeline::Pipeline(IngestSpec spec, Executor& executor) : context_(std::move(spec), executor) {
  const bool has_shards = context_.spec.GetFetchedShardCount() > 0;
  const bool clips_outliers = GetTraits(context_.spec.options.objective).clips_outliers;
  const bool is_ranked = context_.IsRanked();
  rounds_ = {
      {.name = "Read", .run = nullptr, .has_exchange = true},  // kReadRound
      {.name = "SumReadTotals", .run = &Pipeline::SumReadTotals, .has_reduction = true},
      {.name = "GroupReceivedRatings",
       .run = &Pipeline::GroupReceivedRatings,
       .has_reduction = true},
      {.name = "OfferItemIds", .run = &Pipeline::Run<OfferItemIds>, .has_exchange = true},
      {.name = "RequestItemIds", .run = &Pipeline::Run<RequestItemIds>, .has_exchange = true},
      {.name = "SendItemIds", .run = &Pipeline::Run<SendItemIds>, .has_exchange = true},
      {.name = "VerifyItemIds", .run = &Pipeline::Run<VerifyItemIds>, .has_reduction = true},
  };
  const std::initializer_list<Round> filter_rounds = {
      {.name = "CountItemPairs", .run = &Pipeline::Run<CountItemPairs>, .has_exchange = true},
      {.name = "FindRareItems", .run = &Pipeline::Run<FindRareItems>, .has_exchange = true},
      {.name = "DropRarePairs", .run = &Pipeline::Run<DropRarePairs>, .has_reduction = true},
  };
  if (context_.FiltersItems()) rounds_.insert(rounds_.end(), filter_rounds);
  const std::initializer_list<Round> later_rounds = {
      {.name = "WeighUsers",
       .run = &Pipeline::Run<WeighUsers>,
       .has_exchange = clips_outliers || is_ranked,
       .has_reduction = true},
      {.name = "MoveUsers",
       .run = &Pipeline::Run<MoveUsers>,
       .has_exchange = true,
       .has_reduction = is_ranked},
      {.name = "ListItems", .run = &Pipeline::Run<ListItems>, .has_exchange = true},
      {.name = "WeighItems", .run = &Pipeline::Run<WeighItems>, .has_reduction = true},
      {.name = "RouteItems", .run = &Pipeline::Run<RouteItems>, .has_exchange = true},
      {.name = "BuildStripes", .run = &Pipeline::Run<BuildStripes>, .has_reduction = true},
      {.name = "SampleUsers", .run = &Pipeline::Run<SampleUsers>, .has_exchange = true},
      {"CollectSample", &Pipeline::Run<CollectSample>, has_shards, has_shards, has_shards},
      {.name = "FinishSegment", .run = &Pipeline::Run<FinishSegment>},
  };
  rounds_.insert(rounds_.end(), later_rounds);
}

void Pipeline::RunRound(size_t round, RoundInput input, const Outbox& outbox) {
  context_.ThrowIfCancelled();
  (this->*rounds_[round].run)(input, outbox);
  context_.ReleaseFreeMemoryNearLimit();
  if (!rounds_[round].sends_shards) return;
  context_.CheckVersionShuffleMemory(std::get<SampledSegment>(result_).facts, GetMaxSampledHash());
}

bool Pipeline::HoldsCachedRows(size_t round) const {
  const auto merge_round = std::ranges::find(rounds_, &Pipeline::GroupReceivedRatings, &Round::run);
  return !cache_.GetPlan().partitions().empty() &&
         std::cmp_less_equal(round, merge_round - rounds_.begin());
}

void Pipeline::AcceptAssignment(const Assignment& assignment) {
  auto& received = std::get<ReceivedRatings>(result_);
  InputFacts& facts = received.facts;
  facts.summary.has_validation_time = assignment.has_validation_time();
  if (facts.summary.has_validation_time) {
    std::ranges::find(rounds_, &Pipeline::Run<MoveUsers>, &Round::run)->has_reduction = true;
  }
  facts.layout = Layout::Choose(context_.spec, assignment.estimated_training_rows());
  facts.fingerprint = assignment.fingerprint();
  facts.excluded_user_digest = assignment.excluded_user_digest();
  ParseJsonText(assignment.columns_json()).get_to(facts.summary.columns);
  facts.summary.input_warnings.assign(assignment.warnings().begin(), assignment.warnings().end());
  facts.pair_rules.min_user_pairs = assignment.min_user_pairs();
  facts.pair_rules.has_until = assignment.has_until();
  if (assignment.has_recent_since()) facts.pair_rules.recent_since = assignment.recent_since();
  facts.pair_rules.latest_since = assignment.latest_since();
  facts.summary.has_trends = assignment.has_recent_since();
  if (assignment.has_newest_since()) facts.pair_rules.newest_since = assignment.newest_since();
  if (assignment.has_half_life()) {
    RequireValid(assignment.half_life() > 0, kIngestSubject, "half-life");
    facts.pair_rules.half_life = assignment.half_life();
  }
  facts.pair_rules.validation_after = assignment.validation_after();
  cache_.AcceptPlan(assignment.cache_plan(), facts);
  inbox_ = CreateInbox();
  sender_.emplace(context_.spec, facts.layout.grid, facts.pair_rules, cache_.GetPlan(),
                  context_.spec.worker_count == 1 ? &inbox_->receiver->GetStore() : nullptr,
                  context_.executor);
  if (!assignment.has_distinct_pairs()) return;
  context_.CheckMemory(
      facts, assignment.estimated_training_rows() + assignment.estimated_validation_rows());
}

std::shared_ptr<Pipeline::Inbox> Pipeline::CreateInbox() const {
  const Layout& layout = std::get<ReceivedRatings>(result_).facts.layout;
  auto inbox = std::make_shared<Inbox>(std::make_unique<SharedIdTable>());
  inbox->receiver = std::make_unique<RatingReceiver>(
      layout.grid.size, layout.first_stripe, layout.stripe_count, context_.spec.options,
      *inbox->item_table, cache_.GetPlan().partitions_size());
  return inbox;
}

// Merging comes first, so that the queue stays short while every thread reads a large split.
RatingSender::BatchCallback Pipeline::CreateBatchCallback(const NetworkWaiter& wait_for_network) {
  return [this, &wait_for_network] {
    do {
      MergeQueuedRatings();
    } while (!wait_for_network());
  };
}

void Pipeline::ReadSplit(const Assignment::Split& split, const NetworkWaiter& wait_for_network,
                         const Outbox& outbox) {
  AddReadTotals(sender_->ReadSplit(split, CreateBatchCallback(wait_for_network), outbox));
}

void Pipeline::SendCachedRows(std::vector<Buffer> snapshot, std::span<const uint32_t> sources,
                              const NetworkWaiter& wait_for_network, const Outbox& outbox) {
  const Snapshot decoded = Snapshot::Decode(std::move(snapshot));
  for (const uint32_t source : sources)
    AddReadTotals(
        cache_.SendSource(source, decoded, CreateBatchCallback(wait_for_network), outbox));
}

void Pipeline::AddReadTotals(const Totals& totals) {
  const std::lock_guard lock(read_mutex_);
  MergeTotals(totals, read_totals_);
  context_.CheckSkippedRows(read_totals_);
}

Buffer Pipeline::FinishReading(const NetworkWaiter& wait_for_network, const Outbox& outbox) {
  sender_->FlushCombinedPairs(CreateBatchCallback(wait_for_network), outbox);
  const std::lock_guard lock(read_mutex_);
  SendPairSamples(read_totals_, context_.spec.worker_count, outbox);
  return Buffer::CopyFrom(read_totals_.SerializeAsString());
}

void Pipeline::PushRatings(std::vector<Buffer> bundles) {
  std::ranges::copy_if(bundles, std::back_inserter(inbox_->snapshot_bundles), IsSnapshotBundle);
  std::erase_if(bundles, IsSnapshotBundle);
  inbox_->receiver->PushBundles(std::move(bundles));
}

void Pipeline::MergeQueuedRatings() {
  context_.ThrowIfCancelled();
  std::unique_lock lock(read_mutex_);
  const std::shared_ptr<Inbox> inbox = merged_inbox_;
  lock.unlock();
  if (!inbox) return;
  do {
    context_.CheckReceivedMemory(*inbox->receiver);
  } while (inbox->receiver->MergeQueuedBundles());
}

void Pipeline::StartMerging() {
  const std::lock_guard lock(read_mutex_);
  merged_inbox_ = inbox_;
}

void Pipeline::StopMerging() {
  const std::lock_guard lock(read_mutex_);
  merged_inbox_.reset();
}

void Pipeline::DiscardRatings() {
  StopMerging();
  ReleaseInBackground(context_.executor, std::exchange(inbox_, CreateInbox()));
}

void Pipeline::SumReadTotals(RoundInput& input, const Outbox& /*outbox*/) {
  context_.AddTotals(TakePairSamples(inbox_->snapshot_bundles));
  if (input.bundles.empty()) return;
  Totals sum;
  for (const Buffer& encoded : input.bundles)
    MergeTotals(ParseProto<Totals>(encoded.AsText()), sum);
  read_digest_ = sum.content_digest();
  if (context_.spec.worker_index == 0) context_.AddTotals(sum);
}

void Pipeline::GroupReceivedRatings(RoundInput& input, const Outbox& outbox) {
  // A replacement has rows from a second read of some splits, and the totals of the first.
  if (read_digest_ && read_digest_ != input.totals.content_digest()) {
    throw Error(ErrorCode::kInvalidInput,
                "the input has changed since the job started: its rows differ");
  }
  auto& received = std::get<ReceivedRatings>(result_);
  received.item_table = std::move(inbox_->item_table);
  received.receiver = std::move(inbox_->receiver);
  received.cache = &cache_;
  received.snapshot_bundles = std::move(inbox_->snapshot_bundles);
  Run<GroupRatings>(input, outbox);
}

uint64_t Pipeline::GetMaxSampledHash() const {
  const std::vector<uint64_t>& hashes = std::get<SampledSegment>(result_).sampled_hashes;
  return hashes.empty() ? 0 : hashes.back();
}

std::vector<uint32_t> Pipeline::PredictOwnShards() const {
  return shuffle::ListOwnShards(context_.spec,
                                std::get<ReceivedRatings>(result_).facts.layout.grid);
}

std::vector<uint32_t> Pipeline::ListOwnShards() const {
  return shuffle::ListOwnShards(context_.spec, std::get<SampledSegment>(result_).facts.layout.grid);
}

void Pipeline::SendInitialShard(uint32_t index, const Buffer& encoded, const Outbox& outbox) {
  // The estimate is for a shard of the mean size. A checkpoint's job has been admitted already.
  const Outbox guarded_outbox = [&](std::vector<Bundle> bundles) {
    if (!context_.spec.resumes_checkpoint) CheckProcessMemory();
    outbox(std::move(bundles));
  };
  SendShard(std::get<SampledSegment>(result_), context_, index, encoded, guarded_outbox);
  context_.ReleaseFreeMemoryNearLimit();
}

IngestResult Pipeline::TakeResult() {
  auto result = std::get<IngestResult>(std::move(result_));
  cache_.CompleteResult(result);
  return result;
}

Buffer Pipeline::ReduceTotals(const std::vector<Buffer>& child_totals) {
  for (const Buffer& encoded : child_totals)
    context_.AddTotals(ParseProto<Totals>(encoded.AsText()));
  Totals totals = context_.TakeTotals();
  if (const auto* built = std::get_if<BuiltSegment>(&result_)) {
    SelectSample(*totals.mutable_sample_candidates(), context_.GetSampleSpec(built->facts));
  }
  return Buffer::CopyFrom(totals.SerializeAsString());
}

}  // namespace dsgd::shuffle
