// The items that each user has in an input, regrouped by the parts of a model.
#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "base/executor.h"
#include "io/input_source.h"
#include "ranking/factor_table.h"
#include "ranking/grouped_values.h"
#include "ranking/temporary_file.h"

namespace dsgd {

// Keeps the pairs in a temporary file, 8 bytes each. Thread-safe.
class RatedItems {
 public:
  struct RowCounts {
    uint64_t total = 0;
    uint64_t with_known_item = 0;
    uint64_t with_known_pair = 0;
    uint64_t with_excluded_item = 0;
    uint64_t with_excluded_pair = 0;  // A known user and an excluded item.
  };

  // Reads all of `source`. `part_users` holds the user ids of each part. Rows with another user, or
  // with an item that `items` lacks, are dropped.
  RatedItems(const InputSource& source, std::vector<IdColumn> part_users, const FactorTable& items,
             const std::set<IdView>& excluded_items, Executor& executor);

  const RowCounts& GetRowCounts() const { return row_counts_; }

  // Users are in the order of part_users[part].
  UserItems ReadPart(size_t part) const;

 private:
  struct Pair {
    uint32_t user;  // Counted over all parts.
    uint32_t item;
  };

  // Consecutive pairs of one part in the file.
  struct Extent {
    uint64_t offset;
    uint64_t pair_count;
  };

  void WritePairs(const std::vector<Pair>& pairs);

  std::vector<size_t> first_users_;  // By part, and then the number of users.
  TemporaryFile file_;
  std::mutex mutex_;                          // Guards the fields below during construction.
  std::vector<std::vector<Extent>> extents_;  // By part.
  RowCounts row_counts_;
};

}  // namespace dsgd
