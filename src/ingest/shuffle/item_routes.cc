#include "ingest/shuffle/item_routes.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>
#include <span>
#include <utility>

#include "ingest/shuffle/bucket_bitmaps.h"

namespace dsgd::shuffle {
namespace {

// A reply is a 32-bit count, that many stops, as many EvaluationHops if the job has evaluation
// routes, a 32-bit count, that many columns, a 32-bit count, that many bytes from
// BucketBitmapWriter, and for each stop in a home column a counted id, the 32-bit count of its
// added pairs and its ItemTrend. The id's count is training_count << 1 | is_old.
struct RouteStop {
  // The column is the reply's next one. Otherwise it has the bucket's index, as most do.
  uint16_t has_other_column : 1;
  uint16_t is_listed : 1;  // The item is the next one in the segment's list.
  uint16_t has_row : 1;    // If not, only is_listed and is_head apply.
  uint16_t is_head : 1;    // Every segment gets a stop for such an item, and so knows its index.
  uint16_t previous_hop : 6;
  uint16_t next_hop : 6;
};
static_assert(sizeof(RouteStop) == 2 && kMaxGridSize <= 1 << 16 && kMaxHopCount < 1 << 6);

// A flag of a column in a reply: the item has no training rating.
constexpr uint16_t kNewItemFlag = 1 << 15;
static_assert(kMaxGridSize <= kNewItemFlag);

struct StopColumn {
  size_t column;
  bool is_new_item;
};

struct HomeItem {
  CountedId training;
  uint32_t added_count;
  ItemTrend trend;
};

struct EvaluationHops {
  uint8_t previous_hop = 0;
  uint8_t next_hop = 0;
};

struct Listing {
  uint16_t segment : 15;
  uint16_t has_validation : 1;
};

struct Visit {
  uint32_t segment;
  bool is_listed;
  bool has_validation = false;
  EvaluationHops evaluation = {};
};

// The segments that listed each item of a bucket, in ascending order.
class ListingSegments {
 public:
  explicit ListingSegments(const ItemBucket& bucket)
      : offsets_(bucket.items.ids.size() + 2), listings_(bucket.items.indices.size()) {
    const MergedItems& items = bucket.items;
    for (const uint32_t item : items.indices) ++offsets_[item + 2];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (size_t list = 0, record = 0; list < bucket.segments.size(); ++list) {
      for (; record < items.list_offsets[list + 1]; ++record) {
        listings_[offsets_[items.indices[record] + 1]++] = {
            static_cast<uint16_t>(bucket.segments[list]), items.has_validation[record]};
      }
    }
  }

  std::span<const Listing> GetListings(size_t item) const {
    return {listings_.data() + offsets_[item], listings_.data() + offsets_[item + 1]};
  }

 private:
  std::vector<size_t> offsets_;
  std::vector<Listing> listings_;
};

// Returns the distance around the ring, in [1, segment_count].
uint32_t GetHop(uint32_t from, uint32_t to, uint32_t segment_count) {
  return to > from ? to - from : to + segment_count - from;
}

// Sets `route` to the segments at which a row stops, in ring order from `home`.
void PlanRoute(std::span<const Listing> listings, uint32_t home, uint32_t segment_count,
               uint32_t max_hop, std::vector<Visit>& route) {
  route.assign(1, {home, false});
  const auto add_relays_before = [&](uint32_t segment) {
    const uint32_t from = route.back().segment;
    const uint32_t gap = GetHop(from, segment, segment_count);
    if (gap <= max_hop) return;
    const uint32_t hop_count = (gap + max_hop - 1) / max_hop;
    for (uint32_t hop = 1; hop < hop_count; ++hop) {
      route.push_back({(from + gap * hop / hop_count) % segment_count, false});
    }
  };
  const size_t split = std::ranges::partition_point(
                           listings, [&](Listing listing) { return listing.segment < home; }) -
                       listings.begin();
  for (const auto part : {listings.subspan(split), listings.first(split)}) {
    for (const Listing listing : part) {
      const uint32_t segment = listing.segment;
      if (segment == home) {
        route[0].is_listed = true;
      } else {
        add_relays_before(segment);
        route.push_back({segment, true, listing.has_validation != 0});
      }
    }
  }
  add_relays_before(home);
}

// Links the home to each later stop with a validation rating. Other stops are relays if a hop would
// exceed `max_hop` without them.
void PlanEvaluationRoute(uint32_t segment_count, uint32_t max_hop, std::span<Visit> route) {
  while (route.size() > 1 && !route.back().has_validation) route = route.first(route.size() - 1);
  Visit* source = route.data();
  for (size_t index = 1; index < route.size(); ++index) {
    Visit& visit = route[index];
    if (!visit.has_validation &&
        GetHop(source->segment, route[index + 1].segment, segment_count) <= max_hop) {
      continue;
    }
    const uint32_t hop = GetHop(source->segment, visit.segment, segment_count);
    source->evaluation.next_hop = hop;
    visit.evaluation.previous_hop = hop;
    source = &visit;
  }
}

template <typename T>
std::string_view ViewBytes(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

template <typename T>
std::span<const T> ReadArray(ByteReader& reader, size_t count) {
  return {reinterpret_cast<const T*>(reader.ReadBytes(count * sizeof(T)).data()), count};
}

// The reply to one segment, while it is written.
struct ReplyWriter {
  ByteWriter Encode(std::string_view bitmap) const {
    ByteWriter bytes;
    bytes.AppendUint32(stops.size());
    bytes.AppendBytes(ViewBytes(stops));
    bytes.AppendBytes(ViewBytes(evaluation_hops));
    bytes.AppendUint32(other_columns.size());
    bytes.AppendBytes(ViewBytes(other_columns));
    bytes.AppendUint32(bitmap.size());
    bytes.AppendBytes(bitmap);
    bytes.AppendBytes(home_items.GetBytes());
    return bytes;
  }

  std::vector<RouteStop> stops;
  std::vector<EvaluationHops> evaluation_hops;
  std::vector<uint16_t> other_columns;
  ByteWriter home_items;
};

struct Reply {
  Reply(const Pieces& pieces, bool has_evaluation_routes) {
    if (pieces.empty()) return;
    RequireValid(pieces.size() == 1, kIngestSubject, "reply count");
    home_items = ByteReader(pieces[0].AsText());
    const size_t count = home_items.ReadUint32();
    stops = ReadArray<RouteStop>(home_items, count);
    if (has_evaluation_routes) evaluation_hops = ReadArray<EvaluationHops>(home_items, count);
    const size_t column_count = home_items.ReadUint32();
    other_columns = ReadArray<uint16_t>(home_items, column_count);
    bitmap = home_items.ReadBytes(home_items.ReadUint32());
  }

  // Call it once for each stop, in order.
  StopColumn ReadColumn(RouteStop stop, size_t bucket) {
    if (!stop.has_other_column) return {bucket, false};
    RequireValid(!other_columns.empty(), kIngestSubject, "column count");
    const size_t code = std::exchange(other_columns, other_columns.subspan(1)).front();
    return {code % kNewItemFlag, code >= kNewItemFlag};
  }

  std::span<const RouteStop> stops;
  std::span<const EvaluationHops> evaluation_hops;
  std::span<const uint16_t> other_columns;
  std::string_view bitmap;
  ByteReader home_items{{}};
};

// A counting sort of the stops by column, with one task for each range of buckets.
class RouteBuilder {
 public:
  RouteBuilder(const std::vector<Pieces>& replies, const Grid& grid, uint32_t segment,
               bool has_evaluation_routes, size_t range_count)
      : replies_(replies),
        grid_(grid),
        has_evaluation_routes_(has_evaluation_routes),
        first_home_(grid.GetFirstStripe(segment)),
        home_count_(grid.GetStripeCount(segment)),
        positions_(range_count, std::vector<uint64_t>(grid.size)),
        head_positions_(range_count),
        offsets_(grid.size + 1) {
    result_.stops.resize(grid.size);
    result_.new_items.resize(grid.size);
    result_.home_columns.resize(home_count_);
  }

  SegmentRoutes Build(Executor& executor) {
    RunParallelFor(executor, positions_.size(), [&](size_t range) { CountStops(range); });
    AllocateStops(executor);
    RunParallelFor(executor, positions_.size(), [&](size_t range) { WriteStops(range); });
    RunParallelFor(executor, home_count_, [&](size_t index) { CopyHomeColumn(index); });
    ListHeadStops();
    JoinBitmaps();
    result_.routes = {Buffer::FromVector(std::move(offsets_)), previous_hops_.GetBuffer(),
                      next_hops_.GetBuffer()};
    if (has_evaluation_routes_) {
      result_.evaluation_routes = {result_.routes.offsets, evaluation_previous_hops_.GetBuffer(),
                                   evaluation_next_hops_.GetBuffer()};
    }
    return std::move(result_);
  }

 private:
  size_t GetFirstBucket(size_t range) const { return range * grid_.size / positions_.size(); }

  void CountStops(size_t range) {
    for (size_t bucket = GetFirstBucket(range); bucket < GetFirstBucket(range + 1); ++bucket) {
      Reply reply(replies_[bucket], has_evaluation_routes_);
      for (const RouteStop stop : reply.stops) {
        const size_t column = reply.ReadColumn(stop, bucket).column;
        RequireValid(column < grid_.size, kIngestSubject, "column");
        positions_[range][column] += stop.has_row;
      }
    }
  }

  void AllocateStops(Executor& executor) {
    uint64_t count = 0;
    for (uint32_t column = 0; column < grid_.size; ++column) {
      for (auto& positions : positions_) count += std::exchange(positions[column], count);
      offsets_[column + 1] = count;
    }
    if (count >= kNoStop) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} items visit one segment, but the limit is {}; add workers", count,
                  kNoStop - 1);
    }
    previous_hops_ = Array<uint8_t>::CreateFilled(count, 0, executor);
    next_hops_ = Array<uint8_t>::CreateFilled(count, 0, executor);
    if (has_evaluation_routes_) {
      evaluation_previous_hops_ = Array<uint8_t>::CreateFilled(count, 0, executor);
      evaluation_next_hops_ = Array<uint8_t>::CreateFilled(count, 0, executor);
    }
    home_items_ = Array<HomeItem>::CreateFilled(
        offsets_[first_home_ + home_count_] - offsets_[first_home_], {}, executor);
  }

  void WriteStops(size_t range) {
    for (size_t bucket = GetFirstBucket(range); bucket < GetFirstBucket(range + 1); ++bucket) {
      Reply reply(replies_[bucket], has_evaluation_routes_);
      std::vector<uint32_t>& listed_stops = result_.stops[bucket];
      listed_stops.reserve(reply.stops.size());
      for (size_t index = 0; index < reply.stops.size(); ++index) {
        const RouteStop stop = reply.stops[index];
        const auto [column, is_new_item] = reply.ReadColumn(stop, bucket);
        const uint64_t position = stop.has_row ? positions_[range][column]++ : kNoStop;
        if (stop.is_listed && is_new_item) result_.new_items[bucket].push_back(listed_stops.size());
        if (stop.is_listed) listed_stops.push_back(position);
        if (stop.is_head) head_positions_[range].push_back(position);
        if (!stop.has_row) continue;
        previous_hops_[position] = stop.previous_hop;
        next_hops_[position] = stop.next_hop;
        if (has_evaluation_routes_) {
          evaluation_previous_hops_[position] = reply.evaluation_hops[index].previous_hop;
          evaluation_next_hops_[position] = reply.evaluation_hops[index].next_hop;
        }
        if (column >= first_home_ && column < first_home_ + home_count_) {
          home_items_[position - offsets_[first_home_]] = {
              reply.home_items.ReadCountedId(), reply.home_items.ReadUint32(),
              ReadArray<ItemTrend>(reply.home_items, 1)[0]};
        }
      }
    }
  }

  void ListHeadStops() {
    std::vector<HeadStop> stops;
    for (const uint32_t position : head_positions_ | std::views::join) {
      const uint32_t head_index = result_.head_item_count++;
      if (position == kNoStop) continue;
      const auto column = std::ranges::upper_bound(offsets_, position) - 1;
      stops.push_back({static_cast<uint32_t>(column - offsets_.begin()),
                       static_cast<uint32_t>(position - *column), head_index});
    }
    std::ranges::stable_sort(stops, {}, &HeadStop::column);
    result_.head_stops = Buffer::FromVector(std::move(stops));
  }

  void JoinBitmaps() {
    std::vector<std::string_view> parts;
    parts.reserve(replies_.size());
    for (const Pieces& pieces : replies_)
      parts.push_back(Reply(pieces, has_evaluation_routes_).bitmap);
    result_.column_items = JoinBucketBitmaps(parts, grid_.size);
  }

  void CopyHomeColumn(size_t index) {
    const uint64_t* bounds = &offsets_[first_home_ + index];
    const std::span items(home_items_.data() + (bounds[0] - offsets_[first_home_]),
                          bounds[1] - bounds[0]);
    HomeColumn& column = result_.home_columns[index];
    column.ids.reserve(items.size());
    column.rating_counts.reserve(items.size());
    for (const auto& [item, added_count, trend] : items) {
      column.trends.push_back(trend);
      if (item.count % 2 == 0) column.new_items.push_back(column.ids.size());
      column.ids.Append(item.id);
      column.rating_counts.push_back(item.count / 2);
      column.refit_rating_counts.push_back(item.count / 2 + added_count);
    }
  }

  const std::vector<Pieces>& replies_;
  const Grid grid_;
  const bool has_evaluation_routes_;
  const uint32_t first_home_;
  const uint32_t home_count_;
  std::vector<std::vector<uint64_t>> positions_;       // By range and column; counts at first.
  std::vector<std::vector<uint32_t>> head_positions_;  // By range, for each of its head items.
  std::vector<uint64_t> offsets_;
  Array<uint8_t> previous_hops_;
  Array<uint8_t> next_hops_;
  Array<uint8_t> evaluation_previous_hops_;
  Array<uint8_t> evaluation_next_hops_;
  Array<HomeItem> home_items_;
  SegmentRoutes result_;
};

}  // namespace

void SendStops(const ItemBucket& items, uint32_t bucket, const Grid& grid, const Partition& columns,
               const HeadSelector& head, const TrainingOptions& options, bool has_evaluation_routes,
               const TotalRecencySums& all_items, const Outbox& outbox) {
  const uint32_t max_hop = options.rotation == Rotation::kWholeColumn ? 1 : kMaxHopCount;
  const ListingSegments listing(items);
  std::vector<ReplyWriter> replies(grid.segment_count);
  const auto add_stop = [&](uint32_t segment, RouteStop stop, EvaluationHops hops) {
    replies[segment].stops.push_back(stop);
    if (has_evaluation_routes) replies[segment].evaluation_hops.push_back(hops);
  };
  std::vector<uint16_t> row_columns;
  for (size_t item = 0; item < items.items.counts.size(); ++item) {
    if (items.items.CountPairs(item) == 0) continue;
    row_columns.push_back(columns.GetPart(items.items.ids[item], items.items.hashes[item]));
  }
  BucketBitmapWriter bitmaps(row_columns, grid);
  std::vector<Visit> route;
  for (size_t item = 0, row = 0; item < items.items.counts.size(); ++item) {
    const uint64_t training_count = items.items.counts[item];
    if (items.items.CountPairs(item) == 0) {
      for (const Listing entry : listing.GetListings(item)) {
        add_stop(entry.segment, {.is_listed = true}, {});
      }
      continue;
    }
    const IdView id = items.items.ids[item];
    const uint32_t column = row_columns[row];
    const uint32_t home = grid.GetSegment(column);
    replies[home].home_items.AppendCountedId(
        id, training_count * 2 + (items.items.is_old[item] ? 1 : 0));
    replies[home].home_items.AppendUint32(items.items.CountPairs(item) - training_count);
    const ItemTrend trend = ItemTrend::Compute(
        items.items.GetRecencySums(item, all_items.later_pair_count > 0), all_items);
    replies[home].home_items.AppendBytes({reinterpret_cast<const char*>(&trend), sizeof(trend)});
    const uint32_t column_code = column + (training_count == 0 ? kNewItemFlag : 0);
    PlanRoute(listing.GetListings(item), home, grid.segment_count, max_hop, route);
    if (has_evaluation_routes) PlanEvaluationRoute(grid.segment_count, max_hop, route);
    const bool is_head =
        training_count > 0 && head.IsHeadItem(training_count, items.items.hashes[item]);
    uint16_t previous_hop = GetHop(route.back().segment, home, grid.segment_count);
    for (size_t index = 0; index < route.size(); ++index) {
      const Visit& visit = route[index];
      const uint32_t next = index + 1 < route.size() ? route[index + 1].segment : home;
      const uint16_t next_hop = GetHop(visit.segment, next, grid.segment_count);
      if (column_code != bucket) replies[visit.segment].other_columns.push_back(column_code);
      add_stop(visit.segment,
               {column_code != bucket, visit.is_listed, true, is_head, previous_hop, next_hop},
               visit.evaluation);
      for (uint32_t hop = 1; is_head && hop < next_hop; ++hop) {
        add_stop((visit.segment + hop) % grid.segment_count, {.is_head = true}, {});
      }
      bitmaps.AddStop(row, visit.segment);
      previous_hop = next_hop;
    }
    ++row;
  }
  std::vector<ByteWriter> encoded(grid.segment_count);
  std::vector<OutgoingPiece> pieces;
  for (uint32_t segment = 0; segment < grid.segment_count; ++segment) {
    if (replies[segment].stops.empty() && row_columns.empty()) continue;
    encoded[segment] = std::exchange(replies[segment], {}).Encode(bitmaps.Encode(segment));
    pieces.push_back({segment, bucket, encoded[segment].GetBytes()});
  }
  SendPieces(pieces, outbox);
}

SegmentRoutes BuildRoutes(const std::vector<Pieces>& replies, const Grid& grid, uint32_t segment,
                          bool has_evaluation_routes, Executor& executor) {
  const size_t range_count = std::min<size_t>(grid.size, 4 * executor.GetThreadCount());
  return RouteBuilder(replies, grid, segment, has_evaluation_routes, range_count).Build(executor);
}

}  // namespace dsgd::shuffle
