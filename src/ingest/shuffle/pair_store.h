// Collects the rows of a range of stripes, in memory that follows their distinct pairs.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "ingest/cache/recorded_log.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/pair_counter.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/rating_records.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

HashKeys GetHashKeys(uint64_t seed);

// The Add methods are thread-safe. After Seal, different stripes may be taken concurrently.
class PairStore {
 public:
  struct StripeRows {
    IdColumn users;
    SortedRows logged;
    RecordedLog recorded;  // Indexed.
  };

  // `item_table` must outlive the store. Rows are recorded for `partition_count` partitions.
  PairStore(uint32_t first_stripe, uint32_t stripe_count, const TrainingOptions& options,
            SharedIdTable& item_table, uint32_t partition_count = 0);

  ~PairStore();

  void AddBatch(const RowBatch& batch);
  // `bundles` come from a RecordWriter with `grid_size` stripes. Throws kCorruption.
  void AddBundles(std::vector<Buffer> bundles, uint32_t grid_size);

  uint64_t EstimatePairCount() const { return pair_counter_.EstimatePairCount(); }
  // Of the logs and the dictionaries.
  uint64_t GetByteCount() const {
    return log_bytes_ + users_.GetByteCount() + item_table_.GetByteCount();
  }
  uint64_t GetMinIdTextByteCount() const {
    return users_.GetMinTextByteCount() + item_table_.GetMinTextByteCount();
  }

  const SharedIdTable& GetUsers() const { return users_; }

  // Follows the last Add call.
  void Seal();
  bool IsEmpty(size_t index) const { return stripes_[index].log.GetByteCount() == 0; }
  const TimeOrigins& GetTimeOrigins() const { return time_origins_; }
  // These empty the stripe first_stripe + `index`. Only the first includes recorded rows.
  StripeRows TakeRows(size_t index);
  RatingGroup TakeGroup(size_t index, const GroupRules& rules = {});
  void WriteCompactedRows(size_t index, RecordWriter& writer);

 private:
  struct alignas(64) Stripe {
    std::atomic<uint32_t> user_count = 0;
    std::vector<uint32_t> users;  // Set by Seal: the index in users_ of each user number.
    std::mutex mutex;             // For the following members.
    RatingLog log;
    RecordedLog recorded_log;
    uint64_t compacted_bytes = 0;  // The size of the last compaction's result.
    bool is_compacting = false;
  };
  struct Writer;

  std::unique_ptr<Writer> TakeWriter();
  void IndexIds(const RowBatch& batch, Writer& writer);
  void BufferRuns(const RowBatch& batch, Writer& writer);
  void FlushBuffer(RunBuffer& buffer, Stripe& stripe);
  void FlushRecordedRuns(RecordedRunBuffer& buffer, Stripe& stripe);
  void CompactLog(Stripe& stripe);

  const uint32_t first_stripe_;
  const uint32_t partition_count_;
  const Objective objective_;
  const HashKeys keys_;
  const HoldOut hold_out_;
  SharedIdTable& item_table_;
  std::vector<Stripe> stripes_;
  TimeOrigins time_origins_;
  PairCounter pair_counter_;
  SharedIdTable users_;  // Their labels are a number within the stripe, and the stripe.
  std::atomic<uint64_t> log_bytes_ = 0;
  std::mutex writers_mutex_;
  std::vector<std::unique_ptr<Writer>> idle_writers_;
};

}  // namespace dsgd::shuffle
