#include "model/core/core_training.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/proto.h"
#include "model/rows/row_array.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/schedule.h"

namespace dsgd {
namespace {

// Every worker receives the head, so its factors are rounded to this share of their root mean
// square, or finer. They then take about 5 bits each.
constexpr float kHeadSpacing = 0.25F;

std::string EncodeHeadRows(const RowLayout& layout, size_t item_count,
                           const std::vector<StripeRows>& columns) {
  Buffer rows = Buffer::Allocate(item_count * layout.row_bytes);
  for (size_t item = 0; item < item_count; ++item) {
    std::byte* const row = rows.mutable_data() + item * layout.row_bytes;
    const Buffer& column = columns[item % columns.size()].items;
    std::memcpy(row, column.data() + item / columns.size() * layout.row_bytes, layout.row_bytes);
  }
  RoundRowArray(layout, kHeadSpacing, rows);
  return EncodeRowArray(layout, rows);
}

}  // namespace

TrainingOptions GetCoreOptions(const TrainingOptions& options, const DatasetSummary& summary) {
  const TrainingOptions resolved = ResolveOptions(options, summary, 0);
  return {
      .objective = options.objective,
      .rank = options.rank,
      .seed = options.seed,
      .epochs = kCoreEpochCount,
      .learning_rate = resolved.learning_rate,
      .regularization =
          *resolved.regularization *
          GetDefinition(options.objective).GetDefaultOptions(summary).core_regularization_factor,
      .item_precision = ItemPrecision::kFull};
}

std::string TrainCore(const TrainingOptions& options, const DatasetSummary& summary,
                      const Buffer& core, const GridTrainer& train_grid) {
  const CoreDataset dataset = CoreDataset::Decode(core, summary);
  const TrainingOptions core_options = GetCoreOptions(options, summary);
  PassSpec spec = CreateFirstPass(core_options, dataset.summary, nullptr);
  std::vector<StripeRows> rows = train_grid(core_options, dataset, [&](const PassRunner& run_pass) {
    while (spec.trained_epoch < *core_options.epochs) {
      spec = CreateNextPass(core_options, dataset.summary, spec, run_pass(spec));
    }
  });
  // The last epoch is left to all users of the dataset, so it only changes the items' basis here.
  const std::unique_ptr<Pass> last_pass = Pass::Create(core_options, dataset.summary, spec);
  for (const StripeData& stripe : dataset.stripes) {
    rows[stripe.index].users = {};
    last_pass->BeginStripe(stripe, rows[stripe.index]);
  }
  proto::model::Statistics statistics;
  proto::model::Head& head = *statistics.mutable_head();
  head.set_rows(EncodeHeadRows(RowLayout(options.rank), summary.head_item_count, rows));
  head.set_summary_json(Json(dataset.summary).dump());
  *head.mutable_schedule() = ParseProto<proto::model::Schedule>(spec.parameters);
  return statistics.SerializeAsString();
}

Buffer DecodeHeadRows(uint32_t rank, uint32_t item_count, const proto::model::Head& head) {
  return DecodeRowArray(RowLayout(rank), head.rows(), item_count);
}

}  // namespace dsgd
