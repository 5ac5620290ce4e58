#include "unit/engine/random_matrix.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <set>
#include <tuple>

#include "base/id.h"
#include "model/blocks/block_packer.h"

namespace dsgd {
namespace {

Buffer EncodeIds(uint32_t stripe, size_t count) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), uint64_t{stripe} << 16);
  return IdColumn(std::move(ids)).Encode();
}

// Returns the index of row `key` in `rating_counts`, adding the row if it is new.
uint32_t CountRating(uint32_t key, std::map<uint32_t, uint32_t>& indices,
                     std::vector<uint64_t>& rating_counts) {
  const auto [entry, is_new] = indices.emplace(key, rating_counts.size());
  if (is_new) rating_counts.push_back(0);
  ++rating_counts[entry->second];
  return entry->second;
}

}  // namespace

RandomMatrix::RandomMatrix(uint64_t seed, uint32_t grid_size)
    : user_rating_counts_(grid_size), item_rating_counts_(grid_size) {
  std::mt19937_64 random(seed);
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  const uint64_t draw_count = 2 + random() % (uint64_t{grid_size} << (random() % 7));
  for (uint64_t draw = 0; draw < draw_count; ++draw) {
    const uint32_t user = random() % (size_t{8} * grid_size);
    const uint32_t item_bound = 1 + random() % (size_t{8} * grid_size);
    pairs.emplace(user, random() % item_bound);
  }
  std::map<uint32_t, uint32_t> user_indices;
  std::map<uint32_t, uint32_t> item_indices;
  for (const auto [user, item] : pairs) {
    const uint32_t stripe = user % grid_size;
    const uint32_t column = item % grid_size;
    ratings_.push_back({stripe, column,
                        CountRating(item, item_indices, item_rating_counts_[column]),
                        CountRating(user, user_indices, user_rating_counts_[stripe]),
                        static_cast<float>(1 + random() % 5)});
  }
  std::ranges::sort(ratings_, {}, [](const MatrixRating& rating) {
    return std::tuple(rating.stripe, rating.column, rating.item, rating.user);
  });
  summary_ = {.grid_size = grid_size,
              .input_row_count = pairs.size(),
              .rating_count = pairs.size(),
              .training_count = pairs.size(),
              .user_count = user_indices.size(),
              .item_count = item_indices.size(),
              .value_mean = 3,
              .value_stddev = 1.4,
              .mean_sqrt_user_ratings = std::sqrt(pairs.size() / user_indices.size()),
              .weighted_item_ratings =
                  static_cast<double>(pairs.size()) / static_cast<double>(item_indices.size())};
}

// Returns the distances of the row's stops from its home segment, from 0 to segment_count.
std::vector<uint32_t> RandomMatrix::ListStops(const Grid& grid, uint32_t column,
                                              uint32_t item) const {
  std::set<uint32_t> distances = {grid.segment_count};
  for (const MatrixRating& rating : ratings_) {
    if (rating.column != column || rating.item != item) continue;
    distances.insert(
        (grid.GetSegment(rating.stripe) + grid.segment_count - grid.GetSegment(column)) %
        grid.segment_count);
  }
  std::vector<uint32_t> stops = {0};
  for (const uint32_t distance : distances) {
    while (stops.back() < distance) {
      stops.push_back(std::min(distance, stops.back() + kMaxHopCount));
    }
  }
  return stops;
}

StripeData RandomMatrix::BuildStripe(
    uint32_t stripe, const std::vector<std::vector<uint32_t>>& items_by_column) const {
  const auto ratings = std::ranges::equal_range(ratings_, stripe, {}, &MatrixRating::stripe);
  StripeData data{.index = stripe,
                  .training_count = ratings.size(),
                  .user_ids = EncodeIds(stripe, user_rating_counts_[stripe].size()),
                  .user_rating_counts = Buffer::FromVector(user_rating_counts_[stripe]),
                  .item_ids = EncodeIds(stripe, item_rating_counts_[stripe].size()),
                  .item_rating_counts = Buffer::FromVector(item_rating_counts_[stripe])};
  if (ratings.empty()) return data;
  std::vector<BlockEntry> entries(2 * ratings.size());
  std::vector<uint64_t> offsets = {0};
  for (uint32_t column = 0; column < summary_.grid_size; ++column) {
    const std::vector<uint32_t>& items = items_by_column[column];
    BlockWriter writer(entries.data() + offsets.back());
    for (const auto& rating :
         std::ranges::equal_range(ratings, column, {}, &MatrixRating::column)) {
      writer.Append(std::ranges::find(items, rating.item) - items.begin(), rating.user,
                    rating.value);
    }
    offsets.push_back(writer.GetEnd() - entries.data());
  }
  entries.resize(offsets.back());
  data.training = PackBlocks({std::move(offsets), Buffer::FromVector(std::move(entries))});
  return data;
}

std::vector<std::shared_ptr<const SegmentData>> RandomMatrix::BuildSegments(
    uint32_t segment_count) const {
  struct StopList {
    std::vector<std::vector<uint32_t>> items_by_column;
    std::vector<uint64_t> offsets = {0};
    std::vector<uint8_t> previous_hops;
    std::vector<uint8_t> next_hops;
  };
  const Grid grid{summary_.grid_size, segment_count};
  std::vector<StopList> lists(segment_count);
  for (uint32_t column = 0; column < grid.size; ++column) {
    for (StopList& list : lists) list.items_by_column.emplace_back();
    for (uint32_t item = 0; item < item_rating_counts_[column].size(); ++item) {
      const std::vector<uint32_t> stops = ListStops(grid, column, item);
      for (size_t index = 0; index + 1 < stops.size(); ++index) {
        StopList& list = lists[(grid.GetSegment(column) + stops[index]) % segment_count];
        const size_t arrival = index == 0 ? stops.size() - 1 : index;
        list.items_by_column[column].push_back(item);
        list.previous_hops.push_back(stops[arrival] - stops[arrival - 1]);
        list.next_hops.push_back(stops[index + 1] - stops[index]);
      }
    }
    for (StopList& list : lists) list.offsets.push_back(list.next_hops.size());
  }
  std::vector<std::shared_ptr<const SegmentData>> segments;
  for (const StopList& list : lists) {
    SegmentData data{grid,
                     static_cast<uint32_t>(segments.size()),
                     summary_,
                     {Buffer::FromVector(list.offsets), Buffer::FromVector(list.previous_hops),
                      Buffer::FromVector(list.next_hops)}};
    for (uint32_t index = 0; index < grid.GetStripeCount(data.segment); ++index) {
      data.stripes.push_back(
          BuildStripe(grid.GetFirstStripe(data.segment) + index, list.items_by_column));
    }
    std::vector<uint32_t> column_sizes;
    column_sizes.reserve(item_rating_counts_.size());
    for (const auto& counts : item_rating_counts_) column_sizes.push_back(counts.size());
    data.column_items = ColumnItems::Allocate(std::move(column_sizes));
    for (uint32_t column = 0; column < grid.size; ++column) {
      for (const uint32_t item : list.items_by_column[column]) {
        data.column_items.GetMutableBitmap(column)[item / 64] |= uint64_t{1} << item % 64;
      }
    }
    data.SummarizeRoutes();
    segments.push_back(std::make_shared<SegmentData>(std::move(data)));
  }
  return segments;
}

}  // namespace dsgd
