#include "ingest/cache/item_merge.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "ingest/shuffle/item_order.h"

namespace dsgd::shuffle {
namespace {

size_t CountItems(const ItemInput& input) {
  size_t count = 0;
  for (const uint64_t word : input.items.GetWords()) count += std::popcount(word);
  return count;
}

// Hands out the indices that one input does not use. Thread-safe.
class IndexAllocator {
 public:
  explicit IndexAllocator(const ItemInput& input) : index_limit_(input.index_limit) {
    for (uint32_t first = 0; first < index_limit_; first += 64) {
      for (uint64_t word = ~input.items.GetWords()[first / 64]; word != 0; word &= word - 1) {
        if (const uint32_t index = first + std::countr_zero(word); index < index_limit_)
          free_indices_.push_back(index);
      }
    }
  }

  // Returns the first of `count` positions for GetIndex.
  size_t Reserve(size_t count) {
    const size_t position = used_count_.fetch_add(count);
    if (GetIndexLimit() > kMaxIndexLimit) {
      throw Error(ErrorCode::kInvalidArgument,
                  "one worker has over {} items, which is its limit; add workers", kMaxIndexLimit);
    }
    return position;
  }
  uint32_t GetIndex(size_t position) const {
    return position < free_indices_.size() ? free_indices_[position]
                                           : index_limit_ + (position - free_indices_.size());
  }
  size_t GetIndexLimit() const {
    return index_limit_ + std::max(used_count_.load(), free_indices_.size()) - free_indices_.size();
  }

 private:
  static constexpr size_t kMaxIndexLimit = size_t{7} << 27;

  const uint32_t index_limit_;
  std::vector<uint32_t> free_indices_;
  std::atomic<size_t> used_count_ = 0;
};

std::vector<Buffer> IndexChunks(std::vector<Buffer> chunks) {
  std::vector<Buffer> chunks_by_number(kIdChunkCount);
  for (Buffer& chunk : chunks) {
    Buffer& entry = chunks_by_number[GetIdChunkNumber(chunk)];
    RequireValid(entry.empty(), kIngestSubject, "number of a chunk");
    entry = std::move(chunk);
  }
  return chunks_by_number;
}

std::vector<HashedId> DecodeItems(const ItemInput& input, size_t number, uint64_t hash_key) {
  std::vector<HashedId> ids = DecodeIdChunk(input.chunks[number], input.index_limit, hash_key);
  constexpr size_t kPrefetchDistance = 32;
  const uint64_t* const words = input.items.GetWords().data();
  size_t kept_count = 0;
  for (size_t position = 0; position < ids.size(); ++position) {
    __builtin_prefetch(
        &words[ids[std::min(position + kPrefetchDistance, ids.size() - 1)].payload / 64]);
    ids[kept_count] = ids[position];
    kept_count += input.items.Contains(ids[position].payload) ? 1 : 0;
  }
  ids.resize(kept_count);
  return ids;
}

// Returns the union of two sorted lists, with the indices of `ids` where it has the id.
std::vector<HashedId> MergeIds(std::span<const HashedId> ids, std::span<const HashedId> added,
                               IndexAllocator& allocator, ItemMap& map) {
  std::vector<HashedId> merged;
  merged.reserve(ids.size() + added.size());
  std::vector<uint32_t> new_positions;
  auto next = ids.begin();
  for (const HashedId& id : added) {
    map.PrefetchIndex(added[std::min<size_t>(&id - added.data() + 16, added.size() - 1)].payload);
    const auto first = next;
    while (next != ids.end() &&
           (next->hash < id.hash || (next->hash == id.hash && next->GetId() < id.GetId())))
      ++next;
    merged.insert(merged.end(), first, next);
    if (next != ids.end() && next->hash == id.hash && next->GetId() == id.GetId()) {
      map.SetIndex(id.payload, next->payload);
    } else {
      new_positions.push_back(merged.size());
      merged.push_back(id);
    }
  }
  merged.insert(merged.end(), next, ids.end());
  for (size_t free_position = allocator.Reserve(new_positions.size());
       const uint32_t position : new_positions) {
    const uint32_t index = allocator.GetIndex(free_position++);
    map.SetIndex(std::exchange(merged[position].payload, index), index);
  }
  return merged;
}

}  // namespace

ItemInput ItemInput::FromTable(const SharedIdTable& table, RoundContext& context) {
  constexpr size_t kPrefetchDistance = 32;
  ItemInput input = {table.GetIndexLimit(),
                     SelectItems(context.executor, table.GetIndexLimit(),
                                 [&](uint32_t item) { return table.IsUsed(item); }),
                     std::vector<Buffer>(kIdChunkCount)};
  const ItemOrder order =
      OrderItems(table, input.items, kIdChunkCount, context.GetKey(Side::kItems), context.executor);
  context.RunParallel(kIdChunkCount, [&](size_t number) {
    const std::span<const uint32_t> items = order.GetBucket(number);
    std::vector<HashedId> ids(items.size());
    for (size_t position = 0; position < items.size(); ++position) {
      table.PrefetchEntry(items[std::min(position + kPrefetchDistance, items.size() - 1)]);
      ids[position] = HashedId::Create(table.GetId(items[position]), 0, items[position]);
    }
    input.chunks[number] = EncodeIdChunk(number, ids);
  });
  std::erase_if(input.chunks, std::mem_fn(&Buffer::empty));
  return input;
}

ItemMap::ItemMap(uint32_t index_limit, Executor& executor) : indices_(index_limit) {
  FillInParallel(indices_, kNoIndex, executor);
}

MergedDictionary MergeItems(std::vector<ItemInput> inputs, RoundContext& context) {
  const uint64_t hash_key = context.GetKey(Side::kItems);
  ItemInput& main_input = *std::ranges::max_element(inputs, {}, CountItems);
  MergedDictionary result;
  for (ItemInput& input : inputs) {
    input.chunks = IndexChunks(std::move(input.chunks));
    result.maps.push_back(&input == &main_input ? ItemMap()
                                                : ItemMap(input.index_limit, context.executor));
  }
  IndexAllocator allocator(main_input);
  context.RunParallel(inputs.size() > 1 ? kIdChunkCount : 0, [&](size_t number) {
    std::vector<HashedId> ids = DecodeItems(main_input, number, hash_key);
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (&inputs[index] == &main_input) continue;
      ids = MergeIds(ids, DecodeItems(inputs[index], number, hash_key), allocator,
                     result.maps[index]);
    }
    Buffer chunk = EncodeIdChunk(number, ids);
    for (ItemInput& input : inputs) input.chunks[number] = {};
    main_input.chunks[number] = std::move(chunk);
  });
  result.table = SortedIdTable(std::move(main_input.chunks), allocator.GetIndexLimit(), hash_key,
                               context.executor);
  return result;
}

}  // namespace dsgd::shuffle
