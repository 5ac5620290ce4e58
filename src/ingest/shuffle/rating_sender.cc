#include "ingest/shuffle/rating_sender.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "ingest/cache/partition_cache.h"
#include "ingest/cache/row_checksum.h"
#include "ingest/memory_limit.h"
#include "ingest/shuffle/row_decay.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

// An IdColumn of only unsigned ids, for which the compiler removes the other cases.
struct UnsignedIds {
  IdView operator[](size_t index) const { return IdView::FromUnsigned(values[index]); }

  std::span<const uint64_t> values;
};

RatingBatch SelectUsers(const RatingBatch& batch, const HashRanges& users, uint64_t hash_key) {
  RatingBatch result;
  for (size_t row = 0; row < batch.values.size(); ++row) {
    if (!ContainsHash(users, batch.users[row].ComputeHash(hash_key))) continue;
    result.users.Append(batch.users[row]);
    result.items.Append(batch.items[row]);
    result.values.push_back(batch.values[row]);
    if (!batch.times.empty()) result.times.push_back(batch.times[row]);
  }
  return result;
}

// Returns a row of kNewestSeries for each run of one user's rows from `newest_since` on.
RatingBatch ListNewestUsers(const RatingBatch& batch, RowTime newest_since) {
  RatingBatch result;
  for (size_t row = 0; row < batch.times.size(); ++row) {
    const size_t count = result.values.size();
    if (batch.times[row] < newest_since) continue;
    if (count > 0 && result.users[count - 1] == batch.users[row]) continue;
    result.users.Append(batch.users[row]);
    result.items.Append({});
    result.values.push_back(0);
  }
  return result;
}

}  // namespace

struct RatingSender::Combiner {
  Combiner(const Grid& grid, const TrainingOptions& options)
      : store(0, grid.size, options, item_table) {}

  SharedIdTable item_table;
  PairStore store;
  size_t writer_count = 0;  // Guarded by combiner_mutex_.
};

class RatingSender::SplitReader {
 public:
  SplitReader(RatingSender& sender, const BatchCallback& before_batch, const Outbox& outbox)
      : sender_(sender),
        before_batch_(before_batch),
        outbox_(outbox),
        keys_(GetHashKeys(sender.spec_.options.seed)),
        hold_out_(sender.spec_.options.validation_fraction),
        writer_(sender.grid_, outbox) {
    if (sender.rules_.half_life) decay_.emplace(*sender.rules_.half_life);
  }

  void AddBatch(const RatingBatch& input, ValueKind value_kind) {
    const bool is_decayed =
        decay_ && (IsRefit() || (value_kind & kValidationSeries) == 0) && !input.times.empty();
    if (!is_decayed) return AddTerms(input, value_kind, std::nullopt);
    if (GetTraits(sender_.spec_.options.objective).repeated_pairs == RepeatedPairs::kSum) {
      return AddTerms(input, value_kind, kWholeRow);
    }
    AddTerms(input, value_kind, kValueSum);
    AddTerms(input, value_kind, kWeightSum);
  }

  void RecordBatch(const RatingBatch& input, uint32_t partition) {
    const ValueKind value_kind = kRecordedRows | (input.times.empty() ? 0 : kRecordedTimes) |
                                 partition << kRecordedPartitionShift;
    HashParts(input, value_kind, [&](std::span<const RowTime> times) {
      batch_.times.assign(times.begin(), times.end());
      if (sender_.local_store_ != nullptr) return sender_.local_store_->AddBatch(batch_);
      for (const RowRun& run : batch_.runs)
        writer_.AppendRun(run, batch_.GetRows(run), batch_.GetTimes(run));
    });
  }

  void Flush() { writer_.Flush(); }

 private:
  bool IsRefit() const { return sender_.spec_.options.refit; }

  // Without `decayed_term`, it adds whole rows that do not age.
  void AddTerms(const RatingBatch& input, ValueKind value_kind, std::optional<Term> decayed_term) {
    HashParts(input, value_kind, [&](std::span<const RowTime> times) {
      if (decayed_term) WeighRows(times, *decayed_term);
      if (sender_.rules_.recent_since && !times.empty()) MarkRowAges(times);
      DistributeRuns();
    });
  }

  // Fills batch_ with each part of `input` in turn, and calls `consume` with that part's times.
  void HashParts(const RatingBatch& input, ValueKind value_kind, const auto& consume) {
    const size_t row_count = input.values.size();
    const size_t part_count = (row_count + kRowsPerBatch - 1) / kRowsPerBatch;
    for (size_t part = 0; part < part_count; ++part) {
      const size_t first = row_count * part / part_count;
      const size_t end = row_count * (part + 1) / part_count;
      if (input.users.HasOnlyUnsignedIds() && input.items.HasOnlyUnsignedIds()) {
        HashRows(UnsignedIds{input.users.GetUnsignedIds()},
                 UnsignedIds{input.items.GetUnsignedIds()}, input.values, first, end, value_kind);
      } else {
        HashRows(input.users, input.items, input.values, first, end, value_kind);
      }
      const std::span times(input.times);
      consume(times.empty() ? times : times.subspan(first, end - first));
    }
  }

  // Fills batch_ with the rows in [first, end).
  template <typename Ids>
  void HashRows(const Ids& users, const Ids& items, std::span<const float> values, size_t first,
                size_t end, ValueKind value_kind) {
    batch_.rows.resize(end - first);
    HashedId* const rows = batch_.rows.data();
    const HashKeys keys = keys_;
    const bool hashes_items = !IsRecorded(value_kind) || sender_.local_store_ != nullptr;
    for (size_t row = first; row < end; ++row) {
      const IdView item = items[row];
      rows[row - first] = HashedId::Create(item, hashes_items ? item.ComputeHash(keys.item) : 0,
                                           std::bit_cast<uint32_t>(values[row]));
    }
    batch_.runs.clear();
    for (size_t row = first; row < end;) {
      const size_t run_start = row++;
      const IdView user = users[run_start];
      const size_t run_limit = std::min(end, run_start + kMaxRunLength);
      while (row < run_limit && IsSameId(users[row], user)) ++row;
      const uint64_t hash = user.ComputeHash(keys.user);
      batch_.runs.push_back({HashedId::Create(user, hash, value_kind),
                             static_cast<uint32_t>(run_start - first),
                             static_cast<uint16_t>(row - run_start),
                             static_cast<uint16_t>(ReduceToRange(hash, sender_.grid_.size))});
    }
  }

  static bool IsSameId(const IdView& left, const IdView& right) {
    return left.bits == right.bits && left.kind == right.kind &&
           AreEqualTexts(left.text, right.text);
  }

  // Adds get_flags(run, index) to the value kind of each row, and splits runs between kinds.
  void RefineValueKinds(const auto& get_flags) {
    std::swap(batch_.runs, previous_runs_);
    batch_.runs.clear();
    for (const RowRun& run : previous_runs_) {
      for (uint32_t index = run.first_row; index < run.first_row + run.row_count; ++index) {
        const ValueKind value_kind = run.user.payload | get_flags(run, index);
        if (index == run.first_row || batch_.runs.back().user.payload != value_kind) {
          batch_.runs.push_back({run.user, index, 0, run.stripe});
          batch_.runs.back().user.payload = value_kind;
        }
        ++batch_.runs.back().row_count;
      }
    }
  }

  // Applies the half-life to the rows that will be trained.
  void WeighRows(std::span<const RowTime> times, Term term) {
    RowTime time = times[0];
    RowDecay::Weight time_weight = decay_->ComputeWeight(time);
    RefineValueKinds([&](const RowRun& run, uint32_t index) {
      if (std::exchange(time, times[index]) != times[index])
        time_weight = decay_->ComputeWeight(time);
      HashedId& row = batch_.rows[index];
      const RowDecay::Weight weight = IsRefit() || !hold_out_.Contains(HashPair(run, row))
                                          ? time_weight
                                          : RowDecay::Weight{kTrainingSeries, 1};
      row.payload =
          std::bit_cast<uint32_t>(weight.Apply(term == kWeightSum ? 1 : GetRowValue(row)));
      return weight.series | term;
    });
  }

  void MarkRowAges(std::span<const RowTime> times) {
    RefineValueKinds([&](const RowRun& run, uint32_t index) {
      return GetAgeTerm(sender_.rules_, run.user.payload, times[index]);
    });
  }

  void CountPairs() {
    const uint64_t max_hash = sender_.read_pairs_.GetMaxHash();
    std::vector<uint64_t> sampled_hashes;
    for (const RowRun& run : batch_.runs) {
      // Rows of different series cannot be combined.
      const uint64_t series_key = MixBits(run.user.payload & ~kTermMask);
      for (const HashedId& row : batch_.GetRows(run)) {
        if (const uint64_t hash = HashPair(run, row) + series_key; hash <= max_hash) [[unlikely]] {
          sampled_hashes.push_back(uint64_t{hash});
        }
      }
    }
    sender_.read_pairs_.AddRows(batch_.CountValueRows(), sampled_hashes);
  }

  void DistributeRuns() {
    if (sender_.local_store_ != nullptr) return sender_.local_store_->AddBatch(batch_);
    CountPairs();
    if (sender_.read_pairs_.HasRepeats())
      return sender_.CombineRows(batch_, before_batch_, outbox_);
    for (const RowRun& run : batch_.runs) writer_.AppendRun(run, batch_.GetRows(run));
  }

  RatingSender& sender_;
  const BatchCallback& before_batch_;
  const Outbox& outbox_;
  const HashKeys keys_;
  const HoldOut hold_out_;
  RecordWriter writer_;
  RowBatch batch_;
  std::optional<RowDecay> decay_;
  std::vector<RowRun> previous_runs_;
};

SplitSummary RatingSender::ReadRows(const proto::ingest::Assignment::Split& split,
                                    const BatchCallback& before_batch,
                                    const std::function<void(const RatingBatch&)>& consume) const {
  return spec_.source->ReadSplit(
      {split.is_validation(), split.estimated_row_count(), split.source_descriptor()},
      [&](const RatingBatch& batch) {
        before_batch();
        consume(batch);
      });
}

proto::ingest::Totals RatingSender::ReadSplit(const proto::ingest::Assignment::Split& split,
                                              const BatchCallback& before_batch,
                                              const Outbox& outbox) {
  if (split.has_partition()) return RecordSplit(split, before_batch, outbox);
  SplitReader reader(*this, before_batch, outbox);
  FactCollector facts(rules_, split.is_validation(), /*is_recorded=*/false);
  RowOrigin origin = {split.is_validation()};
  const SplitSummary summary = ReadRows(split, before_batch, [&](const RatingBatch& batch) {
    facts.AddBatch(batch);
    origin.is_rating |= batch.is_rating;
    if (batch.is_group) return reader.AddBatch(batch, kGroupSeries);
    if (batch.is_neutral) return reader.AddBatch(batch, kNeutralSeries);
    if (rules_.newest_since)
      reader.AddBatch(ListNewestUsers(batch, *rules_.newest_since), kNewestSeries);
    const bool is_validation = split.is_validation() || batch.is_validation;
    reader.AddBatch(batch, (is_validation ? kValidationSeries : kTrainingSeries) |
                               (batch.is_rating ? kRatingSeries : 0));
  });
  reader.Flush();
  return ComputeReadTotals(facts.Finish(summary), origin, rules_, spec_.options.refit);
}

// The totals of a partition come from its first source, or from whoever reads in its place.
proto::ingest::Totals RatingSender::RecordSplit(const proto::ingest::Assignment::Split& split,
                                                const BatchCallback& before_batch,
                                                const Outbox& outbox) {
  RequireValid(
      std::cmp_less(split.partition(), plan_.partitions_size()) &&
          (!split.has_lost_source() || std::cmp_less(split.lost_source(), plan_.sources_size())),
      kIngestSubject, "partition of a split");
  const CachePlan::Partition& partition = plan_.partitions(static_cast<int>(split.partition()));
  const bool is_cached = partition.has_first_source();
  const bool sets_totals =
      !is_cached || (split.has_lost_source() && split.lost_source() == partition.first_source());
  const HashRanges users = split.has_lost_source()
                               ? HashRanges{GetSourceUsers(plan_, split.lost_source())}
                               : ListUncachedUsers(plan_, split.partition());
  const uint64_t hash_key = GetHashKeys(spec_.options.seed).user;
  SplitReader reader(*this, before_batch, outbox);
  FactCollector facts(rules_, split.is_validation(), /*is_recorded=*/true);
  uint32_t checksum = 0;
  const SplitSummary summary = ReadRows(split, before_batch, [&](const RatingBatch& batch) {
    if (sets_totals) {
      facts.AddBatch(batch);
      checksum += ComputeReadChecksum(batch, partition.key(), spec_.options);
    }
    if (!is_cached) return reader.RecordBatch(batch, split.partition());
    reader.RecordBatch(SelectUsers(batch, users, hash_key), split.partition());
  });
  reader.Flush();
  if (!sets_totals) return {};
  RowFacts split_facts = facts.Finish(summary);
  split_facts.set_row_checksum(checksum);
  return ComputePartitionTotals(std::move(split_facts), plan_, split.partition(), rules_,
                                spec_.options.refit);
}

// A full combiner takes no further writers, and its last writer sends it.
void RatingSender::CombineRows(const RowBatch& batch, const BatchCallback& before_batch,
                               const Outbox& outbox) {
  std::unique_lock lock(combiner_mutex_);
  if (!combiner_) combiner_ = std::make_shared<Combiner>(grid_, spec_.options);
  const std::shared_ptr<Combiner> combiner = combiner_;
  ++combiner->writer_count;
  lock.unlock();
  combiner->store.AddBatch(batch);
  const uint64_t capacity = GetCombinerCapacity(spec_.memory_limit_bytes);
  lock.lock();
  if (combiner == combiner_ && combiner->store.GetByteCount() >= capacity) combiner_.reset();
  const bool should_send = --combiner->writer_count == 0 && combiner != combiner_;
  lock.unlock();
  if (should_send) SendCombiner(*combiner, before_batch, outbox);
}

void RatingSender::FlushCombinedPairs(const BatchCallback& before_batch, const Outbox& outbox) {
  std::unique_lock lock(combiner_mutex_);
  const std::shared_ptr<Combiner> combiner = std::exchange(combiner_, nullptr);
  lock.unlock();
  if (combiner) SendCombiner(*combiner, before_batch, outbox);
}

void RatingSender::SendCombiner(Combiner& combiner, const BatchCallback& before_batch,
                                const Outbox& outbox) {
  combiner.store.Seal();
  const size_t task_count = std::min<size_t>(executor_.GetThreadCount(), grid_.size);
  RunParallelFor(executor_, task_count, [&](size_t task) {
    RecordWriter writer(grid_, outbox);
    // Workers start at different stripes, so that they do not all send to the same one.
    const size_t first_stripe = size_t{grid_.size} * spec_.worker_index / spec_.worker_count;
    for (size_t index = task; index < grid_.size; index += task_count) {
      before_batch();
      combiner.store.WriteCompactedRows((first_stripe + index) % grid_.size, writer);
    }
    writer.Flush();
  });
}

}  // namespace dsgd::shuffle
