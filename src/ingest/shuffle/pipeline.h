// Runs the rounds of one worker's ingest in order, and holds the result of the last one.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "ingest/shuffle/rating_sender.h"
#include "ingest/shuffle/rounds.h"
#include "ingest/shuffle/split_assignment.h"

namespace dsgd::shuffle {

// Its methods throw Error, and run in executor tasks unless they say otherwise. The tasks of one
// round may run concurrently with each other and with those that read.
class Pipeline {
 public:
  struct Round {
    std::string_view name;
    void (Pipeline::*run)(RoundInput& input, const Outbox& outbox);
    bool has_exchange = false;
    bool has_reduction = false;
    bool sends_shards = false;  // After `run`, in separate tasks that wait for the network.
  };

  Pipeline(IngestSpec spec, Executor& executor);

  const IngestSpec& GetSpec() const { return context_.spec; }
  uint64_t GetSpareByteCount() const { return context_.GetSpareByteCount(); }
  void ReadExcludedUsers() { context_.GetExcludedUsers(); }  // In any task.
  CacheOffer OfferSnapshots(std::span<const StoredSnapshot> snapshots) {
    return CreateCacheOffer(snapshots, context_);
  }
  // Whether cached or recorded rows take memory in `round` that no memory pressure releases.
  bool HoldsCachedRows(size_t round) const;
  PartitionCache& GetCache() { return cache_; }
  std::span<const Round> GetRounds() const { return rounds_; }

  // The sending side of kReadRound. It continues during later rounds if a worker is replaced.
  // AcceptAssignment comes first, once and on the loop.
  void AcceptAssignment(const Assignment& assignment);
  // Waits briefly while too many bytes wait for the network. Returns whether sending may continue.
  using NetworkWaiter = std::function<bool()>;
  // These call MergeQueuedRatings between their batches. FinishReading sends what is buffered, and
  // returns the encoded totals of all splits so far. More may follow.
  void ReadSplit(const Assignment::Split& split, const NetworkWaiter& wait_for_network,
                 const Outbox& outbox);
  void SendCachedRows(std::vector<Buffer> snapshot, std::span<const uint32_t> sources,
                      const NetworkWaiter& wait_for_network, const Outbox& outbox);
  Buffer FinishReading(const NetworkWaiter& wait_for_network, const Outbox& outbox);

  // The receiving side of kReadRound, after AcceptAssignment. All but MergeQueuedRatings run on the
  // loop. That method acts only from StartMerging to StopMerging, which precedes the next round.
  void PushRatings(std::vector<Buffer> bundles);
  bool HasQueuedRatings() const { return inbox_->receiver->GetQueuedByteCount() > 0; }
  void MergeQueuedRatings();
  void StartMerging();
  void StopMerging();
  // Forgets the ratings so far. Tasks may still be merging them.
  void DiscardRatings();

  // The rounds after kReadRound. The first one takes the read totals as its bundles.
  void RunRound(size_t round, RoundInput input, const Outbox& outbox);
  // On the loop, between AcceptAssignment and the end of kReadRound.
  std::vector<uint32_t> PredictOwnShards() const;
  // These two run on the loop, once RunRound has ended for the round that sends shards.
  std::vector<uint32_t> ListOwnShards() const;
  uint64_t GetMaxSampledHash() const;
  void SendInitialShard(uint32_t index, const Buffer& encoded, const Outbox& outbox);

  // Returns the encoded sum of this round's own totals and `child_totals`.
  Buffer ReduceTotals(const std::vector<Buffer>& child_totals);

  // Makes running and later work throw.
  void Cancel() { context_.Cancel(); }

  IngestResult TakeResult();

 private:
  struct Inbox {
    std::unique_ptr<SharedIdTable> item_table;
    std::unique_ptr<RatingReceiver> receiver;
    std::vector<Buffer> snapshot_bundles;
  };

  std::shared_ptr<Inbox> CreateInbox() const;
  RatingSender::BatchCallback CreateBatchCallback(const NetworkWaiter& wait_for_network);
  void AddReadTotals(const Totals& totals);
  void SumReadTotals(RoundInput& input, const Outbox& outbox);
  void GroupReceivedRatings(RoundInput& input, const Outbox& outbox);
  // Replaces the result by that of `kRound`, a function of rounds.h.
  template <auto kRound>
  void Run(RoundInput& input, const Outbox& outbox);

  RoundContext context_;
  PartitionCache cache_{context_};
  std::vector<Round> rounds_;
  std::optional<RatingSender> sender_;
  std::shared_ptr<Inbox> inbox_;
  std::mutex read_mutex_;  // Guards the next two.
  std::shared_ptr<Inbox> merged_inbox_;
  Totals read_totals_;
  std::optional<uint64_t> read_digest_;  // Of what this worker received, on some workers.
  std::variant<ReceivedRatings, GroupedRatings, PlacedUsers, ListedItems, WeighedItems, RoutedItems,
               BuiltSegment, SampledSegment, IngestResult>
      result_;
};

}  // namespace dsgd::shuffle
