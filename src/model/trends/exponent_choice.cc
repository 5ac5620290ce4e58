#include "model/trends/exponent_choice.h"

#include <cmath>
#include <utility>

#include "base/error.h"

namespace dsgd {

void CheckTrendExponent(const TrainingOptions& options, bool has_end) {
  if (options.trend_exponent.value_or(0) == 0 || has_end) return;
  throw Error(ErrorCode::kInvalidArgument,
              "trend_exponent is {}, but a trend needs the end of the log: set --time-column, and "
              "--until or --validation-after",
              *options.trend_exponent);
}

std::vector<double> ListTrendExponents(const TrainingOptions& options,
                                       const DatasetSummary& summary) {
  if (options.trend_exponent.value_or(0) > 0) return {0, *options.trend_exponent};
  if (options.trend_exponent || !summary.has_trends || !summary.has_validation_time) return {0};
  return {0, 0.25, 0.375, 0.5, 1};
}

int ChooseTrendExponent(std::span<const std::vector<float>> ndcgs) {
  int best_index = 0;
  double best_gain = 0;
  for (int index = 1; std::cmp_less(index, ndcgs.size()); ++index) {
    double sum = 0;
    double squared_sum = 0;
    for (size_t user = 0; user < ndcgs[0].size(); ++user) {
      const double difference = ndcgs[index][user] - ndcgs[0][user];
      sum += difference;
      squared_sum += difference * difference;
    }
    if (const double gain = sum - std::sqrt(squared_sum); gain > best_gain) {
      best_gain = gain;
      best_index = index;
    }
  }
  return best_index;
}

}  // namespace dsgd
