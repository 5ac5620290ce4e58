// Generates a log of plays with days, markets, releases and repeats
// (journal/design/synthetic-event-log.md).
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "io/input_source.h"
#include "io/synthetic/synthetic_spec.h"

namespace dsgd {

// A chunk has the plays of some users on one day. Its rows are a pure function of the spec without
// its days, the day and the chunk index, with the same bits on every machine. Memory depends only
// on the number of markets. Thread-safe.
class DailyLog {
 public:
  // Requires spec.HasDays().
  explicit DailyLog(const SyntheticSpec& spec);

  // Of each day, and of the table of groups.
  uint64_t GetChunkCount() const;
  uint64_t CountUsers(uint64_t begin_chunk, uint64_t end_chunk) const;

  // Returns one row of value 1 per play, grouped by user and without times. `day` counts from
  // 1970-01-01.
  RatingBatch GeneratePlays(int64_t day, uint64_t chunk) const;
  // Returns one row of value 1 per user, whose item is the name of the user's market.
  RatingBatch GenerateGroups(uint64_t chunk) const;

 private:
  static constexpr size_t kDepthChoiceCount = 8;

  // Draws ranks below a count, with a probability of about 1 / (rank + 4).
  class RankDistribution {
   public:
    explicit RankDistribution(uint64_t count = 1);
    uint64_t DrawRank(uint64_t random_bits) const;

   private:
    uint64_t bit_range_;
  };

  // The items under one node of the binary tree of genres. The low `depth` bits of their indexes
  // are the path to that node.
  struct Genre {
    RankDistribution ranks;
    int depth = 0;
  };

  // By is_release, and by the choice of depth.
  using Catalog = std::array<std::array<Genre, kDepthChoiceCount>, 2>;

  static Catalog CreateCatalog(double item_count);
  std::vector<uint64_t> ListUsers(uint64_t day, uint64_t chunk) const;
  uint64_t FindMarket(uint64_t user) const;
  // Returns the number of an item that exists on `day`. Each byte of `genres` is a leaf.
  uint64_t DrawItem(uint64_t random_bits, uint64_t day, uint64_t market, uint64_t genres) const;
  // Appends the numbers of the items that `user` plays on `day`.
  void AppendUserPlays(uint64_t user, uint64_t day, std::vector<uint64_t>& items) const;

  uint64_t key_;
  uint64_t user_count_;
  double plays_per_day_;
  uint64_t users_per_chunk_;
  std::vector<double> market_bounds_;  // Cumulative shares of the users, without the last.
  std::vector<Catalog> catalogs_;      // The global one, and then that of each market.
};

}  // namespace dsgd
