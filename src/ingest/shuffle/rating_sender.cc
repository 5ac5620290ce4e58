#include "ingest/shuffle/rating_sender.h"

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "base/proto.h"
#include "gate/pair_sample.h"
#include "ingest/memory_limit.h"
#include "ingest/shuffle/row_decay.h"
#include "ingest/shuffle/time_histogram.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

// An IdColumn of only unsigned ids, for which the compiler removes the other cases.
struct UnsignedIds {
  IdView operator[](size_t index) const { return IdView::FromUnsigned(values[index]); }

  std::span<const uint64_t> values;
};

// The role of a row in the content digest.
enum Role : uint8_t { kTraining, kHeldOut, kValidationInput };
constexpr int kRoleBits = 2;

// Returns the time of the batch's first row in the order `precedes`, or `fallback` if it has no
// times.
RowTime FindExtremeTime(const RatingBatch& batch, auto precedes, RowTime fallback) {
  return batch.times.empty() ? fallback : std::ranges::min(batch.times, precedes);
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
    if (!sender.rules_.half_life) return;
    decay_.emplace(*sender.rules_.half_life);
    training_times_.emplace(*sender.rules_.half_life);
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

  // Returns the content digest and the bins of the training times.
  proto::ingest::Totals Finish() {
    writer_.Flush();
    proto::ingest::Totals totals;
    totals.set_content_digest(content_digest_);
    if (training_times_) training_times_->WriteBins(*totals.mutable_time_bins());
    return totals;
  }

 private:
  bool IsRefit() const { return sender_.spec_.options.refit; }

  // Without `decayed_term`, it adds whole rows that do not age.
  void AddTerms(const RatingBatch& input, ValueKind value_kind, std::optional<Term> decayed_term) {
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
      if (decayed_term) WeighRows(std::span(input.times).subspan(first), *decayed_term);
      if (sender_.rules_.recent_since && !input.times.empty())
        MarkRecentRows(std::span(input.times).subspan(first), *sender_.rules_.recent_since);
      DigestRows();
      DistributeRuns();
    }
  }

  // Fills batch_ with the rows in [first, end).
  template <typename Ids>
  void HashRows(const Ids& users, const Ids& items, std::span<const float> values, size_t first,
                size_t end, ValueKind value_kind) {
    batch_.rows.resize(end - first);
    HashedId* const rows = batch_.rows.data();
    const HashKeys keys = keys_;
    for (size_t row = first; row < end; ++row) {
      const IdView item = items[row];
      rows[row - first] =
          HashedId::Create(item, item.ComputeHash(keys.item), std::bit_cast<uint32_t>(values[row]));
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
    RefineValueKinds([&](const RowRun& run, uint32_t index) {
      HashedId& row = batch_.rows[index];
      RowDecay::WeighedRow weighed = {kTrainingSeries, term == kWeightSum ? 1 : GetRowValue(row)};
      if (IsRefit() || !hold_out_.Contains(HashPair(run, row))) {
        weighed = decay_->WeighRow(times[index], weighed.value);
        if (term != kWeightSum) training_times_->AddRow(times[index]);
      }
      row.payload = std::bit_cast<uint32_t>(weighed.value);
      return weighed.series | term;
    });
  }

  void MarkRecentRows(std::span<const RowTime> times, RowTime recent_since) {
    RefineValueKinds([&](const RowRun& run, uint32_t index) {
      const bool is_training = (run.user.payload & kValidationSeries) == 0;
      return is_training && times[index] >= recent_since ? kRecentRow : kWholeRow;
    });
  }

  void DigestRows() {
    const bool has_peers = sender_.local_store_ == nullptr;
    const uint64_t max_hash = has_peers ? sender_.read_pairs_.GetMaxHash() : 0;
    std::vector<uint64_t> sampled_hashes;
    uint64_t digest = 0;
    for (const RowRun& run : batch_.runs) {
      const bool is_validation = (run.user.payload & kValidationSeries) != 0;
      const uint64_t series_key = MixBits(run.user.payload & ~kTermMask);
      const uint64_t era_key =
          MixBits(run.user.payload / kDecayedSeries);  // 0 without a half-life or ratings.
      for (const HashedId& row : batch_.GetRows(run)) {
        const uint64_t hash = HashPair(run, row);
        const Role role = is_validation              ? kValidationInput
                          : hold_out_.Contains(hash) ? kHeldOut
                                                     : kTraining;
        digest += MixBits(hash + era_key + (uint64_t{row.payload} << kRoleBits | role));
        // Rows of different series cannot be combined.
        if (const uint64_t series_hash = hash + series_key; series_hash <= max_hash) [[unlikely]] {
          sampled_hashes.push_back(uint64_t{series_hash});
        }
      }
    }
    content_digest_ += digest;
    if (has_peers) sender_.read_pairs_.AddRows(batch_.CountValueRows(), sampled_hashes);
  }

  void DistributeRuns() {
    if (sender_.local_store_ != nullptr) {
      sender_.local_store_->AddBatch(batch_);
    } else if (sender_.read_pairs_.HasRepeats()) {
      sender_.CombineRows(batch_, before_batch_, outbox_);
    } else {
      for (const RowRun& run : batch_.runs) writer_.AppendRun(run, batch_.GetRows(run));
    }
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
  std::optional<TimeHistogram> training_times_;
  uint64_t content_digest_ = 0;
};

proto::ingest::Totals RatingSender::ReadSplit(const proto::ingest::Assignment::Split& split,
                                              const BatchCallback& before_batch,
                                              const Outbox& outbox) {
  SplitReader reader(*this, before_batch, outbox);
  std::array<uint64_t, 2> row_counts{};  // By is_validation.
  TimeHistogram days(kMicrosecondsPerDay);
  TimeHistogram rating_days(kMicrosecondsPerDay);
  PairSampler pair_sampler;
  RowTime first_validation_time = INT64_MAX;
  RowTime last_row_time = INT64_MIN;
  const SplitSummary summary = spec_.source->ReadSplit(
      {split.is_validation(), split.estimated_row_count(), split.source_descriptor()},
      [&](const RatingBatch& batch) {
        before_batch();
        if (batch.is_group) return reader.AddBatch(batch, kGroupSeries);
        if (batch.is_neutral) return reader.AddBatch(batch, kNeutralSeries);
        const bool is_validation = split.is_validation() || batch.is_validation;
        row_counts[is_validation ? 1 : 0] += batch.values.size();
        if (!split.is_validation()) {
          (batch.is_rating ? rating_days : days).AddRows(batch.times);
          pair_sampler.AddRows(batch);
        }
        if (rules_.newest_since)
          reader.AddBatch(ListNewestUsers(batch, *rules_.newest_since), kNewestSeries);
        if (is_validation && !batch.values.empty()) {
          first_validation_time =
              std::min(first_validation_time, FindExtremeTime(batch, std::less(), INT64_MIN));
        }
        // Ratings without times are training rows of every job, so none can validate on them.
        const bool is_timeless_rating = batch.is_rating && batch.times.empty();
        if ((spec_.options.refit || !is_validation) && !is_timeless_rating &&
            !batch.values.empty()) {
          last_row_time =
              std::max(last_row_time, FindExtremeTime(batch, std::greater(), INT64_MAX));
        }
        reader.AddBatch(batch, (is_validation ? kValidationSeries : kTrainingSeries) |
                                   (batch.is_rating ? kRatingSeries : 0));
      });
  proto::ingest::Totals totals = reader.Finish();
  days.WriteBins(*totals.mutable_day_bins());
  rating_days.WriteBins(*totals.mutable_rating_day_bins());
  const PairSample pair_sample = pair_sampler.TakeSample();
  totals.mutable_pair_sample()->Assign(pair_sample.begin(), pair_sample.end());
  totals.set_first_validation_time(first_validation_time);
  totals.set_last_row_time(last_row_time);
  totals.set_skipped_row_count(summary.skipped_row_count);
  totals.set_skip_reason(summary.first_skip_reason);
  totals.set_has_float_users(summary.has_float_users);
  totals.set_has_float_items(summary.has_float_items);
  *totals.mutable_content_evidence() =
      ParseProto<proto::input::ContentEvidence>(summary.content_evidence);
  if (split.is_validation()) totals.mutable_content_evidence()->clear_unnamed_user_location();
  totals.set_input_row_count(row_counts[0]);
  totals.set_validation_row_count(row_counts[1]);
  if (!split.is_validation()) {
    totals.set_has_string_users(summary.has_string_users);
    totals.set_has_string_items(summary.has_string_items);
  }
  return totals;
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
