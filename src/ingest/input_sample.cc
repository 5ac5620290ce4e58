#include "ingest/input_sample.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <iterator>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "ingest/grid_size.h"
#include "io/excluded_ids.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

constexpr size_t kSampledChunkCount = 16;
constexpr size_t kMinorChunkCount = 4;  // For each other kind of split.
constexpr uint64_t kRowsPerChunk = 1 << 20;
constexpr size_t kMaxKeyCount = 1 << 16;
constexpr uint64_t kHashKey = MixBits(1);

// Counts the chunks in which each key occurs, for the keys with the smallest hashes. Chunks are the
// unit, since the rows of a sorted file are not independent.
class DistinctCounter {
 public:
  void AddKey(uint64_t hash, uint32_t chunk, size_t text_bytes = 0) {
    if (hash > max_hash_) return;
    Occurrence& occurrence = keys_[hash];
    if (occurrence.chunk_count == 0 || occurrence.last_chunk != chunk) {
      occurrence = {chunk, occurrence.chunk_count + 1, text_bytes};
    }
    if (keys_.size() < kMaxKeyCount) return;
    max_hash_ /= 2;
    std::erase_if(keys_, [this](const auto& entry) { return entry.first > max_hash_; });
  }

  // Bounds the keys of an input that is `growth` times as large as the sample, from those in
  // exactly one and two chunks. They are fewest if the unseen keys are equally frequent (Chao's
  // estimate), and most if further chunks bring new keys at the present rate.
  CountBounds EstimateBounds(double growth) const {
    double single_count = 0;
    double double_count = 0;
    for (const auto& [hash, occurrence] : keys_) {
      single_count += occurrence.chunk_count == 1 ? 1 : 0;
      double_count += occurrence.chunk_count == 2 ? 1 : 0;
    }
    const auto add_seen_keys = [this](double new_count) -> uint64_t {
      return std::llround((static_cast<double>(keys_.size()) + new_count) * 0x1p64 /
                          static_cast<double>(max_hash_));
    };
    const double max_new_count = (growth - 1) * single_count;
    const double unseen_count = (single_count * single_count + 1) / (2 * (double_count + 1));
    return {add_seen_keys(-unseen_count * std::expm1(-max_new_count / unseen_count)),
            add_seen_keys(max_new_count)};
  }

  double ComputeMeanTextBytes() const {
    size_t byte_count = 0;
    for (const auto& [hash, occurrence] : keys_) byte_count += occurrence.text_bytes;
    return static_cast<double>(byte_count) / static_cast<double>(std::max<size_t>(keys_.size(), 1));
  }

 private:
  struct Occurrence {
    uint32_t last_chunk = 0;
    uint32_t chunk_count = 0;
    size_t text_bytes = 0;
  };

  std::unordered_map<uint64_t, Occurrence> keys_;
  uint64_t max_hash_ = UINT64_MAX;
};

// The sampled rows of one role: training, validation or the users' groups.
struct RowSample {
  void AddBatch(const RatingBatch& batch, uint32_t chunk) {
    row_count += static_cast<double>(batch.values.size());
    uint64_t previous_user_hash = 0;
    for (size_t row = 0; row < batch.values.size(); ++row) {
      const uint64_t user_hash = batch.users[row].ComputeHash(kHashKey);
      const uint64_t item_hash = batch.items[row].ComputeHash(kHashKey);
      run_count += std::exchange(previous_user_hash, user_hash) != user_hash ? 1 : 0;
      small_value_count += IsSmallValue(batch.values[row]) ? 1 : 0;
      users.AddKey(user_hash, chunk, batch.users[row].text.size());
      items.AddKey(item_hash, chunk, batch.items[row].text.size());
      pairs.AddKey(HashCounter(user_hash, item_hash), chunk);
    }
  }

  CountBounds EstimateBounds(const DistinctCounter& counter) const {
    if (row_count == 0) return {};
    const auto limit = static_cast<uint64_t>(std::llround(input_row_count));
    const CountBounds bounds = counter.EstimateBounds(std::max(1.0, input_row_count / row_count));
    return {std::min(bounds.lower, limit), std::min(bounds.upper, limit)};
  }

  // A log has favorites beside pairs that never repeat, and no sample shows their shares. The
  // geometric mean of the bounds has the smallest worst ratio to the true count.
  uint64_t EstimatePairCount() const {
    const auto [lower, upper] = EstimateBounds(pairs);
    return std::llround(std::sqrt(static_cast<double>(lower) * static_cast<double>(upper)));
  }

  DistinctCounter users;
  DistinctCounter items;
  DistinctCounter pairs;
  double row_count = 0;
  double run_count = 0;
  double small_value_count = 0;
  double input_row_count = 0;  // Extrapolated to all splits.
};

double CountListedRows(const std::vector<InputSplit>& splits) {
  double row_count = 0;
  for (const InputSplit& split : splits)
    row_count += static_cast<double>(split.estimated_row_count);
  return row_count;
}

// Removes the splits that satisfy `predicate` from `splits`, and returns them.
std::vector<InputSplit> ExtractSplits(std::vector<InputSplit>& splits, const auto& predicate) {
  const auto tail = std::ranges::stable_partition(
      splits, [&](const InputSplit& split) { return !std::invoke(predicate, split); });
  std::vector<InputSplit> result(std::move_iterator(tail.begin()), std::move_iterator(tail.end()));
  splits.erase(tail.begin(), tail.end());
  return result;
}

// The rows from validation_after on are in the newest partition. Extracts its splits if they are so
// few that a sample of all splits could miss them.
std::vector<InputSplit> ExtractNewestSplits(InputListing& listing) {
  const auto newest = std::ranges::find_if(listing.partitions, [](const InputPartition& partition) {
    return !partition.is_validation && !partition.is_rating;
  });
  if (!listing.has_validation_time || newest == listing.partitions.end()) return {};
  const auto is_newest = [&](const InputSplit& split) {
    return split.partition == static_cast<uint32_t>(newest - listing.partitions.begin());
  };
  const size_t count = std::ranges::count_if(listing.splits, is_newest);
  if (count * kMinorChunkCount > listing.splits.size()) return {};
  return ExtractSplits(listing.splits, is_newest);
}

class Sampler {
 public:
  Sampler(const InputSource& source, size_t max_splits_per_chunk)
      : source_(source), max_splits_per_chunk_(max_splits_per_chunk) {}

  // Reads about `chunk_count` chunks, from a random split of each of some equal ranges. Evenly
  // spaced ones could hold the same users of partitions that are sorted by user.
  void AddSplits(const std::vector<InputSplit>& splits, size_t chunk_count) {
    const double total_row_count = CountListedRows(splits);
    const uint64_t max_row_count = kRowsPerChunk * chunk_count;
    const auto fitting_count = static_cast<size_t>(
        static_cast<double>(splits.size() * max_row_count) / std::max(1.0, total_row_count));
    const size_t count = std::min(
        splits.size(), std::clamp(fitting_count, chunk_count, max_splits_per_chunk_ * chunk_count));
    double listed_row_count = 0;
    RowCounts row_counts{};
    for (size_t index = 0; index < count; ++index) {
      const size_t first = index * splits.size() / count;
      const size_t range_size = (index + 1) * splits.size() / count - first;
      const InputSplit& split = splits[first + HashCounter(kHashKey, index) % range_size];
      listed_row_count += static_cast<double>(split.estimated_row_count);
      const RowCounts split_counts =
          AddSplit(split, std::max(kRowsPerChunk, max_row_count / count));
      std::ranges::transform(row_counts, split_counts, row_counts.begin(), std::plus());
    }
    const double scale = listed_row_count > 0 ? total_row_count / listed_row_count : 1;
    for (size_t role = 0; role < samples_.size(); ++role) {
      samples_[role].input_row_count += row_counts[role] * scale;
    }
  }

  InputEstimate Extrapolate() const {
    const auto& [training, validation, groups] = samples_;
    const uint64_t pair_count = training.EstimatePairCount();
    const double rows_per_pair =
        training.input_row_count / std::max(1.0, static_cast<double>(pair_count));
    return {.row_count = static_cast<uint64_t>(std::llround(training.input_row_count)),
            .validation_pair_count = validation.EstimatePairCount(),
            .pair_count = pair_count,
            .pair_bounds = training.EstimateBounds(training.pairs),
            .user_count = training.EstimateBounds(training.users).lower,
            .item_count = training.EstimateBounds(training.items).lower,
            .rows = {.rows_per_pair = std::max(1.0, rows_per_pair),
                     .rows_per_run = (training.row_count + 1) / (training.run_count + 1),
                     .user_text_bytes = training.users.ComputeMeanTextBytes(),
                     .item_text_bytes = training.items.ComputeMeanTextBytes(),
                     .small_value_share =
                         training.small_value_count / std::max(1.0, training.row_count)},
            .table_user_count = groups.EstimateBounds(groups.users).lower};
  }

 private:
  using RowCounts = std::array<double, 3>;  // Like samples_.

  // Reads about `max_row_count` rows at most, and returns the counts of the whole split.
  RowCounts AddSplit(const InputSplit& split, uint64_t max_row_count) {
    struct LimitReached {};
    RowCounts counts{};
    uint64_t row_count = 0;
    const uint32_t first_chunk = chunk_ + 1;
    try {
      source_.ReadSplit(split, [&](const RatingBatch& batch) {
        if (row_count >= max_row_count) throw LimitReached();
        chunk_ = first_chunk + static_cast<uint32_t>(row_count / kRowsPerChunk);
        row_count += batch.values.size();
        if (batch.is_neutral) return;
        const size_t role = batch.is_group ? 2 : split.is_validation || batch.is_validation ? 1 : 0;
        counts[role] += static_cast<double>(batch.values.size());
        samples_[role].AddBatch(batch, chunk_);
      });
    } catch (const LimitReached&) {
      for (double& count : counts) {
        count *= static_cast<double>(std::max(row_count, split.estimated_row_count)) /
                 static_cast<double>(row_count);
      }
    }
    return counts;
  }

  const InputSource& source_;
  const size_t max_splits_per_chunk_;
  std::array<RowSample, 3> samples_;  // Training, validation and groups.
  uint32_t chunk_ = 0;
};

}  // namespace

InputEstimate SampleInput(const InputSource& source, size_t max_splits_per_chunk) {
  InputListing listing = source.ListSplits();
  Sampler sampler(source, max_splits_per_chunk);
  sampler.AddSplits(ExtractSplits(listing.splits, &InputSplit::is_group), kMinorChunkCount);
  sampler.AddSplits(ExtractSplits(listing.splits, &InputSplit::is_validation), kMinorChunkCount);
  sampler.AddSplits(ExtractNewestSplits(listing), kMinorChunkCount);
  sampler.AddSplits(listing.splits, kSampledChunkCount);
  InputEstimate estimate = sampler.Extrapolate();
  estimate.rows.has_half_life = listing.pair_rules.half_life.has_value();
  if (estimate.rows.has_half_life) estimate.rows.small_value_share = 0;
  estimate.input_metadata_bytes = listing.estimated_bytes;
  if (const auto list = source.ReadExcludedUsers())
    estimate.input_metadata_bytes += ExcludedIds::ComputeByteCount(*list);
  return estimate;
}

JobSize GetJobSize(const InputEstimate& input, const TrainingOptions& options,
                   uint32_t worker_count) {
  const uint32_t grid_size = options.grid_size.value_or(GetDefaultGridSize(input.pair_count));
  const uint64_t held_out_count =
      input.validation_pair_count +
      static_cast<uint64_t>(options.validation_fraction * static_cast<double>(input.pair_count));
  const uint64_t training_count = input.pair_count + input.validation_pair_count - held_out_count;
  const bool is_averaged = GetTraits(options.objective).repeated_pairs == RepeatedPairs::kAverage;
  JobSize size = GetJobSize({.grid_size = grid_size,
                             .training_count = training_count,
                             .validation_count = held_out_count,
                             .user_count = input.user_count,
                             .item_count = input.item_count,
                             .has_rating_weights = input.rows.has_half_life && is_averaged},
                            options);
  size.worker_count = std::min(worker_count, grid_size);
  size.rows = input.rows;
  size.input_metadata_bytes = input.input_metadata_bytes;
  size.unrated_user_count =
      input.table_user_count - std::min(input.table_user_count, input.user_count);
  size.moves_all_users =
      grid_size != options.grid_size.value_or(GetDefaultGridSize(input.row_count));
  return size;
}

}  // namespace dsgd
