// Finds the chart of each group (model/recent_popularity.h), and its hits for the sampled users.
//
// Each stripe sends its users' scores to the items' buckets. Each bucket adds its best items to the
// totals, whose sum is the charts. The scores also carry the pair counts of item_turnover.h, for
// which ratings have charts too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "model/user_groups.h"

namespace dsgd::shuffle {

using Charts = google::protobuf::RepeatedPtrField<proto::ingest::Chart>;  // By GroupIndex.

inline constexpr uint32_t kFirstChartKey = 2 * kMaxGridSize;  // The round has other pieces too.

struct ChartSpec {
  const Grid& grid;
  std::span<const GroupCounts> groups;
  uint64_t ungrouped_user_count = 0;
  uint64_t seed = 0;
  Objective objective = Objective::kPlays;
};

void SendChartScores(const RatingGroup& users, const SharedIdTable& item_table,
                     const ChartSpec& spec, const Outbox& outbox);

// Returns the charts of the items of one bucket. Throws kCorruption.
Charts SelectChartItems(const Pieces& pieces, size_t group_count);

// The charts have different items.
void MergeCharts(const Charts& charts, Charts& sum);

class ChartIndex {
 public:
  ChartIndex() = default;
  // `find_stop` returns an item's index in the segment's routes, if the segment has rated it.
  ChartIndex(const Charts& charts,
             const std::function<std::optional<uint32_t>(const IdView&)>& find_stop);

  std::optional<uint32_t> FindPosition(GroupIndex group, uint32_t stop) const;

 private:
  absl::flat_hash_map<std::pair<GroupIndex, uint32_t>, uint32_t> positions_;
};

// The positions of one user's pairs in the chart.
struct ChartPositions {
  // Returns RankedUser::chart_hit_mask.
  uint32_t ComputeHitMask() const;

  std::vector<uint32_t> training;
  std::vector<uint32_t> validation;
};

}  // namespace dsgd::shuffle
