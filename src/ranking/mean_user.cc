#include "ranking/mean_user.h"

#include <functional>
#include <vector>

namespace dsgd {
namespace {

// Stripes are random samples of the users, so the first few give the mean closely enough.
constexpr uint64_t kMeanUserSampleSize = 10000;

}  // namespace

FactorRow ComputeMeanUser(const FactorSource& model) {
  const size_t rank = model.GetInfo().rank;
  std::vector<double> sums(rank + 1);
  uint64_t row_count = 0;
  for (uint32_t part = 0; part < model.GetPartCount() && row_count < kMeanUserSampleSize; ++part) {
    model.ScanPart(Side::kUsers, part, {}, [&](const FactorBatch& batch) {
      for (size_t row = 0; row < batch.size(); ++row) {
        if (IsZeroRow(batch.GetFeatures(row), batch.biases[row])) continue;
        std::ranges::transform(batch.GetFeatures(row), sums, sums.begin(), std::plus());
        sums[rank] += batch.biases[row];
        ++row_count;
      }
    });
  }
  for (double& sum : sums) sum /= static_cast<double>(std::max<uint64_t>(row_count, 1));
  return {{sums.begin(), sums.end() - 1}, static_cast<float>(sums[rank])};
}

}  // namespace dsgd
