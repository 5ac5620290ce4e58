// The first epoch of a short schedule, which reads random items
// (journal/design/user-epoch-bytes.md).
//
// Any rows without correlations serve as those, so an item becomes a sketch: one run of
// kSketchSize factors of equal magnitude, and zeros. Its code has 16 bits: the signs, and above
// them the index of the run. Random items predict nothing, so every residual is taken to be the
// preference, and a user is a weighted sum of its items.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "model/epochs/users/queued_play.h"
#include "model/kernel/solver.h"

namespace dsgd {

inline constexpr uint32_t kSketchSize = 8;
// Until FinishSketchedUsers, a user's factors are sums of weights times this.
inline constexpr float kSketchWeightScale = 32;

inline bool HasSketchedItems(const SolverParameters& parameters) {
  return parameters.sketch_norm > 0;
}

// An item's sketch depends only on its factors, so equal seeds give equal sketches in every job.
void ReplaceItemsBySketches(const SolverParameters& parameters, std::span<std::byte> item_rows);

// Returns the codes of `item_rows`, which are sketches. That is their packed form.
Buffer PackSketches(const SolverParameters& parameters, std::span<const std::byte> item_rows);
// Both throw kCorruption.
Buffer SelectPackedSketches(const Buffer& packed, std::span<const uint32_t> indices);
std::vector<uint32_t> UnpackSketches(const SolverParameters& parameters, const Buffer& packed,
                                     size_t row_count);

// Adds the plays of a bucket to its `user_rows`, which start the epoch as zeros, and meanwhile
// fetches `next_rows` into the cache. Returns the plays' error. Sums of such errors are exact.
double AddSketches(const SolverParameters& parameters, PlayPages plays,
                   std::span<std::byte> user_rows, std::span<const std::byte> next_rows);

// Turns the sums into ordinary rows.
void FinishSketchedUsers(const SolverParameters& parameters, std::span<std::byte> user_rows);

}  // namespace dsgd
