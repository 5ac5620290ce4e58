#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "io/factor_source.h"
#include "model/shard.h"

namespace dsgd {

// Visits the rows [first_row, end_row) of one side of `shard`, as FactorSource::ScanPart does.
inline void ScanShardRows(const Shard& shard, Side side, size_t first_row, size_t end_row,
                          const BatchVisitor& visit) {
  constexpr size_t kScanRowCount = 512;
  std::vector<float> features;
  std::vector<float> biases;
  std::vector<float> trend_scales;
  for (size_t first = first_row; first < end_row; first += kScanRowCount) {
    biases.resize(std::min(kScanRowCount, end_row - first));
    features.resize(biases.size() * shard.header.rank);
    shard.ReadFactors(side, first, features, biases);
    if (side == Side::kItems) trend_scales = shard.ReadTrendScales(first, biases.size());
    visit({&shard.GetTable(side).ids, first, features, biases, trend_scales});
  }
}

}  // namespace dsgd
