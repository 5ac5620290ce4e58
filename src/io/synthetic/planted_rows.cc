#include "io/synthetic/planted_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>

#include "base/simd_targets.h"
#include "io/synthetic/random_streams.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "io/synthetic/planted_rows.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

constexpr uint64_t kUserIdStride = 37;
constexpr uint64_t kItemIdStride = 11;

constexpr size_t kBatchSize = 16;  // Whole vectors.

constexpr int kSignalRank = 8;
constexpr float kMeanRating = 3.5F;
constexpr float kBiasDeviation = 0.3F;
constexpr float kSignalDeviation = 0.7F;

// Returns a nearly normal value with mean 0 and variance 1: a sum of four uniform values.
float ToNormal(uint64_t bits) {
  const auto sum = static_cast<int>((bits & 0xffff) + (bits >> 16 & 0xffff) +
                                    (bits >> 32 & 0xffff) + (bits >> 48));
  return static_cast<float>(sum - 2 * 0xffff) * (1.7320508F / 65536);
}

// A user, an item or a cluster centroid.
struct PlantedRow {
  // Each factor is a uniform odd integer in [-255, 255].
  static constexpr float kFactorVariance = 21845;

  PlantedRow(uint64_t key, RandomStream stream, uint64_t index)
      : factor_bits(GetRandomBits(key, stream, index)), other_bits(MixBits(factor_bits)) {}

  int GetFactor(int index) const {
    return 2 * static_cast<int>(factor_bits >> 8 * index & 255) - 255;
  }
  float GetBias() const { return kBiasDeviation * ToNormal(other_bits); }
  // Ids increase with the index, with random gaps.
  uint64_t GetId(uint64_t index, uint64_t stride) const {
    return 1 + index * stride + ((other_bits & 0xffffff) * stride >> 24);
  }

  // The signs of 128 further factors.
  std::array<uint64_t, 2> GetSigns() const {
    return {HashCounter(factor_bits, 0), HashCounter(factor_bits, 1)};
  }

  uint64_t factor_bits;
  uint64_t other_bits;
};

// Returns the product of dimensions 8 to 127, with variance 1. Each octave of them has an equal
// share.
float MultiplyWeakFactors(const std::array<uint64_t, 2>& left,
                          const std::array<uint64_t, 2>& right) {
  float product = 0;
#pragma GCC unroll 4
  for (int first = 8; first <= 64; first *= 2) {
    const uint64_t differences = first == 64
                                     ? left[1] ^ right[1]
                                     : (left[0] ^ right[0]) >> first & ((uint64_t{1} << first) - 1);
    product += static_cast<float>(first - 2 * std::popcount(differences)) /
               std::sqrt(static_cast<float>(4 * first));
  }
  return product;
}

// A user's noise-free rating of any item. Half of the variance comes from the user's cluster.
class UserTaste {
 public:
  UserTaste(const PlantedRow& user, const PlantedRow& centroid)
      : offset_(kMeanRating + user.GetBias()), signs_(user.GetSigns()) {
    for (int index = 0; index < kSignalRank; ++index) {
      factors_[index] = user.GetFactor(index) + centroid.GetFactor(index);
    }
  }

  float ComputeScore(const PlantedRow& item, bool has_spectrum) const {
    static_assert(2 * kSignalRank == 4 * 4);
    constexpr float kScale = kSignalDeviation / (4 * PlantedRow::kFactorVariance);
    int product = 0;
#pragma GCC unroll 8
    for (int index = 0; index < kSignalRank; ++index) {
      product += factors_[index] * item.GetFactor(index);
    }
    float signal = kScale * static_cast<float>(product);
    if (has_spectrum) {
      signal = (signal + kSignalDeviation * MultiplyWeakFactors(signs_, item.GetSigns())) /
               std::numbers::sqrt2_v<float>;
    }
    return offset_ + item.GetBias() + signal;
  }

 private:
  float offset_;
  std::array<uint64_t, 2> signs_;
  std::array<int, kSignalRank> factors_;
};

float ComputePlayCount(float score, uint64_t noise_bits) {
  const double count = 1 + 0.2 * score * score * ToHeavyTailed(noise_bits);  // Below 2^31.
  return static_cast<float>(std::min(static_cast<int>(count), 10'000));
}

// Ratings are multiples of 0.01, so that they are short in CSV. They are not clipped.
float ComputeRating(float score, float noise, uint64_t noise_bits) {
  const float hundredths = 100 * (score + noise * ToNormal(noise_bits));
  return static_cast<float>(static_cast<int>(hundredths + std::copysign(0.5F, hundredths))) / 100;
}

// The compiler vectorizes the loop for each instruction set and each combination of its flags.
HWY_FLATTEN void ComputeRatingsOnTarget(const SyntheticSpec& spec, uint64_t key, uint64_t user,
                                        uint64_t cluster, std::span<uint64_t> items,
                                        float* values) {
  const UserTaste taste(PlantedRow(key, RandomStream::kUser, user),
                        PlantedRow(key, RandomStream::kCentroid, cluster));
  const uint64_t noise_key = GetRandomBits(key, RandomStream::kNoise, user);
  const auto compute_all = [&](bool has_spectrum, bool has_play_counts) HWY_ATTR {
    const auto noise = static_cast<float>(spec.noise);
    for (size_t first = 0; first < items.size(); first += kBatchSize) {
      const size_t count = std::min(kBatchSize, items.size() - first);
      std::array<uint64_t, kBatchSize> batch{};
      std::array<float, kBatchSize> batch_values;
      std::copy_n(&items[first], count, batch.begin());
      for (size_t index = 0; index < kBatchSize; ++index) {
        const PlantedRow row(key, RandomStream::kItem, batch[index]);
        const float score = taste.ComputeScore(row, has_spectrum);
        const uint64_t noise_bits = HashCounter(noise_key, batch[index]);
        batch_values[index] = has_play_counts ? ComputePlayCount(score, noise_bits)
                                              : ComputeRating(score, noise, noise_bits);
        batch[index] = row.GetId(batch[index], kItemIdStride);
      }
      std::copy_n(batch.begin(), count, &items[first]);
      std::copy_n(batch_values.begin(), count, values + first);
    }
  };
  const auto compute_shape = [&](bool has_spectrum) HWY_ATTR {
    spec.HasPlayCounts() ? compute_all(has_spectrum, true) : compute_all(has_spectrum, false);
  };
  spec.shape == SyntheticShape::kSpectrum ? compute_shape(true) : compute_shape(false);
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(ComputeRatingsOnTarget);

uint64_t GetPlantedUserId(uint64_t key, uint64_t user) {
  return HWY_NAMESPACE::PlantedRow(key, RandomStream::kUser, user)
      .GetId(user, HWY_NAMESPACE::kUserIdStride);
}

void ComputePlantedRatings(const SyntheticSpec& spec, uint64_t key, uint64_t user, uint64_t cluster,
                           std::span<uint64_t> items, float* values) {
  HWY_DYNAMIC_DISPATCH(ComputeRatingsOnTarget)(spec, key, user, cluster, items, values);
}

}  // namespace dsgd
#endif
