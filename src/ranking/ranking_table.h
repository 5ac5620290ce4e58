// The exact top-k of every user or item of a model, written as a ranking table (docs/formats.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"
#include "io/input_source.h"
#include "ranking/group_table.h"
#include "ranking/recommend.h"

namespace dsgd {

struct RankingTableOptions {
  // Users get their recommendations, and items their nearest other items by cosine.
  Side side = Side::kUsers;
  std::optional<std::vector<std::string>> selected_ids;  // Of `side`. If not set, all rows.
  ItemQuery query;
  // If it has inputs, each user's items there are left out. Its user_groups apply either way.
  InputOptions rated_input;
  std::vector<std::string> group_items;  // As in EligibilitySpec. It needs those user_groups.
  std::string output;                    // A directory or an s3:// prefix.
  bool overwrites = false;               // As in ExportIdentity.
};

struct RankingTableSummary {
  uint64_t row_count = 0;
  std::optional<uint64_t> excluded_rated_count;  // Rows of rated_input that excluded an item.
  std::vector<std::string> warnings;
  GroupTable groups;  // Of the rows, in the order of the parts.
};

// Each row equals the result of RecommendForUser or FindSimilarItems, and the bytes of the table do
// not depend on the thread count. Memory holds all items and, per thread, a batch of users. With a
// rated_input it also holds the users' ids, and per thread the rated items of one part.
RankingTableSummary WriteRankingTable(const FactorSource& model, const RankingTableOptions& options,
                                      Executor& executor);

}  // namespace dsgd
