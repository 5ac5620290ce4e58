#include "model/schedule/mean_item.h"

#include <vector>

#include "model/rows/row_math.h"
#include "model/schedule/statistics.h"

namespace dsgd {
namespace {

// The mean's factors are far below 1, so they are scaled up for the fixed-point sum.
constexpr double kMeanItemScale = 1 << 20;

}  // namespace

void SumMeanItem(const RowLayout& layout, const DatasetSummary& summary, const StripeData& stripe,
                 const Buffer& item_rows, proto::model::Statistics& statistics) {
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  std::vector<double> sums(layout.padded_rank);
  for (size_t item = 0; item < counts.size(); ++item) {
    AddFactors(layout, item_rows.data() + item * layout.row_bytes, sums.data(),
               static_cast<float>(counts[item]));
  }
  sums.resize(layout.rank);
  const double scale = kMeanItemScale / static_cast<double>(summary.training_count);
  for (const double sum : sums) statistics.add_mean_item_sums(ToFixedPoint(sum * scale));
}

void RecordMeanItem(const proto::model::Statistics& statistics, proto::model::Schedule& schedule) {
  schedule.clear_mean_item();
  for (const int64_t sum : statistics.mean_item_sums()) {
    schedule.add_mean_item(FromFixedPoint(sum) / kMeanItemScale);
  }
}

}  // namespace dsgd
