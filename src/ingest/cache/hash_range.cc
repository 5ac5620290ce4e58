#include "ingest/cache/hash_range.h"

namespace dsgd::shuffle {

HashRange HashRange::OfStripes(uint32_t first, uint32_t count, uint32_t grid_size) {
  const auto get_first_hash = [&](unsigned __int128 stripe) {
    return static_cast<uint64_t>(((stripe << 64) + grid_size - 1) / grid_size);
  };
  return {get_first_hash(first), get_first_hash(first + count) - 1};
}

HashRange HashRange::OfWorker(const Grid& grid, uint32_t worker) {
  if (worker >= grid.segment_count) return {1, 0};
  return OfStripes(grid.GetFirstStripe(worker), grid.GetStripeCount(worker), grid.size);
}

proto::ingest::HashRange HashRange::ToProto() const {
  proto::ingest::HashRange range;
  range.set_first(first);
  range.set_last(last);
  return range;
}

bool ContainsHash(const HashRanges& ranges, uint64_t hash) {
  const auto range = std::ranges::lower_bound(ranges, hash, {}, &HashRange::last);
  return range != ranges.end() && range->Contains(hash);
}

HashRanges SubtractRanges(HashRange range, const HashRanges& taken) {
  HashRanges parts;
  for (auto other = std::ranges::lower_bound(taken, range.first, {}, &HashRange::last);
       other != taken.end() && other->first <= range.last; ++other) {
    if (other->first > range.first) parts.push_back({range.first, other->first - 1});
    if (other->last >= range.last) return parts;
    range.first = other->last + 1;
  }
  if (!range.IsEmpty()) parts.push_back(range);
  return parts;
}

}  // namespace dsgd::shuffle
