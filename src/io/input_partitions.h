// Divides a listing into the partitions that a later job may take from a cache.
#pragma once

#include <cstddef>

#include "io/input_source.h"

namespace dsgd {

inline constexpr size_t kMaxPartitionCount = 1024;

// Sets listing.partitions and the partition of each split. The files of one input with one value of
// the time key are a partition, as is a generated day. Without such a key, each directory below the
// input is one, and each file directly in it. Parent directories, and then days of modification,
// replace those if there are more than kMaxPartitionCount.
//
// A split has no partition if its file has no version, or if it is of generated pairs.
void AssignPartitions(const InputOptions& options, Objective objective, InputListing& listing);

}  // namespace dsgd
