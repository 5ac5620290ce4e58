// Reads ratings from files, S3 and the synthetic source, in splits that workers read in parallel.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "base/release_handle.h"
#include "io/input_options.h"
#include "io/row_time.h"
#include "model/input_columns.h"
#include "model/options.h"

namespace dsgd {

struct IdList;

// Up to about 64K rows. Values are finite.
struct RatingBatch {
  IdColumn users;
  IdColumn items;
  std::vector<float> values;
  std::vector<RowTime> times;  // Empty without a time column.
  // The rows are from validation_after on, so they are validation rows whatever their split is.
  bool is_validation = false;
  // The rows are from InputOptions::ratings, and their values are relative to the neutral rating.
  bool is_rating = false;
  // The rows have exactly the neutral rating. Their pairs are known, but neither trained nor
  // validated, so the batch has no times and its values are 0.
  bool is_neutral = false;
  // The rows are from InputOptions::user_groups: each item is the name of its user's group. Their
  // split has is_validation, since they are not trained.
  bool is_group = false;
};

// Returns the value of a pair from the sums of its two kinds of rows. A dislike replaces the plays,
// because users also play what they then reject.
inline double CombinePlaysAndRatings(double play_sum, double rating_sum) {
  return rating_sum < 0 ? rating_sum : play_sum + rating_sum;
}

struct InputSplit {
  bool is_validation = false;
  uint64_t estimated_row_count = 0;   // For balancing and early memory checks only.
  std::string descriptor;             // Private to the source; valid on every node.
  std::optional<uint32_t> partition;  // An index in InputListing::partitions.
  bool is_group = false;              // As in RatingBatch. Only ListSplits sets it.
};

// Splits whose rows are cached together (input_partitions.h).
struct InputPartition {
  // Equal keys mean equal rows and summaries, as far as SplitSummary::window_range permits.
  std::string key;
  std::string layout_location;  // As in the times of the content evidence. It is not in the key.
  bool is_validation = false;
  bool is_rating = false;
  bool is_group = false;
};

// The InputOptions that ingest applies, because they depend on the rows of all splits.
struct PairRules {
  std::optional<RowTime> half_life;
  uint64_t min_user_pairs = 0;
  bool has_until = false;
  // For plays: the last kRecentDayCount days of the training rows start here, if their end is set.
  std::optional<RowTime> recent_since;
  // With recent_since: the start of their last day, or of as long a period as is held out.
  RowTime latest_since = INT64_MAX;
  // With groups: the start of the last day before `until`, or else of the validation rows.
  std::optional<RowTime> newest_since;
  RowTime validation_after = INT64_MAX;  // The source applies it to the rows that it reads.
};

struct InputListing {
  // Returns a digest of the fingerprint and of all splits.
  std::string ComputeVersion() const;

  std::vector<InputSplit> splits;
  std::vector<InputPartition> partitions;  // The newest first, as far as their names show.
  // Changes if a file is added, removed or modified.
  std::string fingerprint;
  // Every file has a version (sources/file_version.h), so an equal result of ComputeVersion means
  // equal rows. Otherwise nothing that was computed from this listing may serve a later job.
  bool has_file_versions = true;
  int64_t changed_at_ms = 0;     // The latest time at which the fingerprint can have changed.
  uint64_t estimated_bytes = 0;  // The peak memory of the worker that lists and distributes it.
  InputColumns columns;          // Of the first training input that has columns.
  // No pair repeats and no row is filtered out, so the estimated row counts are those of pairs.
  bool has_distinct_pairs = false;
  bool has_validation_time = false;  // InputOptions::validation_after is set.
  PairRules pair_rules;
  uint64_t excluded_user_digest = 0;     // From ReadExcludedUsers. The fingerprint covers it.
  std::vector<std::string> warnings;     // Signs that the input may not mean what was read.
  std::vector<std::string> csv_layouts;  // Private to the source.
};

struct SplitSummary {
  uint64_t skipped_row_count = 0;
  std::string first_skip_reason;  // File, row and cause.
  // The source declares the ids as strings, so they are exported as strings even if all are
  // numeric.
  bool has_string_users = false;
  bool has_string_items = false;
  // 13.0 was read as 13, which is right only if none of that side's ids is text.
  bool has_float_users = false;
  bool has_float_items = false;
  std::string content_evidence;  // Encoded; see content_evidence.h.
  WindowRange window_range;
  bool depends_on_other_files = false;  // As a CSV part does that has no header of its own.
};

// Thread-safe; the methods block, so call them from executor tasks. They throw kInvalidInput with
// the file, row and cause for empty, changed or malformed input, and kNotFound or kIo
// if this machine cannot find or read it.
class InputSource {
 public:
  virtual ~InputSource() = default;

  virtual InputListing ListSplits() const = 0;

  // A split holds at most a few million rows, except for compressed CSV, which cannot be split.
  // Throws if this split alone has more than max_skipped_rows malformed rows. Exceptions from
  // `consume` pass through.
  virtual SplitSummary ReadSplit(const InputSplit& split,
                                 const std::function<void(const RatingBatch&)>& consume) const = 0;

  // Whether there is an InputOptions::exclude_user_file. ReadSplit does not apply it.
  virtual bool HasExcludedUsers() const { return false; }
  // Reads that file. Returns null without one.
  virtual std::shared_ptr<const IdList> ReadExcludedUsers() const { return nullptr; }

  // While the calling thread holds the result, its calls of the methods above increment
  // `step_count` for each listing page, read or decoded batch that completes.
  virtual ReleaseHandle CountSteps(std::atomic<uint64_t>& /*step_count*/) const { return {}; }
};

// The directories and s3:// prefixes under which a node may read. Empty allows any location.
using AllowedRoots = std::vector<std::string>;

// Throws kInvalidArgument if options.ratings is set and does not apply to `objective`.
void CheckInputObjective(const InputOptions& options, Objective objective);

// It gets InputListing::estimated_bytes before most of them are allocated, and may throw
// kResourceExhausted. Thread-safe.
using ListingCheck = std::function<void(uint64_t byte_count)>;

// Does no I/O. A path that resolves outside `roots` fails with kPermissionDenied when it is used.
std::shared_ptr<const InputSource> OpenInputSource(const InputOptions& options, Objective objective,
                                                   const AllowedRoots& roots,
                                                   ListingCheck check_listing = nullptr);

}  // namespace dsgd
