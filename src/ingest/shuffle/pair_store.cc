#include "ingest/shuffle/pair_store.h"

#include <algorithm>
#include <array>
#include <utility>

#include "ingest/memory_estimate.h"
#include "ingest/shuffle/pair_merger.h"
#include "ingest/shuffle/partitioner.h"

namespace dsgd::shuffle {
namespace {

constexpr uint64_t kMinCompactionBytes = 16 << 10;
constexpr size_t kSparePageBytes = 4 * kHugePageBytes;

// Every thread needs each stripe's lock within a millisecond, and a new huge page can take several.
// So the pages of later chunks are touched without it.
void TouchSparePages() {
  for (int count = 0; count < 2 && GetHugePageCacheBytes() < kSparePageBytes; ++count)
    TryGrowHugePageCache(kHugePageBytes);
}

}  // namespace

// What one thread at a time uses to add rows.
struct PairStore::Writer {
  SharedIdTable::Inserter user_inserter;
  SharedIdTable::Inserter item_inserter;
  std::vector<uint32_t> users;     // By run of the current batch.
  std::vector<uint32_t> items;     // By row.
  std::vector<RunBuffer> buffers;  // By stripe.
  std::vector<RecordedRunBuffer> recorded_buffers;
};

HashKeys GetHashKeys(uint64_t seed) {
  return {GetHashKey(seed, Side::kUsers), GetHashKey(seed, Side::kItems)};
}

PairStore::PairStore(uint32_t first_stripe, uint32_t stripe_count, const TrainingOptions& options,
                     SharedIdTable& item_table, uint32_t partition_count)
    : first_stripe_(first_stripe),
      partition_count_(partition_count),
      objective_(options.objective),
      keys_(GetHashKeys(options.seed)),
      hold_out_(options.validation_fraction),
      item_table_(item_table),
      stripes_(stripe_count) {}

PairStore::~PairStore() = default;

std::unique_ptr<PairStore::Writer> PairStore::TakeWriter() {
  const std::lock_guard lock(writers_mutex_);
  if (idle_writers_.empty()) {
    return std::make_unique<Writer>(
        Writer{.buffers = std::vector<RunBuffer>(stripes_.size()),
               .recorded_buffers = std::vector<RecordedRunBuffer>(stripes_.size())});
  }
  std::unique_ptr<Writer> writer = std::move(idle_writers_.back());
  idle_writers_.pop_back();
  return writer;
}

void PairStore::AddBatch(const RowBatch& batch) {
  if (batch.rows.empty()) return;
  std::unique_ptr<Writer> writer = TakeWriter();
  IndexIds(batch, *writer);
  BufferRuns(batch, *writer);
  const std::lock_guard lock(writers_mutex_);
  idle_writers_.push_back(std::move(writer));
}

void PairStore::AddBundles(std::vector<Buffer> bundles, uint32_t grid_size) {
  RecordReader reader(grid_size, keys_, [this](const RowBatch& batch) {
    for (const RowRun& run : batch.runs)
      RequireValid(run.stripe - first_stripe_ < stripes_.size(), kIngestSubject, "stripe");
    AddBatch(batch);
  });
  const std::vector<Pieces> pieces = UnpackBundles(std::move(bundles), first_stripe_, 1);
  for (const Buffer& piece : pieces[0]) reader.ReadPiece(piece.AsText());
  reader.Flush();
}

void PairStore::IndexIds(const RowBatch& batch, Writer& writer) {
  writer.items.resize(std::max(writer.items.size(), batch.rows.size()));
  item_table_.InsertAll(
      std::span(batch.rows), std::identity(), writer.item_inserter,
      [](const HashedId&, uint32_t index) { return SharedIdTable::Label{index}; },
      writer.items.data());
  writer.users.resize(std::max(writer.users.size(), batch.runs.size()));
  users_.InsertAll(
      std::span(batch.runs), &RowRun::user, writer.user_inserter,
      [this](const RowRun& run, uint32_t) {
        return SharedIdTable::Label{stripes_[run.stripe - first_stripe_].user_count++, run.stripe};
      },
      writer.users.data());
}

void PairStore::BufferRuns(const RowBatch& batch, Writer& writer) {
  std::vector<uint64_t> sampled_hashes;
  const uint64_t max_hash = pair_counter_.GetMaxHash();
  const HoldOut hold_out = hold_out_;
  const uint32_t* user = writer.users.data();
  const auto write_rows = [&](const RowRun& run, ItemValue* output) {
    const uint32_t* item = &writer.items[run.first_row];
    for (const HashedId& row : batch.GetRows(run)) {
      const uint64_t hash = HashPair(run, row);
      if (hash <= max_hash) [[unlikely]] {
        sampled_hashes.push_back(uint64_t{hash});
      }
      *output++ = {*item++ * 2 + (hold_out.Contains(hash) ? 1 : 0), GetRowValue(row)};
    }
  };
  uint64_t entry_count = 0;
  for (const RowRun& run : batch.runs) {
    const uint32_t stripe = run.stripe - first_stripe_;
    if (IsRecorded(run.user.payload)) {
      const uint32_t partition = run.user.payload >> kRecordedPartitionShift;
      RequireValid(partition < partition_count_, kIngestSubject, "partition");
      std::array<ItemValue, kMaxRunLength> rows;
      write_rows(run, rows.data());
      RecordedRunBuffer& buffer = writer.recorded_buffers[stripe];
      buffer.AppendRun(*user++, partition, std::span(rows).first(run.row_count),
                       batch.GetTimes(run), time_origins_);
      if (buffer.IsFull()) FlushRecordedRuns(buffer, stripes_[stripe]);
      continue;
    }
    RunBuffer& buffer = writer.buffers[stripe];
    if (!buffer.HasRoom(run.row_count)) [[unlikely]] {
      FlushBuffer(buffer, stripes_[stripe]);
    }
    write_rows(run, buffer.AppendRun(*user++, run.user.payload, run.row_count));
    entry_count += run.row_count + 1;
  }
  pair_counter_.AddRows(batch.CountValueRows(), sampled_hashes);
  log_bytes_ += entry_count * sizeof(ItemValue);
}

void PairStore::FlushBuffer(RunBuffer& buffer, Stripe& stripe) {
  std::unique_lock lock(stripe.mutex);
  const bool has_new_huge_page = stripe.log.TakeRuns(buffer);
  const bool should_compact =
      pair_counter_.HasRepeats() &&
      stripe.log.GetByteCount() >=
          std::max(kMinCompactionBytes, kLogGrowthFactor * stripe.compacted_bytes) &&
      !std::exchange(stripe.is_compacting, true);
  lock.unlock();
  if (should_compact) CompactLog(stripe);
  if (has_new_huge_page) TouchSparePages();
}

void PairStore::FlushRecordedRuns(RecordedRunBuffer& buffer, Stripe& stripe) {
  log_bytes_ += buffer.GetByteCount();
  std::unique_lock lock(stripe.mutex);
  const bool has_new_huge_page = stripe.recorded_log.TakeRuns(buffer);
  lock.unlock();
  if (has_new_huge_page) TouchSparePages();
}

void PairStore::Seal() {
  for (const std::unique_ptr<Writer>& writer : std::exchange(idle_writers_, {})) {
    for (size_t stripe = 0; stripe < stripes_.size(); ++stripe) {
      stripes_[stripe].log.TakeRuns(writer->buffers[stripe]);
      stripes_[stripe].recorded_log.TakeRuns(writer->recorded_buffers[stripe]);
    }
  }
  users_.ReleaseSlots();
  for (Stripe& stripe : stripes_) stripe.users.resize(stripe.user_count);
  for (uint32_t index = 0; index < users_.GetIndexLimit(); ++index) {
    if (!users_.IsUsed(index)) continue;
    const auto [number, stripe] = users_.GetLabel(index);
    stripes_[stripe - first_stripe_].users[number] = index;
  }
}

// Other threads append to the stripe meanwhile.
void PairStore::CompactLog(Stripe& stripe) {
  std::unique_lock lock(stripe.mutex);
  RatingLog log = std::exchange(stripe.log, {});
  const size_t user_count = stripe.user_count;
  lock.unlock();
  const uint64_t old_bytes = log.GetByteCount();
  const SortedRows rows = log.TakeSortedRows(user_count);
  PairMerger merger(objective_);
  uint32_t user = 0;
  RunBuffer buffer;
  const PairMerger::RunConsumer append = [&](ValueKind value_kind,
                                             std::span<const ItemValue> terms) {
    for (size_t first = 0; first < terms.size(); first += kMaxRunLength) {
      const size_t count = std::min<size_t>(kMaxRunLength, terms.size() - first);
      if (!buffer.HasRoom(count)) log.TakeRuns(buffer);
      std::copy_n(&terms[first], count, buffer.AppendRun(user, value_kind, count));
    }
  };
  for (; user < user_count; ++user) merger.CompactRows(rows.GetRows(user), append);
  log.TakeRuns(buffer);
  log_bytes_ += log.GetByteCount() - old_bytes;
  lock.lock();
  stripe.compacted_bytes = log.GetByteCount();
  stripe.log.Splice(std::move(log));
  stripe.is_compacting = false;
}

PairStore::StripeRows PairStore::TakeRows(size_t index) {
  Stripe& stripe = stripes_[index];
  StripeRows rows = {users_.CopyIds(std::exchange(stripe.users, {})),
                     stripe.log.TakeSortedRows(stripe.user_count),
                     std::exchange(stripe.recorded_log, {})};
  rows.recorded.IndexRuns(stripe.user_count);
  return rows;
}

RatingGroup PairStore::TakeGroup(size_t index, const GroupRules& rules) {
  Stripe& stripe = stripes_[index];
  IdColumn users = users_.CopyIds(std::exchange(stripe.users, {}));
  const SortedRows rows = stripe.log.TakeSortedRows(users.size());
  return BuildRatingGroup(std::move(users), rows, item_table_, objective_, rules);
}

void PairStore::WriteCompactedRows(size_t index, RecordWriter& writer) {
  Stripe& stripe = stripes_[index];
  const IdColumn users = users_.CopyIds(stripe.users);
  const SortedRows rows = stripe.log.TakeSortedRows(users.size());
  PairMerger merger(objective_);
  size_t user = 0;
  const PairMerger::RunConsumer write = [&](ValueKind value_kind,
                                            std::span<const ItemValue> terms) {
    writer.AppendUser(first_stripe_ + static_cast<uint32_t>(index), users[user], value_kind, terms,
                      [&](uint32_t item) { return item_table_.GetId(item / 2); });
  };
  for (; user < users.size(); ++user) merger.CompactRows(rows.GetRows(user), write);
}

}  // namespace dsgd::shuffle
