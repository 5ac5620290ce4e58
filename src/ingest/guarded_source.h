// Opens an input whose listing is subject to the memory limit of the process.
#pragma once

#include "ingest/memory_guard.h"
#include "io/input_source.h"

namespace dsgd {

// As OpenInputSource. ListSplits throws kResourceExhausted if the input has too many files.
inline std::shared_ptr<const InputSource> OpenGuardedSource(const InputOptions& options,
                                                            Objective objective,
                                                            const AllowedRoots& roots) {
  // The margin is for the readers' buffers.
  return OpenInputSource(options, objective, roots, [](uint64_t listing_bytes) {
    CheckProcessLimit(listing_bytes + kProcessBaseBytes);
  });
}

}  // namespace dsgd
