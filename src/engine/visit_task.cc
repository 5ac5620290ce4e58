#include "engine/visit_task.h"

#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "base/validation.h"
#include "model/epochs/item_epoch.h"
#include "model/epochs/items/packed_column.h"

namespace dsgd {
namespace {

uint64_t ComputeDigest(const Buffer& packed) { return HashBytes(packed.data(), packed.size()); }

const LentSegment& GetLender(const LentSegments& segments, uint32_t stripe) {
  return *segments.at(segments.begin()->second->data->grid.GetSegment(stripe));
}

Buffer GetInitialPart(const LentSegments& segments, const ColumnPart& part) {
  const LentSegment& home = GetLender(segments, part.column);
  const LentStripe& stripe =
      home.stripes[part.column - home.data->grid.GetFirstStripe(home.data->segment)];
  if (stripe.is_solved) {
    throw Error(ErrorCode::kCorruption, "every copy of the finished column {} was lost",
                part.column);
  }
  const std::vector<Buffer> parts = SplitPackedColumn(stripe.packed_column);
  RequireValid(parts.size() == part.count, "a packed column", "number of parts");
  return parts[part.index];
}

void AdvancePart(const ColumnPart& part, uint32_t end_position, const LentSegments& segments,
                 Executor& executor, PartState& state) {
  if (end_position == state.position) return;
  const LentSegment& any_segment = *segments.begin()->second;
  const Grid& grid = any_segment.data->grid;
  const ItemInterval items =
      GetPartItems(any_segment.data->GetColumnSize(part.column), part.index, part.count);
  std::map<uint32_t, BlockItems> block_items;  // By segment.
  std::vector<VisitedStripe> stripes;
  stripes.reserve(end_position - state.position);
  for (uint32_t position = state.position; position < end_position; ++position) {
    const uint32_t stripe = (part.column + position) % grid.size;
    const LentSegment& lender = GetLender(segments, stripe);
    const SegmentData& data = *lender.data;
    const auto [entry, is_new] = block_items.try_emplace(data.segment);
    if (is_new) entry->second = data.FindBlockItems(part.column, items);
    const uint32_t index = stripe - grid.GetFirstStripe(data.segment);
    stripes.push_back({&data.stripes[index], lender.stripes[index].user_rows.data(),
                       entry->second.interval, entry->second.offsets});
  }
  VisitResult result = any_segment.pass->GetItemEpoch()->RunVisit(
      part.column, state.position == 0 ? GetInitialPart(segments, part) : state.packed, stripes,
      executor);
  state.position = end_position;
  state.packed = std::move(result.packed);
  state.digest = ComputeDigest(state.packed);
  state.rating_count += result.rating_count;
}

}  // namespace

void VerifyState(uint32_t column, const PartState& state) {
  if (state.position > 0 && ComputeDigest(state.packed) != state.digest) {
    throw Error(ErrorCode::kCorruption, "column {} has changed after its sub-epoch {}", column,
                state.position - 1);
  }
}

VisitOutput RunVisit(const Visit& visit, const LentSegments& segments, Executor& executor) {
  VisitOutput output{visit.input};
  VerifyState(visit.part.column, visit.input);
  if (visit.expected) {
    AdvancePart(visit.part, visit.expected->end_position, segments, executor, output.state);
    if (output.state.digest != visit.expected->digest) {
      throw Error(ErrorCode::kCorruption,
                  "two replicas differ on column {} in its sub-epochs {} to {}", visit.part.column,
                  visit.input.position, output.state.position - 1);
    }
  }
  AdvancePart(visit.part, visit.end_position, segments, executor, output.state);
  if (visit.audit_end_position > visit.end_position) {
    PartState audited = output.state;
    AdvancePart(visit.part, visit.audit_end_position, segments, executor, audited);
    output.audit = {audited.position, audited.digest};
  }
  return output;
}

}  // namespace dsgd
