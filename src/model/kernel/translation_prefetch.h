// Loads the TLB ahead of the prefetches of whole rows (journal/solver-kernel.md).
//
// A prefetch that misses the TLB does not retire before its page walk ends, so the walks of
// prefetches that are spread between updates run one at a time. Those of a burst overlap.
#pragma once

#include <cstddef>
#include <span>

#include "model/blocks/block_entry.h"

namespace dsgd {

inline constexpr size_t kTranslationBurstSize = 128;  // In entries.

// A jump entry prefetches an invalid address, which has no effect.
template <bool kIsForWriting>
[[gnu::always_inline]] inline void PrefetchUserTranslations(std::span<const BlockEntry> entries,
                                                            const std::byte* user_rows,
                                                            size_t row_bytes) {
#pragma GCC unroll 8
  for (const BlockEntry& entry : entries) {
    __builtin_prefetch(user_rows + entry.GetUser() * row_bytes, kIsForWriting ? 1 : 0,
                       /*locality=*/2);
  }
}

}  // namespace dsgd
