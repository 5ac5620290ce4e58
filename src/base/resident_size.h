#pragma once

#include <cstdint>

namespace dsgd {

// Returns the resident set size of this process.
uint64_t GetResidentBytes();
// As above, without the pages of files, which the kernel can reclaim.
uint64_t GetPrivateResidentBytes();

}  // namespace dsgd
