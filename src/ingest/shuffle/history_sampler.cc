#include "ingest/shuffle/history_sampler.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/history_sample.h"

namespace dsgd::shuffle {
namespace {

// The expected number of pairs in all items' histories is at most this.
constexpr uint64_t kMaxItemHistoryPairCount = 1 << 19;

// Accumulates the smallest keys in bounded memory.
class HistoryKeyCollector {
 public:
  explicit HistoryKeyCollector(RoundContext& context) : context_(context) {}

  void AddHistory(const HistorySketch& sketch, uint32_t id_hash) {
    const std::optional<uint64_t> key = sketch.ComputeSampleKey(id_hash);
    if (!key || (heap_.size() == kHistorySampleSize && *key >= heap_.front())) return;
    heap_.push_back(*key);
    std::ranges::push_heap(heap_);
    if (heap_.size() <= kHistorySampleSize) return;
    std::ranges::pop_heap(heap_);
    heap_.pop_back();
  }

  void AddToTotals() {
    Totals totals;
    totals.mutable_history_keys()->Assign(heap_.begin(), heap_.end());
    context_.AddTotals(totals);
  }

 private:
  RoundContext& context_;
  std::vector<uint64_t> heap_;
};

}  // namespace

void SampleUserHistories(const WeighedItems& segment, RoundContext& context, const Outbox& outbox) {
  if (!segment.items) return;
  const Grid& grid = segment.facts.layout.grid;
  Array<uint32_t> item_hashes(segment.items->GetIndexLimit());
  context.RunParallel(grid.size, [&](size_t bucket) {
    for (const uint32_t item : segment.items->GetBucket(bucket))
      item_hashes[item] = ComputeHistoryIdHash(segment.users.item_table->GetId(item));
  });
  const uint64_t pair_count = segment.facts.summary.training_count + segment.facts.held_out_count;
  context.RunParallel(segment.users.groups.size(), [&](size_t stripe) {
    HistoryKeyCollector keys(context);
    std::vector<ByteWriter> streams(grid.size);
    for (const RatingGroup& group : segment.users.groups[stripe]) {
      for (const uint32_t user : group.active_users) {
        const uint64_t user_hash = ComputeHistoryIdHash(group.users[user]);
        const bool is_sent = ReduceToRange(user_hash, pair_count) < kMaxItemHistoryPairCount;
        HistorySketch sketch;
        const auto add_pair = [&](ItemValue pair) {
          const uint32_t item_hash = item_hashes[pair.item];
          sketch.AddPair(item_hash);
          if (!is_sent) return;
          ByteWriter& stream = streams[item_hash % grid.size];
          stream.AppendUint32(item_hash);
          stream.AppendUint32(user_hash);
        };
        std::ranges::for_each(group.training.GetRatings(user), add_pair);
        for (const ItemValue pair : group.validation.GetRatings(user)) {
          if (pair.value != 0) add_pair(pair);  // An entry with 0 may repeat a pair.
        }
        keys.AddHistory(sketch, user_hash);
      }
    }
    keys.AddToTotals();
    SendStripeStreams(grid, streams, outbox);
  });
}

void SampleItemHistories(std::span<const Pieces> pieces, RoundContext& context) {
  context.RunParallel(pieces.size(), [&](size_t stripe) {
    std::vector<std::pair<uint32_t, uint32_t>> pairs;
    for (const Buffer& piece : pieces[stripe]) {
      for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
        const uint32_t item_hash = reader.ReadUint32();
        pairs.emplace_back(item_hash, reader.ReadUint32());
      }
    }
    std::ranges::sort(pairs);
    HistoryKeyCollector keys(context);
    for (auto pair = pairs.begin(); pair != pairs.end();) {
      const uint32_t item_hash = pair->first;
      HistorySketch sketch;
      for (; pair != pairs.end() && pair->first == item_hash; ++pair) sketch.AddPair(pair->second);
      keys.AddHistory(sketch, item_hash);
    }
    keys.AddToTotals();
  });
}

}  // namespace dsgd::shuffle
