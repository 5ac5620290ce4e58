#pragma once

#include <cstddef>

namespace dsgd {

// Each task holds one shard in memory and occupies one thread.
inline constexpr size_t kMaxTransferTasksPerWorker = 4;

// A worker's tasks may take so much in total even beside a job that uses its whole memory limit.
inline constexpr size_t kUnmeasuredTransferBytes = 16 << 20;

// An import commits its model.json in one transaction of the meta store, which holds 8 MiB.
inline constexpr size_t kMaxImportedManifestBytes = 7 << 20;

}  // namespace dsgd
