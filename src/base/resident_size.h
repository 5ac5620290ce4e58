#pragma once

#include <cstdint>

namespace dsgd {

// Returns the resident set size of this process.
uint64_t GetResidentBytes();

}  // namespace dsgd
