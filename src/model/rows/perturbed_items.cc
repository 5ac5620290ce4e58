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

namespace dsgd {
namespace {

namespace schema = proto::model;

float ComputeNorm(std::span<const float> factors) {
  return std::sqrt(std::inner_product(factors.begin(), factors.end(), factors.begin(), 0.0F));
}

// Returns a triangle wave with the period 1, the mean 0 and the variance 1 / 3.
float ComputeWave(float phase) { return std::abs(4 * (phase - std::floor(phase)) - 2) - 1; }

// Returns the transform after which the Gramian is about the identity.
std::vector<float> CreateWhitening(const RowLayout& layout, const schema::Schedule& schedule) {
  // It limits the gain of a dimension that the initial model does not use.
  constexpr double kRelativeRidge = 0.02;
  const auto& spectrum = schedule.spectrum();
  std::vector<float> transform(schedule.item_transform().begin(), schedule.item_transform().end());
  if (std::cmp_not_equal(spectrum.size(), layout.rank) ||
      transform.size() != size_t{layout.padded_rank} * layout.padded_rank) {
    throw Error(ErrorCode::kCorruption, "the pass has no basis for rank {}", layout.rank);
  }
  const double mean = std::accumulate(spectrum.begin(), spectrum.end(), 0.0) / layout.rank;
  for (size_t row = 0; row < layout.rank; ++row) {
    for (size_t k = 0; k < layout.rank; ++k) {
      const double variance = spectrum[static_cast<int>(k)] / mean + kRelativeRidge;
      transform[row * layout.padded_rank + k] *= static_cast<float>(1 / std::sqrt(variance));
    }
  }
  return transform;
}

// Returns a transform that gives a row of norm 1 factors of variance 1.
std::vector<float> DrawProjection(const RowLayout& layout, uint64_t key) {
  std::vector<float> transform(size_t{layout.padded_rank} * layout.padded_rank);
  for (size_t row = 0; row < layout.rank; ++row) {
    DrawFactors(HashCounter(key, row), layout.rank, std::sqrt(static_cast<float>(layout.rank)),
                &transform[row * layout.padded_rank]);
  }
  return transform;
}

}  // namespace

void PerturbItems(const TrainingOptions& options, const StripeData& stripe,
                  const schema::Schedule& schedule, Buffer& items) {
  // The norm of the features, relative to that of the direction.
  constexpr float kFeatureNorm = 1.2F;
  // Periods per radian. The features of two items have the correlation 1 / 2 at a cosine of 0.83.
  constexpr float kFrequency = 0.32F;
  // A new item's random row only has to separate a new market from the others.
  constexpr float kNewItemNorm = 0.3F;
  const RowLayout layout(options.rank);
  TransformRows(layout, kSolverRangeSide, CreateWhitening(layout, schedule), items);
  // Each night of a chain has the same seed, but other features.
  const uint64_t key = HashCounter(options.seed, std::bit_cast<uint64_t>(schedule.spectrum(0)));
  Buffer projected_items = Buffer::CopyFrom(items.AsText());
  TransformRows(layout, kSolverRangeSide, DrawProjection(layout, key), projected_items);
  std::vector<float> phases(layout.rank);
  DrawFactors(HashCounter(key, layout.rank), layout.rank,
              std::sqrt(static_cast<float>(layout.rank) / 12), phases.data());
  const float amplitude = kFeatureNorm * std::sqrt(3 / static_cast<float>(layout.rank));

  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  std::vector<float> factors(layout.padded_rank);
  std::vector<float> projected(layout.padded_rank);
  for (size_t item = 0; item < ids.size(); ++item) {
    if (counts[item] == 0) continue;
    std::byte* const row = items.mutable_data() + item * layout.row_bytes;
    UnpackFactors(layout, row, factors.data());
    float target_norm = std::sqrt(std::sqrt(std::sqrt(static_cast<float>(counts[item]))));
    if (const float norm = ComputeNorm(factors); norm > 0) {
      UnpackFactors(layout, projected_items.data() + item * layout.row_bytes, projected.data(),
                    kFrequency / norm);
      for (size_t k = 0; k < layout.rank; ++k)
        factors[k] = factors[k] / norm + amplitude * ComputeWave(projected[k] + phases[k]);
    } else {
      DrawFactors(ids[item].ComputeHash(key), layout.rank, 1, factors.data());
      target_norm *= kNewItemNorm;
    }
    const float scale = target_norm / std::max(ComputeNorm(factors), 1e-6F);
    for (float& factor : factors) factor *= scale;
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  }
}

}  // namespace dsgd
