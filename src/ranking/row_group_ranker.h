// Computes one row group of a ranking table, from items that arrive in any number of indexes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"
#include "io/model_output.h"
#include "ranking/group_flags.h"
#include "scoring/sharded_search.h"

namespace dsgd {

// The number of ids of each text length, longest first.
using IdLengthCounts = std::map<uint32_t, uint64_t, std::greater<>>;
void CountIdLengths(const IdColumn& ids, IdLengthCounts& counts);

// Returns the text of the `top_k` longest ids, which bounds that of any ranking.
uint64_t ComputeMaxRankingTextBytes(const IdLengthCounts& counts, uint64_t top_k);

// What the row groups of one table share.
struct RankingSpec {
  // Returns the rows of a full row group.
  size_t GetRowGroupSize() const;
  // Returns the text of one row: a mean user id and the longest ranking.
  size_t GetRowTextBytes() const;
  RankingTableSchema GetSchema() const;
  Similarity GetSimilarity() const {
    return side == Side::kUsers ? Similarity::kPrediction : Similarity::kCosine;
  }

  ModelInfo model;
  Side side = Side::kUsers;
  size_t top_k = 1;                                 // Positive, and at most the number of items.
  std::function<const FactorRow&()> get_mean_user;  // Thread-safe.
  uint64_t max_ranking_text_bytes = 0;
};

class RowGroupRanker {
 public:
  // `spec` outlives the ranker. `first_row` is the index of its first row in the table's part.
  RowGroupRanker(const RankingSpec& spec, size_t first_row, size_t expected_row_count);

  const IdColumn& GetIds() const { return batch_.ids; }

  // A user with a zero vector gets the mean user's ranking. All rows precede the first search.
  void AddRow(IdView id, std::span<const float> features, float bias, GroupIndex group);

  // `list_excluded` receives the index of a row in the table's part.
  void SearchItems(const ItemIndex& items, const GroupMasks& masks,
                   const ExclusionLister& list_excluded, Executor& executor);
  // Whether an item within `bounds` could enter a ranking. Only for users.
  bool CanImprove(ItemBounds bounds) const;

  // Ends the ranker's use, and frees its memory.
  RankingBatch TakeBatch();

 private:
  void SortRowsByGroup();

  const RankingSpec& spec_;
  const size_t first_row_;
  RankingBatch batch_;
  // By query: the index of its row. From the first search on, the other vectors are by query too.
  std::vector<uint32_t> rows_;
  std::vector<float> features_;
  std::vector<float> biases_;
  std::vector<GroupIndex> groups_;
  std::vector<std::optional<ShardedSearch>> searches_;  // One for each task.
};

}  // namespace dsgd
