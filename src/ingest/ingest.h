// One worker's part in the parallel shuffle that turns input splits into segments.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/executor.h"
#include "engine/segment_data.h"
#include "ingest/job_size.h"
#include "io/input_source.h"
#include "model/options.h"
#include "net/network.h"

namespace dsgd {

// The version that the job is compared with: its shards, which may be those of the warm start, and
// then the blobs of its trained pairs.
struct PreviousShards {
  uint32_t first_index = 0;  // For IngestCallbacks::fetch_initial_shard.
  uint32_t count = 0;
  uint32_t rank = 0;
};

// Of the cache of partitions (journal/design/partition-cache.md).
struct CacheSpec {
  uint64_t capacity_bytes = 0;  // With 0, this worker makes no snapshot.
  TimeWindow window;            // These two are those of the source.
  std::optional<RowTime> half_life;
};

// A snapshot of an earlier ingest with the same seed and validation fraction.
struct StoredSnapshot {
  Buffer header;  // Its first buffer.
  uint64_t byte_count = 0;
  bool is_copy = false;  // It is here in case another worker is lost.
  // Delivers all verified buffers in bounded time. Otherwise the caller replaces the Ingest.
  std::function<void(std::function<void(std::vector<Buffer>)> on_loaded)> load;
};

struct IngestSpec {
  uint32_t GetFetchedShardCount() const {
    return std::max(initial_shard_count, previous_shards.first_index + previous_shards.count) +
           alignment_shard_count;
  }

  // Whether the version of the comparison is also that of the warm start.
  bool ComparesWithInitialShards() const {
    return initial_shard_count > 0 && previous_shards.count > 0 && previous_shards.first_index == 0;
  }
  // A job that lacks only the room for the replicas that failures add runs without those.
  uint32_t GetRequiredReplicaCount() const { return std::min(replicas_per_worker, replica_count); }

  TrainingOptions options;
  std::shared_ptr<const InputSource> source;
  uint64_t max_skipped_rows = 0;
  uint64_t min_item_pairs = 0;   // It adds rounds, so every worker needs it before the listing.
  bool has_literal_ids = false;  // As in InputOptions.
  bool allows_only_dislikes = false;  // The events of a refresh need no positive pair.
  // Of the version that the job follows. Unless it is 0, an empty list of users fails the job.
  uint64_t previous_excluded_user_count = 0;
  bool may_lack_text_users = false;  // That version has some, as the model of a refresh may.
  uint32_t worker_count = 1;
  uint32_t worker_index = 0;
  // The arguments of PlanSegments. Without speeds, the segments are equal.
  std::vector<uint32_t> worker_speeds;
  uint32_t replica_count = 1;
  // The job fails if the required replicas, or ingest itself, would exceed memory_limit_bytes on
  // this worker. The error names the amount for this many replicas.
  uint32_t replicas_per_worker = 1;
  uint64_t memory_limit_bytes = UINT64_MAX;
  uint64_t held_bytes = 0;  // What the caller keeps of that limit during the whole job.
  // If not empty, the job fails unless the input still has this fingerprint.
  std::string expected_fingerprint;
  // If not 0, an earlier release computed expected_fingerprint after this Unix time. It may have
  // selected other files, so a difference counts only if InputListing::changed_at_ms is later.
  int64_t earlier_release_listed_after_ms = 0;
  // The shards of a warm start or checkpoint, from any grid. Their rows are matched by id.
  uint32_t initial_shard_count = 0;
  bool needs_initial_users = true;  // If false, only the items of those shards are kept.
  PreviousShards previous_shards;
  // The indices of the workers that have been replaced so far, in order; it may include this one.
  std::vector<uint32_t> replacements;
  // What the worker sends is kept for the replacements of other workers, up to this amount.
  uint64_t max_retained_bytes = 0;
  bool keeps_known_items = false;  // As in SegmentData.
  bool resumes_checkpoint = false;
  // With a checkpoint: the shards of the job's warm start, which are the last fetched ones.
  uint32_t alignment_shard_count = 0;
  FetchedVersions fetched_versions;
  std::optional<CacheSpec> cache;    // Set on all workers or on none.
  bool keeps_trained_pairs = false;  // Whether to set SegmentData::trained_pairs.
  // Receives StripeData::training.entries of each stripe, on the thread that has built it. The
  // stripes are built from both ends of the segment inward. It may be empty.
  std::function<void(const Grid&, uint32_t stripe, const Buffer&)> on_blocks_built;
  uint32_t max_direct_worker_count = kMaxDirectWorkerCount;
};

struct IngestResult {
  DatasetSummary summary;
  std::string fingerprint;
  // A hash of the multiset of rows that were read, with their ids, values, times and inputs.
  uint64_t content_digest = 0;
  // Segment worker_index; null on a worker beyond the grid's segment_count.
  std::shared_ptr<SegmentData> segment;
  // The recorded rows of this worker's users (cache/snapshot.h). It may be empty.
  std::vector<Buffer> snapshot;
  // The recorded partitions of InputOptions::inputs that have rows, and those that were not read.
  uint32_t partition_count = 0;
  uint32_t reused_partition_count = 0;
  std::string cache_miss_reason;  // Why input was read; empty if none was.
};

// All are called on the event loop, and never inside a call to Ingest.
struct IngestCallbacks {
  // Delivers `packet` to Ingest::Receive on another worker, reliably and in order. A worker sends
  // to O(sqrt(worker_count)) peers when worker_count is large.
  std::function<void(uint32_t worker, Packet packet, std::function<void()> on_delivered)> send;
  // A second call for one shard may cancel the first.
  std::function<void(uint32_t shard, std::function<void(Buffer)> on_fetched)> fetch_initial_shard;
  // With IngestSpec::cache. It delivers any number of snapshots in bounded time, the preferred
  // first.
  std::function<void(std::function<void(std::vector<StoredSnapshot>)> on_listed)> list_snapshots;
  // May be empty. It replaces on_failed if this worker lacks memory while it holds cached or
  // recorded rows, which are not compacted, and an ingest without IngestSpec::cache should fit.
  std::function<void()> on_cache_overflow;
  // The worker must keep this Ingest until all workers have finished, as it may still relay
  // or serve a replacement.
  std::function<void(IngestResult)> on_finished;
  // The job cannot succeed. Only the worker that found the cause is told.
  std::function<void(const Error&)> on_failed;
};

// An I/O-free state machine on `loop`, with all heavy work in `executor` tasks. A lost worker is
// replaced by a new Ingest with its index, which repeats its part with the same result. It may be
// destroyed at any time, without blocking; its tasks then end early and no further callback runs.
class Ingest {
 public:
  Ingest(IngestSpec spec, EventLoop& loop, Executor& executor, IngestCallbacks callbacks);
  ~Ingest();

  // `replacements` extends the previous list by other workers. Call it before Receive gets a packet
  // whose sender knew of them. Returns false if this worker no longer has the bundles that they
  // need or has merged theirs, so that the ingest cannot finish. The `on_delivered` of packets to
  // replaced workers need not run.
  bool SetReplacements(std::vector<uint32_t> replacements);

  // Throws kCorruption if `packet` is malformed.
  void Receive(uint32_t worker, Packet packet);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace dsgd
