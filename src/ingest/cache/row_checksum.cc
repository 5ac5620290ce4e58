#include "ingest/cache/row_checksum.h"

#include <atomic>
#include <bit>
#include <utility>

#include "base/short_text.h"
#include "ingest/shuffle/pair_store.h"

namespace dsgd::shuffle {
namespace {

uint32_t ComputeUserFactor(uint64_t hash) { return static_cast<uint32_t>(hash) | 1; }

uint32_t ComputeItemFactor(uint32_t hash_prefix, uint32_t is_held_out) {
  return (hash_prefix ^ -is_held_out) | 1;
}

// A neutral rating has the value 0, and no time even if its partition has times.
uint32_t ComputeDetailFactor(uint64_t key_hash, RowTime time, float value) {
  const uint64_t hash =
      value == 0 ? key_hash : HashCounter(key_hash + std::bit_cast<uint32_t>(value), time);
  return static_cast<uint32_t>(hash) | 1;
}

uint32_t LoadEntry(uint32_t& entry) {
  return std::atomic_ref(entry).load(std::memory_order_relaxed);
}

}  // namespace

uint32_t ComputeReadChecksum(const RatingBatch& batch, std::string_view partition_key,
                             const TrainingOptions& options) {
  const HashKeys keys = GetHashKeys(options.seed);
  const HoldOut hold_out(options.validation_fraction);
  const uint64_t key_hash = HashPartitionKey(partition_key);
  uint32_t checksum = 0;
  uint64_t user_hash = 0;
  for (size_t row = 0; row < batch.values.size(); ++row) {
    const IdView user = batch.users[row];
    if (row == 0 || user.kind != IdKind::kText ||
        !AreEqualTexts(user.text, batch.users[row - 1].text))
      user_hash = user.ComputeHash(keys.user);
    const uint64_t item_hash = batch.items[row].ComputeHash(keys.item);
    const bool is_held_out = hold_out.Contains(HashCounter(user_hash, item_hash));
    const RowTime time = batch.times.empty() ? 0 : batch.times[row];
    checksum += ComputeUserFactor(user_hash) *
                ComputeItemFactor(item_hash >> 32, is_held_out ? 1 : 0) *
                ComputeDetailFactor(key_hash, time, batch.values[row]);
  }
  return checksum;
}

MergedRowChecksum::MergedRowChecksum(const SnapshotHeader& header, const SortedIdTable& items,
                                     Executor& executor)
    : item_entries_(items.ListHashPrefixes(executor)) {
  const RowFormat format(header);
  for (int index = 0; index < header.partitions_size(); ++index) {
    const RowFormat::Partition& widths = format.partitions[index];
    const uint64_t key_hash = HashPartitionKey(header.partitions(index).key());
    partitions_.push_back({key_hash, widths.first_time, widths.time_bytes > 0});
    unit_factors_.push_back(ComputeDetailFactor(key_hash, widths.first_time, 1));
  }
}

inline uint32_t MergedRowChecksum::ComputeRowFactor(const PairRows& pairs, size_t row) const {
  if (!pairs.has_details) return unit_factors_[pairs.partitions[row]];
  const Partition& partition = partitions_[pairs.partitions[row]];
  return ComputeDetailFactor(partition.key_hash,
                             partition.has_several_times ? pairs.times[row] : partition.first_time,
                             pairs.values[row]);
}

void MergedRowChecksum::PrefetchItems(const PairRows& pairs) const {
  const uint32_t* const entries = item_entries_.data();
  for (const uint32_t item : std::span(pairs.items).first(pairs.pair_count))
    __builtin_prefetch(&entries[item / 2]);
}

// Prefix sums avoid a mispredicted branch at the end of each pair.
uint32_t MergedRowChecksum::AddRecord(uint64_t user_hash, const PairRows& pairs,
                                      RowScratch<uint32_t>& scratch) {
  const std::span items = std::span(pairs.items).first(pairs.pair_count);
  uint32_t* const entries = item_entries_.data();
  const size_t row_count = pairs.GetRowCount();
  uint32_t* const prefix_sums = scratch.Reserve(row_count + items.size() + 1);
  uint32_t sum = prefix_sums[0] = 0;
  if (pairs.has_details) {
    for (size_t row = 0; row < row_count; ++row)
      prefix_sums[row + 1] = sum += ComputeRowFactor(pairs, row);
  } else {
    const uint32_t* const unit_factors = unit_factors_.data();
    const uint16_t* const partitions = pairs.partitions.data();
#pragma GCC unroll 4
    for (size_t row = 0; row < row_count; ++row)
      prefix_sums[row + 1] = sum += unit_factors[partitions[row]];
  }
  uint32_t* const unmarked_items = prefix_sums + row_count + 1;
  size_t unmarked_count = 0;
  uint32_t checksum = 0;
  uint32_t first_sum = 0;
  for (const uint32_t* end = pairs.offsets.data() + 1; const uint32_t item : items) {
    const uint32_t entry = LoadEntry(entries[item / 2]);
    const uint32_t end_sum = prefix_sums[*end++];
    checksum += ComputeItemFactor(entry, item % 2) * (end_sum - std::exchange(first_sum, end_sum));
    unmarked_items[unmarked_count] = item / 2;
    unmarked_count += ~entry % 2;
  }
  for (const uint32_t index : std::span(unmarked_items, unmarked_count))
    std::atomic_ref(entries[index]).store(LoadEntry(entries[index]) | 1, std::memory_order_relaxed);
  return ComputeUserFactor(user_hash) * checksum;
}

ItemSet MergedRowChecksum::ListUsedItems(Executor& executor) const {
  return SelectItems(executor, item_entries_.size(),
                     [&](uint32_t index) { return item_entries_[index] % 2 != 0; });
}

void MergedRowChecksum::AddPartitionChecksums(uint64_t user_hash, const PairRows& pairs,
                                              std::map<uint16_t, uint32_t>& checksums) {
  for (size_t pair = 0; pair < pairs.pair_count; ++pair) {
    const uint32_t item = pairs.items[pair];
    const uint32_t factor = ComputeUserFactor(user_hash) *
                            ComputeItemFactor(LoadEntry(item_entries_[item / 2]), item % 2);
    for (size_t row = pairs.offsets[pair]; row < pairs.offsets[pair + 1]; ++row)
      checksums[pairs.partitions[row]] += factor * ComputeRowFactor(pairs, row);
  }
}

}  // namespace dsgd::shuffle
