#include "io/synthetic/synthetic_source.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "io/synthetic/daily_log.h"
#include "io/synthetic/synthetic_dataset.h"

namespace dsgd {
namespace {

// About split_count splits, of at most max_chunk_count chunks each.
struct SplitSizes {
  uint64_t split_count;
  uint64_t max_chunk_count;
};
constexpr SplitSizes kPairSplitSizes = {1024, 16};
constexpr SplitSizes kDaySplitSizes = {32, 256};

void AppendChunkSplits(const SyntheticSpec& spec, uint64_t chunk_count, const SplitSizes& sizes,
                       bool is_validation,
                       const std::function<uint64_t(uint64_t, uint64_t)>& estimate_row_count,
                       InputListing& listing) {
  const uint64_t step =
      std::clamp<uint64_t>(chunk_count / sizes.split_count, 1, sizes.max_chunk_count);
  proto::input::SplitDescriptor descriptor;
  descriptor.set_location(FormatSyntheticSpec(spec));
  for (uint64_t begin = 0; begin < chunk_count; begin += step) {
    descriptor.set_begin(begin);
    descriptor.set_end(std::min(begin + step, chunk_count));
    listing.splits.push_back({is_validation, estimate_row_count(begin, descriptor.end()),
                              descriptor.SerializeAsString()});
  }
  listing.fingerprint += descriptor.location();
}

void ListDailyLogSplits(const SyntheticSpec& spec, bool is_validation, const SourceSpec& source,
                        InputListing& listing) {
  const DailyLog log(spec);
  const auto append_splits = [&](const SyntheticSpec& part, double rows_per_user) {
    const auto estimate_row_count = [&](uint64_t begin, uint64_t end) -> uint64_t {
      return std::llround(static_cast<double>(log.CountUsers(begin, end)) * rows_per_user);
    };
    AppendChunkSplits(part, log.GetChunkCount(), kDaySplitSizes, is_validation, estimate_row_count,
                      listing);
  };
  if (spec.is_group_split) return append_splits(spec, 1);
  if (!spec.HasPlayCounts() && !source.options.is_value_optional) {
    throw Error(ErrorCode::kInvalidInput,
                "synthetic data: an event log has no ratings; use --objective plays");
  }
  const TimeWindow window = TimeWindow::FromOptions(source.options);
  for (int64_t day = spec.first_day; day < spec.first_day + spec.day_count; ++day) {
    if (window.Contains(day * kMicrosecondsPerDay)) {
      append_splits(spec.SelectDay(day), spec.plays_per_day);
    }
  }
  if (!is_validation && !listing.columns.user) {
    listing.columns = {"user_id", "item_id", std::nullopt, source.options.time_column};
  }
}

}  // namespace

void ValidateSyntheticInput(const std::string& input, const InputOptions& options) {
  const SyntheticSpec spec = ParseSyntheticSpec(input, Objective::kRatings);
  const bool expects_groups = options.item_column == GetUserGroupOptions(options).item_column;
  if (spec.is_group_split != expects_groups) {
    throw Error(ErrorCode::kInvalidArgument, "{}: {}", input,
                expects_groups ? "--user-groups needs the keys of an event log and split=groups"
                               : "split=groups is only for --user-groups");
  }
  if (!options.time_column) return;
  if (!spec.HasDays()) {
    throw Error(ErrorCode::kInvalidArgument,
                "--time-column is set, but {} has no times; days=N makes it an event log", input);
  }
  if (*options.time_column != kSyntheticDayColumn) {
    throw Error(ErrorCode::kInvalidArgument,
                "--time-column is {:?}, but the time column of {} is {}", *options.time_column,
                input, kSyntheticDayColumn);
  }
}

void ListSyntheticSplits(const std::string& input, bool is_validation, const SourceSpec& source,
                         InputListing& listing) {
  const SyntheticSpec spec = ParseSyntheticSpec(input, source.objective);
  if (spec.HasDays()) return ListDailyLogSplits(spec, is_validation, source, listing);
  const SyntheticDataset dataset(spec);
  AppendChunkSplits(spec, dataset.GetChunkCount(), kPairSplitSizes, is_validation,
                    std::bind_front(&SyntheticDataset::EstimateRowCount, &dataset), listing);
}

SplitSummary ReadSyntheticSplit(const proto::input::SplitDescriptor& split,
                                const SourceSpec& source,
                                const std::function<void(const RatingBatch&)>& consume) {
  const SyntheticSpec spec = ParseSyntheticSpec(split.location(), source.objective);
  if (!spec.HasDays()) {
    const SyntheticDataset dataset(spec);
    for (uint64_t chunk = split.begin(); chunk < split.end(); ++chunk) {
      consume(dataset.GenerateChunk(chunk));
    }
    return {};
  }
  const DailyLog log(spec);
  const RowTime time = spec.first_day * kMicrosecondsPerDay;
  const bool is_validation = TimeWindow::FromOptions(source.options).IsValidation(time);
  for (uint64_t chunk = split.begin(); chunk < split.end(); ++chunk) {
    RatingBatch batch =
        spec.is_group_split ? log.GenerateGroups(chunk) : log.GeneratePlays(spec.first_day, chunk);
    if (source.options.time_column) batch.times.assign(batch.values.size(), time);
    batch.is_validation = is_validation;
    if (!batch.values.empty()) consume(batch);
  }
  return {.has_string_users = true, .has_string_items = true};
}

}  // namespace dsgd
