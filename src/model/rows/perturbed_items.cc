#include "model/rows/perturbed_items.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "base/id.h"
#include "model/kernel/solver.h"
#include "model/rows/initial_rows.h"
#include "model/rows/row_math.h"
#include "model/rows/row_transform.h"
#include "scoring/score.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

float ComputeNorm(std::span<const float> factors) {
  return std::sqrt(ComputeDot(factors, factors));
}

// Returns a triangle wave with the period 1, the mean 0 and the variance 1 / 3.
float ComputeWave(float phase) {
  constexpr float kRoundingAddend = 0x1.8p23F;  // Unlike std::round, it is vectorized.
  return 1 - 4 * std::abs(phase - ((phase + kRoundingAddend) - kRoundingAddend));
}

// Adds the waves to a row that has the norm 1 after it is multiplied by `inverse_norm`. The inner
// loop has a constant length, so the compiler vectorizes it.
void AddWaves(size_t padded_rank, const float* __restrict periods, const float* __restrict phases,
              float inverse_norm, float amplitude, float* __restrict factors) {
  for (size_t first = 0; first < padded_rank; first += kGroupSize) {
    for (size_t lane = 0; lane < kGroupSize; ++lane) {
      const size_t k = first + lane;
      factors[k] = factors[k] * inverse_norm +
                   amplitude * ComputeWave(periods[k] * inverse_norm + phases[k]);
    }
  }
}

// Returns the transform after which the Gramian is about `mean_variance` times the identity.
std::vector<float> CreateWhitening(const RowLayout& layout, const schema::Schedule& schedule,
                                   double mean_variance) {
  // It limits the gain of a dimension that the initial model does not use.
  constexpr double kRelativeRidge = 0.02;
  std::vector<float> transform(schedule.item_transform().begin(), schedule.item_transform().end());
  for (size_t row = 0; row < layout.rank; ++row) {
    for (size_t k = 0; k < layout.rank; ++k) {
      const double variance = schedule.spectrum(static_cast<int>(k)) / mean_variance;
      transform[row * layout.padded_rank + k] *=
          static_cast<float>(1 / std::sqrt(variance + kRelativeRidge));
    }
  }
  return transform;
}

// Random features of a direction: a wave along each of `rank` random axes.
struct RandomFeatures {
  RandomFeatures(const RowLayout& layout, uint64_t key)
      : projection(size_t{layout.padded_rank} * layout.padded_rank),
        phases(layout.padded_rank, 0.25F) {
    // Periods per radian. The features of two items have the correlation 1 / 2 at a cosine of 0.83.
    constexpr float kFrequency = 0.32F;
    const auto rank = static_cast<float>(layout.rank);
    for (size_t row = 0; row < layout.rank; ++row) {
      DrawFactors(HashCounter(key, row), layout.rank, kFrequency * std::sqrt(rank),
                  &projection[row * layout.padded_rank]);
    }
    DrawFactors(HashCounter(key, layout.rank), layout.rank, std::sqrt(rank / 12), phases.data());
  }

  std::vector<float> projection;  // Turns a row of norm 1 into periods.
  std::vector<float> phases;      // Uniform over one period. The wave of the padding is 0.
};

// Returns the norm of the features, relative to that of the direction. A flat `spectrum` shows that
// tastes compete for the dimensions. With a steep one, the weak dimensions have little to lose.
float GetFeatureNorm(std::span<const double> spectrum, uint32_t epoch_count) {
  const double max_norm = 0.6 + 0.2 * epoch_count;
  constexpr double kNormPerQuartileRatio = 2;
  const double quartile_ratio = spectrum[spectrum.size() * 3 / 4] / spectrum[spectrum.size() / 4];
  return static_cast<float>(std::min(kNormPerQuartileRatio * quartile_ratio, max_norm));
}

}  // namespace

double GetTasteCompetition(const DatasetSummary& summary) {
  constexpr double kNeutralPairCount = 8e7;
  constexpr double kMaxFactor = 1.8;
  return std::clamp(std::sqrt(static_cast<double>(summary.training_count) / kNeutralPairCount), 1.0,
                    kMaxFactor);
}

void PerturbItems(const TrainingOptions& options, const StripeData& stripe,
                  const DatasetSummary& summary, const schema::Schedule& schedule, Buffer& items) {
  const RowLayout layout(options.rank);
  const std::span<const double> spectrum = schedule.spectrum();
  if (spectrum.size() != layout.rank ||
      std::cmp_not_equal(schedule.item_transform_size(), layout.padded_rank * layout.padded_rank)) {
    throw Error(ErrorCode::kCorruption, "the pass has no basis for rank {}", layout.rank);
  }
  const double trace = std::accumulate(spectrum.begin(), spectrum.end(), 0.0);
  TransformRows(layout, kSolverRangeSide, CreateWhitening(layout, schedule, trace / layout.rank),
                items);
  // Each night of a chain has the same seed, but other features.
  const uint64_t key = HashCounter(options.seed, std::bit_cast<uint64_t>(spectrum[0]));
  const RandomFeatures features(layout, key);
  const float amplitude =
      GetFeatureNorm(spectrum, schedule.epochs_planned()) *
      static_cast<float>(GetTasteCompetition(summary) * std::sqrt(3.0 / layout.rank));
  // A new item's random row only has to separate a new market from the others.
  constexpr double kNewItemNormShare = 0.09;
  const auto new_item_norm = static_cast<float>(
      kNewItemNormShare * std::sqrt(trace / static_cast<double>(summary.item_count)));

  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  std::vector<float> factors(layout.padded_rank);
  VisitTransformedRows(layout, features.projection, items, [&](size_t item, const float* periods) {
    if (counts[item] == 0) return;
    const size_t offset = item * layout.row_bytes;
    UnpackFactors(layout, items.data() + offset, factors.data());
    float norm = ComputeNorm(factors);
    if (norm > 0) {
      AddWaves(layout.padded_rank, periods, features.phases.data(), 1 / norm, amplitude,
               factors.data());
    } else {
      DrawFactors(ids[item].ComputeHash(key), layout.rank, 1, factors.data());
      norm = new_item_norm;
    }
    // The root lets rising items and small markets catch up with the hits.
    const float scale = std::sqrt(norm) / std::max(ComputeNorm(factors), 1e-6F);
    for (size_t first = 0; first < factors.size(); first += kGroupSize) {
      for (float& factor : std::span(factors).subspan(first).first<kGroupSize>()) factor *= scale;
    }
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, items.mutable_data() + offset);
  });
}

}  // namespace dsgd
