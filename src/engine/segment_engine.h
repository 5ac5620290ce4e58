// Runs the passes of one segment replica: a deterministic state machine whose input is item rows.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "engine/lent_segment.h"
#include "engine/segment_data.h"
#include "model/options.h"
#include "model/pass.h"

namespace dsgd {

// The rows that the last stripe of `source` passes to `destination` after sub-epoch `sub_epoch`.
// The first stripe of `destination` needs them in sub-epoch `sub_epoch` + GetSubEpochGap(source,
// destination), where sub-epoch grid.size is the end of the pass. No parcel is empty, and rows that
// return to their own segment do not appear as parcels.
struct Parcel {
  uint32_t source = 0;
  uint32_t destination = 0;
  uint32_t sub_epoch = 0;
  Buffer rows;  // Encoded by model/rows/row_codec.h if the job has ItemPrecision::kCompact.
};

// The ledger entry of one stripe and pass, counted as its blocks run.
struct StripeSummary {
  uint32_t stripe = 0;
  uint32_t block_count = 0;
  uint32_t distinct_column_count = 0;
  uint64_t rating_count = 0;
  // Covers the stripe's user rows and home column at the end of the pass, and on a segment's last
  // stripe every parcel that left. It is equal on all correct replicas.
  uint64_t digest = 0;
};

struct PassReport {
  std::vector<StripeSummary> stripes;
  std::string statistics;  // MergeStatistics over the segment's stripes.
};

// What has happened since the previous TakeUpdate.
struct EngineUpdate {
  // For each stripe, the number of finished sub-epochs of the current pass.
  std::vector<uint32_t> finished_sub_epochs;
  // In sub-epoch order for each destination, and complete for the last stripe's
  // finished_sub_epochs.
  std::vector<Parcel> parcels;
  // Set once per pass if LendsSegment, when every stripe has begun or a snapshot is installed.
  std::shared_ptr<const LentSegment> lent;
  std::optional<PassReport> report;  // Set once per pass, when it ends.
  std::optional<Error> error;        // The engine has stopped.
};

using PassFactory = std::function<decltype(Pass::Create)>;

struct EngineOptions {
  // Finished blocks and their parcels are an update once there are this many, or the engine is
  // idle. With 0, only parcels, a lent segment, the end of a wave, a report and an error are
  // updates.
  uint32_t blocks_per_update = 1;
  PassFactory create_pass = Pass::Create;
  // Otherwise the ring runs such an epoch, with the same result.
  bool runs_waves = false;
  bool runs_visits = false;
  uint32_t column_part_count = 1;  // With runs_visits.
  // With runs_visits, in a grid of one segment: the engine lends nothing, and solves each column in
  // one visit of all stripes. So only the running columns are packed.
  bool solves_columns = false;
  // Otherwise the report lacks the results of Pass::RankStripe, and the caller adds them.
  bool ranks_stripes = true;

  PassSchedule GetSchedule(const PassSpec& spec) const {
    if (runs_waves && spec.solved_side == Side::kUsers) return PassSchedule::kWaves;
    if (runs_visits && spec.solved_side == Side::kItems) return PassSchedule::kVisits;
    return spec.rotates ? PassSchedule::kRing : PassSchedule::kNone;
  }
};

// Thread-safe. Work runs in `executor` tasks, which pick further ready blocks themselves. A block
// waits only for its stripe's previous block, its item rows and its stripe's sub-epoch limit. No
// method does heavy work on the calling thread, except where it says so. The destructor does not
// wait: running tasks end early and keep what they use alive.
class SegmentEngine {
 public:
  // `on_update` is called from a task, with no lock held, when TakeUpdate has something new. It is
  // not called again before the next TakeUpdate, and may still be called during or shortly after
  // the engine's destruction.
  SegmentEngine(const TrainingOptions& options, std::shared_ptr<const SegmentData> data,
                Executor& executor, std::function<void()> on_update,
                EngineOptions engine_options = {});
  ~SegmentEngine();
  SegmentEngine(const SegmentEngine&) = delete;
  SegmentEngine& operator=(const SegmentEngine&) = delete;

  // Starts no further work, as after the destruction.
  void Stop();

  // Starts the pass after the previous one has ended, with every sub-epoch limit at 0. If the first
  // pass of an engine is not pass 0, its rows come from Pass::RestoreStripe.
  void StartPass(const PassSpec& spec);

  // The segment's stripe i may start sub-epoch s only if s < limits[i]. A limit may also decrease.
  // The work before a stripe's first block and after its last block is not limited.
  void SetSubEpochLimits(const std::vector<uint32_t>& limits);

  // Adds input to the current pass, in any order. Ignores a parcel that was added before. Throws
  // kCorruption if the routes contain no such parcel or its size is impossible. A parcel that
  // cannot be decoded stops the engine with kCorruption when its sub-epoch starts.
  void AddParcel(Parcel parcel);
  // Every parcel has arrived for the first stripe's sub-epochs below the result.
  uint32_t GetCompleteSubEpochCount() const;

  // These two follow EngineUpdate::lent. Each wave continues where the previous one ends, and the
  // engine drops it when every stripe has run it.
  void AddWave(std::shared_ptr<const Wave> wave);
  // Lets the segment's stripe `index` finish. Ignores a column that was returned before.
  void ReturnColumn(uint32_t index, SolvedColumn column);

  // Returns whether there has been an update since the previous TakeUpdate.
  bool HasUpdate() const;
  EngineUpdate TakeUpdate();

  // Returns the encoded shards of up to `max_count` stripes from `first_index`, holding the rows at
  // the start of `next`. Call it from a task, between passes; it does the work with RunParallelFor.
  // If `next` is final, the rows become views of the shards, and no pass may start afterwards.
  std::vector<Buffer> EncodeShards(const PassSpec& next, size_t first_index = 0,
                                   size_t max_count = SIZE_MAX);

  // Returns StripeRows::validated_users by stripe. Call it between passes.
  std::vector<Buffer> ListValidatedUsers() const;

  // Returns the home columns by stripe. Call it between passes. Later passes do not change them.
  std::vector<Buffer> ListItemRows() const;

  // Returns the rows by stripe. Call it between passes; no pass may start afterwards.
  std::vector<StripeRows> TakeRows();

  // Stops starting work, waits for running work, and calls `done` from a task with a copy of all
  // mutable state: the current pass, rows, unconsumed parcels and partial ledger entries, but no
  // waves and no returned column whose stripe is unfinished. Then work
  // continues. `update` is what TakeUpdate would have returned at that instant: the copy includes
  // its effects, and TakeUpdate will not return its parcels or report. The caller does not call
  // TakeUpdate or StartPass until `done` has run. If update.error is set, the snapshot is empty.
  // The rows are shared, and the engine copies those that it changes while the snapshot exists.
  void TakeSnapshot(std::function<void(std::vector<Buffer> snapshot, EngineUpdate update)> done);

  // Continues from `snapshot`, with every sub-epoch limit at 0. Call it on a new engine only. The
  // engine writes to the buffers to which it has the only reference. Throws kCorruption.
  void InstallSnapshot(std::vector<Buffer> snapshot);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace dsgd
