// Joins the items of snapshots and of received rows in one sorted dictionary.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ingest/shuffle/item_set.h"
#include "ingest/shuffle/round_context.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

struct ItemInput {
  static ItemInput FromTable(const SharedIdTable& table, RoundContext& context);

  uint32_t index_limit = 0;
  ItemSet items;               // The other ids of `chunks` are ignored.
  std::vector<Buffer> chunks;  // Those of a SortedIdTable, in any order and without empty ones.
};

// Translates the indices of one input, which are doubled as in a RatingLog.
class ItemMap {
 public:
  ItemMap() = default;  // It keeps every index.
  ItemMap(uint32_t index_limit, Executor& executor);

  void PrefetchIndex(uint32_t item) const { __builtin_prefetch(&indices_[item], 1); }
  void SetIndex(uint32_t item, uint32_t merged_item) { indices_[item] = merged_item; }

  // Replaces the member `get_item` of each of `rows`. Throws kCorruption if the input lacks one.
  template <typename Row, typename GetItem = std::identity>
  void Translate(std::span<Row> rows, GetItem get_item = {}) const {
    if (indices_.size() == 0) return;
    const uint32_t* const indices = indices_.data();
    for (Row& row : rows) __builtin_prefetch(&indices[std::invoke(get_item, row) / 2]);
    uint32_t max_index = 0;
    for (Row& row : rows) {
      uint32_t& item = std::invoke(get_item, row);
      max_index = std::max(max_index, indices[item / 2]);
      item = indices[item / 2] * 2 + item % 2;
    }
    RequireValid(max_index != kNoIndex, kIngestSubject, "item of a pair");
  }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  Array<uint32_t> indices_;
};

struct MergedDictionary {
  SortedIdTable table;
  std::vector<ItemMap> maps;  // By input.
};

// The input with the most items keeps its indices, so its pairs need no translation, and its
// popular items stay close together. If that is the last one, which has the received items, it is
// first renumbered so that neighbors in hash order mostly have close indices. The other items keep
// that property by taking the indices of expired neighbors, and then any free ones.
// `inputs` is not empty. Throws kCorruption.
MergedDictionary MergeItems(std::vector<ItemInput> inputs, RoundContext& context);

}  // namespace dsgd::shuffle
