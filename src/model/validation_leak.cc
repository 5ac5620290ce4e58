#include "model/validation_leak.h"

namespace dsgd {
namespace {

// Returns an upper bound of the times of the rows that `model` trained on.
int64_t GetLastTrainedTime(const ModelMetadata& model) {
  const DatasetSummary& dataset = model.dataset;
  if (dataset.last_row_time) return *dataset.last_row_time;
  // Release 0.4.0 recorded last_row_time only for a refit.
  const bool ends_at_validation = !model.options.refit &&
                                  model.input.contains("validation_after") &&
                                  dataset.first_validation_time;
  return ends_at_validation ? *dataset.first_validation_time - 1 : INT64_MAX;
}

}  // namespace

std::string_view FindValidationLeak(const ModelMetadata& model, const TrainingOptions& options,
                                    const DatasetSummary& dataset) {
  if (dataset.validation_count == 0) return "";
  const bool has_fraction = options.validation_fraction > 0;
  const bool are_rows_later =
      dataset.first_validation_time.value_or(INT64_MIN) > GetLastTrainedTime(model);
  if (model.options.refit && (has_fraction || !are_rows_later)) {
    return "was refitted, and the validation rows are not known to be later than all of its rows";
  }
  // A fraction holds out the pairs whose seeded hash is below it.
  if (has_fraction && (model.options.seed != options.seed ||
                       model.options.validation_fraction < options.validation_fraction)) {
    return "may have trained on the validation rows, since its seed or validation_fraction differs";
  }
  if (dataset.has_validation_time && !are_rows_later) {
    return "may have trained on the validation rows, which are not known to be later than its rows";
  }
  return "";
}

}  // namespace dsgd
