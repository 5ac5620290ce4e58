#include "ingest/cache/item_merge.h"

#include <algorithm>
#include <array>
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
  explicit IndexAllocator(const ItemInput& input)
      : index_limit_(input.index_limit), taken_indices_(input.items) {
    for (uint32_t first = 0; first < index_limit_; first += 64) {
      for (uint64_t word = ~input.items.GetWords()[first / 64]; word != 0; word &= word - 1) {
        if (const uint32_t index = first + std::countr_zero(word); index < index_limit_)
          free_indices_.push_back(index);
      }
    }
  }

  // Returns `count` indices. It first takes those of `preferred`, which the input does not use, and
  // removes them there.
  std::vector<uint32_t> Allocate(size_t count, std::vector<uint32_t>& preferred) {
    std::vector<uint32_t> indices;
    indices.reserve(count);
    for (; indices.size() < count && !preferred.empty(); preferred.pop_back()) {
      if (TryTake(preferred.back())) indices.push_back(preferred.back());
    }
    while (const size_t missing_count = count - indices.size()) {
      const size_t first = next_position_.fetch_add(missing_count);
      if (GetIndexLimit() > kMaxIndexLimit) {
        throw Error(ErrorCode::kInvalidArgument,
                    "one worker has over {} items, which is its limit; add workers",
                    kMaxIndexLimit);
      }
      for (size_t position = first; position < first + missing_count; ++position) {
        if (position >= free_indices_.size()) {
          indices.push_back(index_limit_ + (position - free_indices_.size()));
        } else if (TryTake(free_indices_[position])) {
          indices.push_back(free_indices_[position]);
        }
      }
    }
    return indices;
  }

  size_t GetIndexLimit() const {
    return index_limit_ + std::max(next_position_.load(), free_indices_.size()) -
           free_indices_.size();
  }

 private:
  static constexpr size_t kMaxIndexLimit = size_t{7} << 27;

  bool TryTake(uint32_t index) {
    const uint64_t bit = uint64_t{1} << index % 64;
    return (std::atomic_ref(taken_indices_.GetWords()[index / 64]).fetch_or(bit) & bit) == 0;
  }

  const uint32_t index_limit_;
  ItemSet taken_indices_;
  std::vector<uint32_t> free_indices_;
  std::atomic<size_t> next_position_ = 0;  // In free_indices_, and then beyond index_limit_.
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

struct DecodedChunk {
  std::vector<HashedId> ids;
  std::vector<uint32_t> unused_indices;  // Of the chunk's other ids.
};

DecodedChunk DecodeItems(const ItemInput& input, size_t number, uint64_t hash_key) {
  std::vector<HashedId> ids = DecodeIdChunk(input.chunks[number], input.index_limit, hash_key);
  constexpr size_t kPrefetchDistance = 32;
  const uint64_t* const words = input.items.GetWords().data();
  std::vector<uint32_t> unused_indices;
  size_t kept_count = 0;
  for (size_t position = 0; position < ids.size(); ++position) {
    __builtin_prefetch(
        &words[ids[std::min(position + kPrefetchDistance, ids.size() - 1)].payload / 64]);
    if (input.items.Contains(ids[position].payload)) {
      ids[kept_count++] = ids[position];
    } else {
      unused_indices.push_back(ids[position].payload);
    }
  }
  ids.resize(kept_count);
  return {std::move(ids), std::move(unused_indices)};
}

// Gives the items of `input`, whose indices follow their first rows, new ones. Those of about one
// bit width stay together, and ascend with their hashes.
ItemMap RenumberItems(ItemInput& input, RoundContext& context) {
  constexpr int kMinTierBits = 12;
  const auto get_tier = [](uint32_t index) { return std::bit_width(index >> kMinTierBits); };
  const uint64_t hash_key = context.GetKey(Side::kItems);
  std::vector<std::array<uint32_t, 32 - kMinTierBits>> next_indices(kIdChunkCount);
  context.RunParallel(kIdChunkCount, [&](size_t number) {
    for (const HashedId& id : DecodeItems(input, number, hash_key).ids)
      ++next_indices[number][get_tier(id.payload)];
  });
  uint32_t item_count = 0;
  for (size_t tier = 0; tier < next_indices[0].size(); ++tier) {
    for (auto& indices : next_indices) item_count += std::exchange(indices[tier], item_count);
  }
  ItemMap map(input.index_limit, context.executor);
  context.RunParallel(kIdChunkCount, [&](size_t number) {
    std::vector<HashedId> ids = DecodeItems(input, number, hash_key).ids;
    for (HashedId& id : ids) {
      const uint32_t index = next_indices[number][get_tier(id.payload)]++;
      map.SetIndex(std::exchange(id.payload, index), index);
    }
    input.chunks[number] = EncodeIdChunk(number, ids);
  });
  input.index_limit = item_count;
  input.items = SelectItems(context.executor, item_count, [](uint32_t /*index*/) { return true; });
  return map;
}

// Adds the sorted `added` to `chunk`, whose ids keep their indices.
void MergeIds(std::span<const HashedId> added, IndexAllocator& allocator, DecodedChunk& chunk,
              ItemMap& map) {
  const std::span<const HashedId> ids = chunk.ids;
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
  for (auto position = new_positions.begin();
       const uint32_t index : allocator.Allocate(new_positions.size(), chunk.unused_indices))
    map.SetIndex(std::exchange(merged[*position++].payload, index), index);
  chunk.ids = std::move(merged);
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

ItemMap::ItemMap(uint32_t index_limit, Executor& executor)
    : indices_(Array<uint32_t>::CreateFilled(index_limit, kNoIndex, executor)) {}

MergedDictionary MergeItems(std::vector<ItemInput> inputs, RoundContext& context) {
  const uint64_t hash_key = context.GetKey(Side::kItems);
  ItemInput& main_input = *std::ranges::max_element(inputs, {}, CountItems);
  MergedDictionary result;
  for (ItemInput& input : inputs) {
    input.chunks = IndexChunks(std::move(input.chunks));
    result.maps.push_back(&input == &main_input ? ItemMap()
                                                : ItemMap(input.index_limit, context.executor));
  }
  if (&main_input == &inputs.back()) result.maps.back() = RenumberItems(main_input, context);
  IndexAllocator allocator(main_input);
  context.RunParallel(inputs.size() > 1 ? kIdChunkCount : 0, [&](size_t number) {
    DecodedChunk merged = DecodeItems(main_input, number, hash_key);
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (&inputs[index] == &main_input) continue;
      MergeIds(DecodeItems(inputs[index], number, hash_key).ids, allocator, merged,
               result.maps[index]);
    }
    Buffer chunk = EncodeIdChunk(number, merged.ids);
    for (ItemInput& input : inputs) input.chunks[number] = {};
    main_input.chunks[number] = std::move(chunk);
  });
  result.table = SortedIdTable(std::move(main_input.chunks), allocator.GetIndexLimit(), hash_key,
                               context.executor);
  return result;
}

}  // namespace dsgd::shuffle
