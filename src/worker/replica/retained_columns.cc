#include "worker/replica/retained_columns.h"

#include <span>
#include <utility>

#include "base/validation.h"

namespace dsgd {

RetainedColumns RetainedColumns::TakeFrom(std::vector<Buffer>& attachments,
                                          const TrainingOptions& options,
                                          std::shared_ptr<const SegmentData> data) {
  const size_t stripe_count = data->stripes.size();
  RequireValid(attachments.size() > stripe_count, "the snapshot", "number of attachments");
  Buffer encoded_spec = std::move(attachments.back());
  attachments.pop_back();
  const PassSpec spec = PassSpec::Decode(encoded_spec);
  RequireValid(spec.solved_side == Side::kUsers, "the snapshot", "retained pass");
  LentSegment lent{spec.index, Pass::Create(options, data->summary, spec), std::move(data)};
  for (Buffer& column : std::span(attachments).last(stripe_count))
    lent.stripes.push_back({.packed_column = std::move(column)});
  attachments.resize(attachments.size() - stripe_count);
  return {std::make_shared<LentSegment>(std::move(lent)), std::move(encoded_spec)};
}

void RetainedColumns::AppendTo(std::vector<Buffer>& attachments) const {
  for (const LentStripe& stripe : lent->stripes) attachments.push_back(stripe.packed_column);
  attachments.push_back(encoded_spec);
}

}  // namespace dsgd
