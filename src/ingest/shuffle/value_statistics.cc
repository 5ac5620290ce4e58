#include "ingest/shuffle/value_statistics.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "ingest/job_size.h"
#include "ingest/shuffle/byte_stream.h"
#include "model/blocks/weighted_value.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

using Uint128 = __uint128_t;

constexpr int kMantissaBits = 23;
constexpr uint32_t kMantissaMask = (1U << kMantissaBits) - 1;
constexpr uint32_t kBinCount = 512;
constexpr double kMaxOutlierShare = 0.05;
constexpr uint64_t kMinTailBinCount = 3;

struct Moments {
  // The pairwise update of Chan, Golub and LeVeque.
  void Add(const Moments& other) {
    const double shift = other.mean - mean;
    const double share = other.count / (count + other.count);
    mean += shift * share;
    squared_deviation_sum += other.squared_deviation_sum + shift * shift * share * count;
    count += other.count;
  }

  double count = 0;
  double mean = 0;
  double squared_deviation_sum = 0;
};

struct Bin {
  void Add(const Bin& other) {
    count += other.count;
    sum += other.sum;
    squared_sum += other.squared_sum;
    min_bits = std::min(min_bits, other.min_bits);
    max_bits = std::max(max_bits, other.max_bits);
  }

  float GetMin() const {
    return std::min(std::bit_cast<float>(min_bits), std::bit_cast<float>(max_bits));
  }
  float GetMax() const {
    return std::max(std::bit_cast<float>(min_bits), std::bit_cast<float>(max_bits));
  }

  Moments ComputeMoments() const {
    const uint32_t origin_bits = min_bits & ~kMantissaMask;
    const double origin = std::bit_cast<float>(origin_bits);
    const double quantum = std::bit_cast<float>(origin_bits + 1) - origin;
    const auto size = static_cast<double>(count);
    const auto spread = static_cast<double>(squared_sum * count - Uint128{sum} * sum);
    return {size, origin + static_cast<double>(sum) / size * quantum,
            spread / size * quantum * quantum};
  }

  uint64_t count = 0;
  uint64_t sum = 0;  // Of the mantissas.
  Uint128 squared_sum = 0;
  uint32_t min_bits = UINT32_MAX;
  uint32_t max_bits = 0;
};

// Sums values in bins whose fields are too narrow for a Bin, and moves those before they overflow.
class ValueCounter {
 public:
  static constexpr size_t kChunkSize = 1024;

  // `values` are at most kChunkSize.
  void AddValues(std::span<const float> values) {
    if (pending_count_ + values.size() > kMaxPendingCount) FlushPendingBins();
    pending_count_ += values.size();
    PendingBin* const bins = pending_bins_.data();
    for (size_t index = 0; index < values.size(); ++index) {
      const auto bits = std::bit_cast<uint32_t>(values[index]);
      const uint64_t mantissa = bits & kMantissaMask;
      PendingBin& bin = bins[(bits >> kMantissaBits) * kCopyCount + index % kCopyCount];
      bin.count_and_sum += mantissa | uint64_t{1} << kSumBits;
      bin.squared_sum += mantissa * mantissa;
      if (bits < bin.min_bits) [[unlikely]]
        bin.min_bits = bits;
      if (bits > bin.max_bits) [[unlikely]]
        bin.max_bits = bits;
    }
  }

  std::span<const Bin> GetBins() {
    FlushPendingBins();
    return bins_;
  }

 private:
  static constexpr int kSumBits = 41;
  static constexpr size_t kMaxPendingCount = size_t{1} << (kSumBits - kMantissaBits);
  // Consecutive values mostly share their bin, and would wait for each other's stores.
  static constexpr size_t kCopyCount = 4;

  struct alignas(32) PendingBin {
    uint64_t count_and_sum = 0;
    uint64_t squared_sum = 0;
    uint32_t min_bits = UINT32_MAX;
    uint32_t max_bits = 0;
  };

  void FlushPendingBins() {
    for (size_t index = 0; PendingBin& bin : pending_bins_) {
      const uint64_t count_and_sum = std::exchange(bin.count_and_sum, 0);
      bins_[index++ / kCopyCount].Add(
          {count_and_sum >> kSumBits, count_and_sum % (uint64_t{1} << kSumBits),
           std::exchange(bin.squared_sum, 0), bin.min_bits, bin.max_bits});
    }
    pending_count_ = 0;
  }

  std::vector<Bin> bins_{kBinCount};
  std::vector<PendingBin> pending_bins_{kBinCount * kCopyCount};
  size_t pending_count_ = 0;
};

void AddBins(const ValueBins& messages, std::span<Bin> bins) {
  for (const proto::ingest::ValueBin& bin : messages) {
    bins[bin.min_bits() >> kMantissaBits].Add(
        {bin.count(), bin.sum(), Uint128{bin.squared_sum_high()} << 64 | bin.squared_sum_low(),
         bin.min_bits(), bin.max_bits()});
  }
}

ValueBins EncodeBins(std::span<const Bin> bins) {
  ValueBins messages;
  for (const Bin& bin : bins) {
    if (bin.count == 0) continue;
    proto::ingest::ValueBin& message = *messages.Add();
    message.set_count(bin.count);
    message.set_sum(bin.sum);
    message.set_squared_sum_low(static_cast<uint64_t>(bin.squared_sum));
    message.set_squared_sum_high(static_cast<uint64_t>(bin.squared_sum >> 64));
    message.set_min_bits(bin.min_bits);
    message.set_max_bits(bin.max_bits);
  }
  return messages;
}

// The bins [first, last] among bins in ascending order. Gaps are measured from [low, high], the
// range of those that continue the distribution. A scattered value does not widen that range, or
// else each outlier would excuse the next larger one.
struct BinRange {
  size_t first;
  size_t last;
  double low;
  double high;
};

// Extends `range` within [min_index, max_index] up to the next gap on either side.
BinRange ExtendToGaps(std::span<const Bin> bins, BinRange range, size_t min_index,
                      size_t max_index) {
  auto& [first, last, low, high] = range;
  while (first > min_index || last < max_index) {
    const double low_gap = first > min_index ? low - bins[first - 1].GetMax() : INFINITY;
    const double high_gap = last < max_index ? bins[last + 1].GetMin() - high : INFINITY;
    // While all values are equal, there is no scale to judge a gap by.
    if (high > low && std::min(low_gap, high_gap) > kMinOutlierGap * (high - low)) break;
    const Bin& neighbor = bins[low_gap < high_gap ? first : last];
    const Bin& bin = bins[low_gap < high_gap ? --first : ++last];
    if (high == low || (bin.count >= kMinTailBinCount && bin.count <= neighbor.count)) {
      low = std::min<double>(low, bin.GetMin());
      high = std::max<double>(high, bin.GetMax());
    }
  }
  return range;
}

uint64_t CountBinnedValues(std::span<const Bin> bins) {
  uint64_t value_count = 0;
  for (const Bin& bin : bins) value_count += bin.count;
  return value_count;
}

bool IsConstantBin(const Bin& bin, double scale) { return bin.GetMax() - bin.GetMin() <= scale; }

// Returns whether `bins` hold more than one constant and a few stray values, whose range is no
// scale.
bool HasValueScale(std::span<const Bin> bins) {
  constexpr double kMaxStrayShare = 0.005;
  const Bin& mode = *std::ranges::max_element(bins, {}, &Bin::count);
  const uint64_t value_count = CountBinnedValues(bins);
  auto varied_count = static_cast<double>(value_count - mode.count);
  // A value adds at most the squared width of its bin to the squared deviations.
  if (const double width = mode.GetMax() - mode.GetMin(); width > 0)
    varied_count += mode.ComputeMoments().squared_deviation_sum / (width * width);
  return varied_count > std::max(kMaxStrayShare * static_cast<double>(value_count), 1.0);
}

// Returns the bins of the smallest magnitudes that leave out little but distant constants. Codes
// are chosen to be large, so this finds them however many values they replace.
std::span<const Bin> RemoveCodeBins(std::span<const Bin> bins) {
  const auto tail_count = kMaxOutlierShare * static_cast<double>(CountBinnedValues(bins));
  const auto get_magnitude = [](const Bin& bin) { return std::max(-bin.GetMin(), bin.GetMax()); };
  std::span<const Bin> result = bins;
  for (std::span<const Bin> kept = bins; kept.size() > 1;) {
    kept = kept.subspan(get_magnitude(kept.front()) > get_magnitude(kept.back()) ? 1 : 0,
                        kept.size() - 1);
    const double low = kept.front().GetMin();
    const double high = kept.back().GetMax();
    if (!HasValueScale(kept) || static_cast<double>(CountBinnedValues(kept)) <= tail_count) break;
    // Values up to 1 are the ends of a normalized scale, however small the others are.
    const double min_gap = std::max(kMinOutlierGap * std::max({high - low, high, -low}), 1.0);
    uint64_t scattered_count = 0;
    const bool is_separated = std::ranges::all_of(bins, [&](const Bin& bin) {
      const double gap = std::max(bin.GetMin() - high, low - bin.GetMax());
      if (gap > 0 && !IsConstantBin(bin, high - low)) scattered_count += bin.count;
      return gap <= 0 || gap > std::max(min_gap, kMinCodeGap * (high - low));
    });
    if (is_separated && static_cast<double>(scattered_count) <= tail_count) result = kept;
  }
  return result;
}

// Returns the bins that are not empty, in ascending order.
std::vector<Bin> DecodeBins(const ValueBins& messages) {
  std::vector<Bin> bins(kBinCount);
  AddBins(messages, bins);
  std::erase_if(bins, [](const Bin& bin) { return bin.count == 0; });
  RequireValid(!bins.empty(), kIngestSubject, "value count");
  std::ranges::stable_sort(bins, {}, &Bin::GetMin);
  return bins;
}

}  // namespace

proto::ingest::Totals CountValues(Objective objective, bool has_rating_weights,
                                  const RatingGroup& group) {
  const uint32_t value_mask = has_rating_weights ? ~kWeightCodeMask : UINT32_MAX;
  ValueCounter counter;
  uint64_t small_value_count = 0;
  std::array<float, ValueCounter::kChunkSize> chunk;
  size_t size = 0;
  const auto count_chunk = [&] {
    const std::span values(chunk.data(), std::exchange(size, 0));
    if (!has_rating_weights)
      small_value_count +=
          std::ranges::count_if(values, [](float value) { return IsSmallValue(value); });
    GetDefinition(objective).ToStoredValues(values);
    counter.AddValues(values);
  };
  for (const uint32_t user : group.active_users) {
    for (std::span ratings = group.training.GetRatings(user); !ratings.empty();) {
      const size_t count = std::min(ratings.size(), chunk.size() - size);
      std::ranges::transform(ratings.first(count), &chunk[size], [=](ItemValue rating) {
        return std::bit_cast<float>(std::bit_cast<uint32_t>(rating.value) & value_mask);
      });
      ratings = ratings.subspan(count);
      size += count;
      if (size == chunk.size()) count_chunk();
    }
  }
  count_chunk();
  proto::ingest::Totals totals;
  totals.set_small_value_count(small_value_count);
  *totals.mutable_value_bins() = EncodeBins(counter.GetBins());
  return totals;
}

void MergeValueBins(const ValueBins& bins, ValueBins& sum) {
  if (bins.empty()) return;
  std::vector<Bin> merged(kBinCount);
  AddBins(sum, merged);
  AddBins(bins, merged);
  sum = EncodeBins(merged);
}

ValueClusters FindValueClusters(const ValueBins& messages) {
  const std::vector<Bin> bins = DecodeBins(messages);
  const size_t max_index = bins.size() - 1;
  const std::span<const Bin> values = RemoveCodeBins(bins);
  const auto tail_count =
      static_cast<uint64_t>(kMaxOutlierShare * static_cast<double>(CountBinnedValues(values)));
  size_t first = values.data() - bins.data();
  size_t last = first + values.size() - 1;
  for (uint64_t count = 0; (count += bins[first].count) <= tail_count;) ++first;
  for (uint64_t count = 0; (count += bins[last].count) <= tail_count;) --last;
  const BinRange main =
      ExtendToGaps(bins, {first, last, bins[first].GetMin(), bins[last].GetMax()}, 0, max_index);
  ValueClusters clusters{.main = {bins[main.first].GetMin(), bins[main.last].GetMax()}};
  const auto add_cluster = [&](size_t first_bin, size_t last_bin) {
    const auto members = std::span(bins).subspan(first_bin, last_bin + 1 - first_bin);
    clusters.distant.push_back({{members.front().GetMin(), members.back().GetMax()},
                                CountBinnedValues(members) > tail_count,
                                std::ranges::all_of(members, [&](const Bin& bin) {
                                  return IsConstantBin(bin, clusters.main.max - clusters.main.min);
                                })});
  };
  for (BinRange range = main; range.first > 0;) {
    const size_t nearest = --range.first;
    if (bins[nearest].count >= kMinTailBinCount) range.low = bins[nearest].GetMin();
    range = ExtendToGaps(bins, range, 0, main.last);
    add_cluster(range.first, nearest);
  }
  for (BinRange range = main; range.last < max_index;) {
    const size_t nearest = ++range.last;
    if (bins[nearest].count >= kMinTailBinCount) range.high = bins[nearest].GetMax();
    range = ExtendToGaps(bins, range, main.first, max_index);
    add_cluster(nearest, range.last);
  }
  return clusters;
}

void SummarizeValues(const ValueBins& messages, ValueRange inliers, Objective objective,
                     DatasetSummary& summary) {
  const std::vector<Bin> bins = DecodeBins(messages);
  RequireValid(CountBinnedValues(bins) == summary.training_count, kIngestSubject, "value count");
  summary.min_value = std::max(inliers.min, bins.front().GetMin());
  summary.max_value = std::min(inliers.max, bins.back().GetMax());
  Moments moments;
  for (const Bin& bin : bins) {
    const float clipped = std::clamp(bin.GetMin(), summary.min_value, summary.max_value);
    if (clipped == bin.GetMin()) {
      Moments bin_moments = bin.ComputeMoments();
      if (GetTraits(objective).has_dislikes && bin.GetMax() < 0) {
        bin_moments.mean = -bin_moments.mean;
        summary.dislike_count += bin.count;
      }
      moments.Add(bin_moments);
    } else {
      moments.Add({static_cast<double>(bin.count), clipped, 0});
      summary.clipped_value_count += bin.count;
    }
  }
  summary.value_mean = moments.mean;
  summary.value_stddev = std::sqrt(moments.squared_deviation_sum / moments.count);
  if (summary.clipped_value_count == 0) return;
  const float lowest = bins.front().GetMin();
  const float highest = bins.back().GetMax();
  summary.farthest_clipped_value =
      summary.min_value - lowest > highest - summary.max_value ? lowest : highest;
}

}  // namespace dsgd::shuffle
