#include "protocol/column_ledger.h"

namespace dsgd {

bool IsValidColumnLedger(std::span<const uint32_t> visits, uint32_t position, uint32_t node_count) {
  if (visits.size() % kValuesPerVisit != 0) return false;
  uint32_t end_position = 0;
  for (size_t index = 0; index < visits.size(); index += kValuesPerVisit) {
    if (visits[index] <= end_position || visits[index + 1] >= node_count) return false;
    end_position = visits[index];
  }
  return end_position == position;
}

proto::job::StripeEntry DescribeColumnLedger(std::span<const uint32_t> visits) {
  proto::job::StripeEntry entry;
  for (size_t index = 0; index < visits.size(); index += kValuesPerVisit) {
    proto::job::OwnerSpan& span = *entry.add_owners();
    span.set_first_sub_epoch(entry.block_count());
    span.set_node(visits[index + 1]);
    span.set_generation(visits[index + 2]);
    entry.set_block_count(visits[index]);
  }
  entry.set_distinct_column_count(entry.block_count());
  return entry;
}

}  // namespace dsgd
