// The options that, with the multiset of ratings, define a model.
#pragma once

#include <cstdint>
#include <optional>

#include "base/json.h"

namespace dsgd {

enum class Objective : uint8_t { kRatings, kPlays };

// How users and items are assigned to stripes and columns.
enum class Partitioning : uint8_t {
  kBalanced,
  // Equal numbers of rows, as in textbook DSGD. Popular rows make its largest block larger, so it
  // is for comparison only (journal/design/partitioner.md).
  kEqualWidth,
};

// Whether the rows of light items are rounded, so that they travel in fewer bytes
// (model/rows/row_rounding.h).
enum class ItemPrecision : uint8_t { kFull, kCompact };

// How a job gets the rows for its first epoch.
enum class Initialization : uint8_t {
  // From the trained core of the data (model/core/). It about halves the training time from 200M
  // pairs on, but does not train users whose items are outside the head, so it suits only data
  // with a single market (journal/bugs/model/core-start-markets.md).
  kCore,
  kRandom,
  // A warm start of plays begins with the initial items, and trains 3 epochs, of which one solves
  // the
  // items; any other job starts from random rows. It is not the default, since real logs lost 2 to
  // 5%
  // against a cold start, and their new items and new markets more. It suits large nights whose
  // time
  // matters more (journal/design/warm-nights.md).
  kPrevious,
};

// What happens to ratings that are far from all others (ingest/shuffle/outliers.h).
enum class OutlierPolicy : uint8_t { kClip, kKeep };

// Which item rows visit a segment. It does not affect the model.
enum class Rotation : uint8_t {
  kSparse,
  // Every row visits every segment, as in textbook DSGD. Rows then go only to the next segment, but
  // sparse data sends more bytes, so it is for comparison only
  // (journal/measurements/cluster-epoch.md).
  kWholeColumn,
};

// When `dsgd train` starts a block. It does not affect the model, and clusters ignore it.
enum class Scheduling : uint8_t {
  kDataflow,
  // A barrier after each sub-epoch, as in textbook DSGD. It is slower, and for comparison only
  // (journal/design/block-scheduling.md).
  kBarrier,
};

inline constexpr uint32_t kMaxRank = 1024;
inline constexpr uint32_t kMaxGridSize = 16384;
inline constexpr uint32_t kMaxEpochs = 10000;

// An empty optional selects a default that depends on the objective and the data.
struct TrainingOptions {
  Objective objective = Objective::kRatings;
  uint32_t rank = 128;
  uint64_t seed = 0;
  std::optional<uint32_t> epochs;
  std::optional<uint32_t> grid_size;
  std::optional<double> learning_rate;
  std::optional<double> regularization;
  std::optional<ItemPrecision> item_precision;
  std::optional<Initialization> initialization;
  // The fraction of distinct pairs that is held out, chosen by a hash of (seed, user id, item id).
  double validation_fraction = 0;
  // Stop after this many epochs without a better validation metric; 0 disables early stopping.
  uint32_t early_stopping_epochs = 0;
  Partitioning partitioning = Partitioning::kBalanced;
  Rotation rotation = Rotation::kSparse;
  Scheduling scheduling = Scheduling::kDataflow;
  // False if the user did not choose `objective`. Its key is then absent from the JSON form.
  bool is_objective_explicit = true;
  // After validation and the quality gate, the held-out rows are trained too (model/refit.h).
  bool refit = false;
  std::optional<OutlierPolicy> outliers;
  // With `refit`: the share of the users whose later rows are held out (model/held_out_users.h).
  std::optional<double> validation_user_fraction;
  std::optional<double> trend_exponent;  // See model/trends/exponent_choice.h.
};

// Throws kInvalidArgument, naming the option and its value, if one is out of range.
void ValidateOptions(const TrainingOptions& options);

// Keys are the field names. from_json keeps defaults for missing keys and rejects unknown ones.
void to_json(Json& json, const TrainingOptions& options);
void from_json(const Json& json, TrainingOptions& options);

}  // namespace dsgd
