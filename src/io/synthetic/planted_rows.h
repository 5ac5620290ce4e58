// The ids of a synthetic data set, and the values that its planted factors give.
#pragma once

#include <cstdint>
#include <span>

#include "io/synthetic/synthetic_spec.h"

namespace dsgd {

// `key` is the data set's random key, and `user` an index.
uint64_t GetPlantedUserId(uint64_t key, uint64_t user);

// Writes the user's value for each of `items`, and replaces those indices by their ids.
void ComputePlantedRatings(const SyntheticSpec& spec, uint64_t key, uint64_t user, uint64_t cluster,
                           std::span<uint64_t> items, float* values);

}  // namespace dsgd
