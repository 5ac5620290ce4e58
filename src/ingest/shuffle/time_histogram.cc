#include "ingest/shuffle/time_histogram.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/error.h"

namespace dsgd::shuffle {
namespace {

constexpr RowTime kMinTimeBinWidth = kMicrosecondsPerDay;  // It bounds the size of the totals.
constexpr uint64_t kMaxTimeOutlierPercent = 5;
// A bin is nearly empty if the mean bin of the log's newer half has this many times its rows.
constexpr uint64_t kSparseTimeBinRatio = 16;
// Over a gap of this many bins, the earlier rows lose nearly all their weight...
constexpr int64_t kMinLongGapBins = 8;
// ...and after this many, the later ones are in another era, so they can be weighed separately.
constexpr int64_t kMinVeryLongGapBins = 32;

struct IndexedTimeBin {
  int64_t index;
  uint64_t row_count;
  RowTime newest_time;
  uint64_t cumulative_count = 0;  // Of this bin and the earlier ones.
};

std::vector<IndexedTimeBin> SortTimeBins(const TimeBins& bins) {
  std::vector<IndexedTimeBin> sorted;
  for (const auto& [index, bin] : bins)
    sorted.push_back({index, bin.row_count(), bin.newest_time()});
  std::ranges::sort(sorted, {}, &IndexedTimeBin::index);
  uint64_t row_count = 0;
  for (IndexedTimeBin& bin : sorted) bin.cumulative_count = row_count += bin.row_count;
  return sorted;
}

struct TimeGap {
  size_t before;  // Indices of the bins around it.
  size_t after;
};

// Returns the last bin that only nearly empty bins separate from `first`.
size_t FindGapEnd(std::span<const IndexedTimeBin> bins, size_t first) {
  const uint64_t max_stray_count = bins.back().cumulative_count / 100;
  size_t end = first + 1;
  uint64_t min_count = 0;
  for (size_t index = end; index < bins.size() && bins[first].row_count >= min_count; ++index) {
    if (bins[index].row_count >= min_count) end = index;
    if (bins[index].cumulative_count - bins[first].cumulative_count > max_stray_count) break;
    min_count = std::max(min_count, bins[index].row_count * kSparseTimeBinRatio);
  }
  return end;
}

// Returns the first long gap with more than outliers on both sides. A log of many bins needs a
// longer one, since it has short gaps by chance.
std::optional<TimeGap> FindLongGap(std::span<const IndexedTimeBin> bins, size_t median_index) {
  const uint64_t row_count = bins.back().cumulative_count;
  const uint64_t outlier_count = row_count * kMaxTimeOutlierPercent / 100;
  const int64_t min_length = std::max(kMinLongGapBins, static_cast<int64_t>(median_index / 2));
  for (TimeGap gap{}; gap.before + 1 < bins.size(); gap.before = gap.after) {
    gap.after = FindGapEnd(bins, gap.before);
    if (bins[gap.after].index - bins[gap.before].index > min_length &&
        bins[gap.before].cumulative_count > outlier_count &&
        row_count - bins[gap.before].cumulative_count > outlier_count) {
      return gap;
    }
  }
  return std::nullopt;
}

std::string FormatRowTime(RowTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(time), absl::UTCTimeZone());
}

void AddRowsToBin(uint64_t row_count, RowTime newest_time, proto::ingest::TimeBin& bin) {
  if (bin.row_count() == 0 || newest_time > bin.newest_time()) bin.set_newest_time(newest_time);
  bin.set_row_count(bin.row_count() + row_count);
}

}  // namespace

int64_t GetTimeBinIndex(RowTime time, RowTime half_life) {
  const RowTime width = std::max(half_life, kMinTimeBinWidth);
  return time / width - (time % width < 0 ? 1 : 0);
}

void AddTimeBinRows(uint64_t row_count, RowTime newest_time, RowTime half_life, TimeBins& bins) {
  AddRowsToBin(row_count, newest_time, bins[GetTimeBinIndex(newest_time, half_life)]);
}

void MergeTimeBins(const TimeBins& bins, TimeBins& sum) {
  for (const auto& [index, bin] : bins)
    AddRowsToBin(bin.row_count(), bin.newest_time(), sum[index]);
}

LogEnd FindLogEnd(const TimeBins& bins, bool has_until) {
  if (bins.empty()) return {};
  const std::vector<IndexedTimeBin> sorted = SortTimeBins(bins);
  uint64_t row_count = sorted.back().cumulative_count;
  const auto find_row = [&](uint64_t rank) {
    return std::ranges::lower_bound(sorted, rank, {}, &IndexedTimeBin::cumulative_count);
  };
  LogEnd end;
  const size_t median_index = find_row(row_count / 2) - sorted.begin();
  if (const auto gap = has_until ? std::nullopt : FindLongGap(sorted, median_index)) {
    const IndexedTimeBin& before = sorted[gap->before];
    const IndexedTimeBin& after = sorted[gap->after];
    if (after.index - before.index > kMinVeryLongGapBins && gap->before >= median_index &&
        sorted.size() - gap->after <= gap->before) {
      row_count = before.cumulative_count;
    } else {
      end.ambiguous_gap = {before.newest_time, after.newest_time};
    }
  }
  const auto median = find_row(row_count / 2);
  const auto last_trusted = find_row(row_count - row_count * kMaxTimeOutlierPercent / 100);
  const uint64_t mean_count =
      (last_trusted->cumulative_count - median->cumulative_count + median->row_count) /
      (last_trusted - median + 1);

  int64_t last_dense_index = median->index;
  int64_t max_gap = 0;  // In bins.
  for (auto bin = median; bin != sorted.end(); ++bin) {
    const int64_t gap = bin->index - last_dense_index - 1;
    if (bin <= last_trusted) max_gap = std::max(max_gap, gap);
    if (gap > 2 * max_gap) {
      end.outlier_count += bin->row_count;
      end.outlier_times.push_back(bin->newest_time);
      continue;
    }
    end.time = bin->newest_time;
    if (bin->row_count * kSparseTimeBinRatio > mean_count) last_dense_index = bin->index;
  }
  return end;
}

void RequireUnambiguousEnd(const LogEnd& end) {
  if (!end.ambiguous_gap) return;
  throw Error(ErrorCode::kInvalidInput,
              "the input has almost no rows between {} and {}, so --half-life would leave the "
              "earlier rows no weight; set --until to the true end of the log, which drops the "
              "later rows if their times are wrong",
              FormatRowTime(end.ambiguous_gap->first), FormatRowTime(end.ambiguous_gap->second));
}

DayCounts SummarizeDays(const TimeBins& day_bins, bool has_until) {
  constexpr int64_t kMaxDistanceDays = 366;  // It bounds the size of a job's status.
  const int64_t end_day = FindLogEnd(day_bins, has_until).time / kMicrosecondsPerDay;
  DayCounts counts;
  for (const auto& [day, bin] : day_bins) {
    const std::string key = day < end_day - kMaxDistanceDays ? kEarlierDaysKey
                            : day > end_day + kMaxDistanceDays
                                ? kLaterDaysKey
                                : absl::FormatCivilTime(absl::CivilDay() + day);
    counts[key] += bin.row_count();
  }
  return counts;
}

std::string DescribeTimeOutliers(const LogEnd& end) {
  return fmt::format(
      "--half-life measures ages from {}, where the log ends; {} of the training rows have later, "
      "outlying times, up to {}, which --until would drop",
      FormatRowTime(end.time), end.outlier_count, FormatRowTime(end.outlier_times.back()));
}

}  // namespace dsgd::shuffle
