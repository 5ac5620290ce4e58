#include "engine/visit_task.h"

#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "model/epochs/item_epoch.h"

namespace dsgd {
namespace {

uint64_t ComputeDigest(const Buffer& packed) { return HashBytes(packed.data(), packed.size()); }

const LentSegment& GetLender(const LentSegments& segments, uint32_t stripe) {
  return *segments.at(segments.begin()->second->data->grid.GetSegment(stripe));
}

Buffer GetInitialColumn(const LentSegments& segments, uint32_t column) {
  const LentSegment& home = GetLender(segments, column);
  const LentStripe& stripe =
      home.stripes[column - home.data->grid.GetFirstStripe(home.data->segment)];
  if (stripe.is_solved) {
    throw Error(ErrorCode::kCorruption, "every copy of the finished column {} was lost", column);
  }
  return stripe.packed_column;
}

void AdvanceColumn(uint32_t column, uint32_t end_position, const LentSegments& segments,
                   Executor& executor, ColumnState& state) {
  if (end_position == state.position) return;
  const LentSegment& any_segment = *segments.begin()->second;
  const Grid& grid = any_segment.data->grid;
  std::map<uint32_t, std::vector<uint32_t>> item_indices;  // By segment.
  std::vector<VisitedStripe> stripes;
  stripes.reserve(end_position - state.position);
  for (uint32_t position = state.position; position < end_position; ++position) {
    const uint32_t stripe = (column + position) % grid.size;
    const LentSegment& lender = GetLender(segments, stripe);
    const SegmentData& data = *lender.data;
    const auto [indices, is_new] = item_indices.try_emplace(data.segment);
    if (is_new) indices->second = data.ListColumnItems(column);
    const uint32_t index = stripe - grid.GetFirstStripe(data.segment);
    stripes.push_back(
        {&data.stripes[index], lender.stripes[index].user_rows.data(), indices->second});
  }
  VisitResult result = any_segment.pass->GetItemEpoch()->RunVisit(
      column, state.position == 0 ? GetInitialColumn(segments, column) : state.packed, stripes,
      executor);
  state.position = end_position;
  state.packed = std::move(result.packed);
  state.digest = ComputeDigest(state.packed);
  state.rating_count += result.rating_count;
}

}  // namespace

void VerifyColumn(uint32_t column, const ColumnState& state) {
  if (state.position > 0 && ComputeDigest(state.packed) != state.digest) {
    throw Error(ErrorCode::kCorruption, "column {} has changed after its sub-epoch {}", column,
                state.position - 1);
  }
}

VisitOutput RunVisit(const Visit& visit, const LentSegments& segments, Executor& executor) {
  VisitOutput output{visit.input};
  VerifyColumn(visit.column, visit.input);
  if (visit.expected) {
    AdvanceColumn(visit.column, visit.expected->end_position, segments, executor, output.state);
    if (output.state.digest != visit.expected->digest) {
      throw Error(ErrorCode::kCorruption,
                  "two replicas differ on column {} in its sub-epochs {} to {}", visit.column,
                  visit.input.position, output.state.position - 1);
    }
  }
  AdvanceColumn(visit.column, visit.end_position, segments, executor, output.state);
  if (visit.audit_end_position > visit.end_position) {
    ColumnState audited = output.state;
    AdvanceColumn(visit.column, visit.audit_end_position, segments, executor, audited);
    output.audit = {audited.position, audited.digest};
  }
  return output;
}

}  // namespace dsgd
