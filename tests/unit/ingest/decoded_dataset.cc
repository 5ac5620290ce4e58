#include "decoded_dataset.h"

#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <stdexcept>
#include <tuple>

namespace dsgd {
namespace {

using Segments = std::vector<const SegmentData*>;

void Require(bool condition, const char* description) {
  if (!condition) throw std::logic_error(std::string("expected that ") + description);
}

template <typename T>
std::vector<T> ToVector(const Buffer& buffer) {
  return {buffer.AsSpan<T>().begin(), buffer.AsSpan<T>().end()};
}

DecodedStripe DecodeTables(const StripeData& data) {
  DecodedStripe stripe = {.users = ToTexts(IdColumn::Decode(data.user_ids)),
                          .items = ToTexts(IdColumn::Decode(data.item_ids)),
                          .user_rating_counts = ToVector<uint64_t>(data.user_rating_counts),
                          .item_rating_counts = ToVector<uint64_t>(data.item_rating_counts),
                          .initial_shard = std::string(data.initial_shard.AsText()),
                          .ranked_users = ToVector<uint32_t>(data.ranked_users),
                          .new_items = ToVector<uint32_t>(data.new_items),
                          .user_groups = ToVector<GroupIndex>(data.user_groups)};
  for (const auto [slot, user] : data.sampled_users.AsSpan<SampledUser>()) {
    stripe.sampled_users.emplace_back(slot, user);
  }
  for (const SampledPair& pair : data.sampled_pairs.AsSpan<SampledPair>()) {
    stripe.sampled_pairs.emplace_back(pair.slot, pair.item, pair.is_validation);
  }
  return stripe;
}

// Returns, for each segment, the indices in `column` of the rows that stop there.
std::vector<std::vector<uint32_t>> TraceRows(const Segments& segments, uint32_t column,
                                             size_t item_count) {
  const uint32_t count = segments.size();
  const uint32_t home = segments[0]->grid.GetSegment(column);
  std::vector<std::vector<uint32_t>> rows(count);
  std::map<std::pair<uint32_t, uint32_t>, std::deque<uint32_t>> links;
  for (uint32_t offset = 0; offset <= count; ++offset) {
    const uint32_t segment = (home + offset) % count;
    const Routes& routes = segments[segment]->routes;
    for (uint32_t position = 0; position < routes.GetRowCount(column); ++position) {
      uint32_t item = position;
      if (offset > 0) {
        auto& link =
            links[{(segment + count - routes.GetPreviousHops(column)[position]) % count, segment}];
        Require(!link.empty(), "each awaited row was sent");
        item = link.front();
        link.pop_front();
      }
      if (offset == count) {
        Require(item == position, "each row returns to its own index");
        continue;
      }
      const uint32_t hop = routes.GetNextHops(column)[position];
      Require(hop >= 1 && hop <= kMaxHopCount && offset + hop <= count, "hops are in range");
      Require(rows[segment].empty() || rows[segment].back() < item, "stops ascend");
      rows[segment].push_back(item);
      links[{segment, (segment + hop) % count}].push_back(item);
    }
  }
  Require(rows[home].size() == item_count, "every row stops at home");
  for (const auto& [ends, link] : links) Require(link.empty(), "each sent row is awaited");
  for (const SegmentData* data : segments) {
    Require(data->GetColumnSize(column) == item_count &&
                ListBitmapItems(data->column_items.GetBitmap(column)) == rows[data->segment],
            "the bitmap has the rows that stop at the segment");
  }
  return rows;
}

// Follows the evaluation routes of `column`, whose rows are those of TraceRows, and returns the
// number of relays.
uint64_t TraceEvaluation(const Segments& segments, uint32_t column,
                         const std::vector<std::vector<uint32_t>>& rows) {
  const uint32_t count = segments.size();
  const uint32_t home = segments[0]->grid.GetSegment(column);
  std::set<std::tuple<uint32_t, uint32_t, uint32_t>> in_transit;  // Item, offset and hop.
  uint64_t relay_count = 0;
  for (uint32_t offset = 0; offset < count; ++offset) {
    const SegmentData& segment = *segments[(home + offset) % count];
    std::set<uint32_t> validated;
    for (const StripeData& stripe : segment.stripes) {
      VisitRatings(stripe.validation.DecodeBlock(column),
                   [&](uint32_t position, uint32_t, float) { validated.insert(position); });
    }
    for (uint32_t position = 0; position < rows[segment.segment].size(); ++position) {
      const uint32_t item = rows[segment.segment][position];
      const uint32_t previous_hop = segment.evaluation_routes.GetPreviousHops(column)[position];
      const uint32_t next_hop = segment.evaluation_routes.GetNextHops(column)[position];
      if (previous_hop > 0) {
        Require(in_transit.erase({item, offset, previous_hop}) == 1, "each awaited row was sent");
        Require(validated.contains(position) || next_hop > 0, "a route ends at a rating");
        relay_count += validated.contains(position) ? 0 : 1;
      } else if (offset > 0) {
        Require(!validated.contains(position) && next_hop == 0, "each needed row arrives");
      }
      Require(next_hop <= kMaxHopCount, "hops are in range");
      if (next_hop > 0) in_transit.emplace(item, offset + next_hop, next_hop);
    }
  }
  Require(in_transit.empty(), "each sent row is awaited");
  return relay_count;
}

void DecodeBlocks(const SegmentData& segment, uint32_t column, const std::vector<uint32_t>& rows,
                  DecodedDataset& dataset) {
  std::set<uint32_t> rated_rows;
  for (const StripeData& data : segment.stripes) {
    DecodedStripe& stripe = dataset.stripes[data.index];
    for (const BlockTable* table : {&data.validation, &data.training}) {
      auto& ratings = table == &data.training ? stripe.training : stripe.validation;
      const size_t previous_count = ratings.size();
      std::optional<std::pair<uint32_t, uint32_t>> previous;
      VisitRatings(table->DecodeBlock(column), [&](uint32_t item, uint32_t user, float value) {
        Require(previous < std::pair(item, user), "blocks are in strict (item, user) order");
        previous = {item, user};
        ratings[{stripe.users.at(user), dataset.stripes[column].items.at(rows.at(item))}] = value;
        rated_rows.insert(item);
      });
      if (table == &data.validation) continue;
      dataset.largest_block_ratings =
          std::max(dataset.largest_block_ratings, ratings.size() - previous_count);
    }
  }
  dataset.stop_count += rows.size();
  if (segment.segment != segment.grid.GetSegment(column)) {
    dataset.relay_count += rows.size() - rated_rows.size();
  }
}

}  // namespace

std::vector<std::string> ToTexts(const IdColumn& ids) {
  std::vector<std::string> texts(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) texts[index] = ids[index].ToText();
  return texts;
}

DecodedDataset DecodeDataset(const std::vector<IngestResult>& results) {
  DecodedDataset dataset = {.summary = results[0].summary,
                            .summary_json = Json(results[0].summary).dump()};
  Segments segments;
  for (size_t worker = 0; worker < results.size(); ++worker) {
    const auto& segment = results[worker].segment;
    Require(Json(results[worker].summary).dump() == dataset.summary_json, "summaries are equal");
    Require((segment != nullptr) == (worker < dataset.summary.grid_size), "spares have no segment");
    if (!segment) continue;
    Require(SegmentData::Decode(segment->Encode()).segment == worker, "the segment is well-formed");
    segments.push_back(segment.get());
    for (const StripeData& stripe : segment->stripes) {
      Require(stripe.index == dataset.stripes.size(), "stripes are in order");
      dataset.stripes.push_back(DecodeTables(stripe));
    }
  }
  for (uint32_t column = 0; column < dataset.summary.grid_size; ++column) {
    const auto rows = TraceRows(segments, column, dataset.stripes.at(column).items.size());
    if (!segments[0]->evaluation_routes.offsets.empty()) {
      dataset.evaluation_relay_count += TraceEvaluation(segments, column, rows);
    }
    for (const SegmentData* segment : segments) {
      DecodeBlocks(*segment, column, rows[segment->segment], dataset);
    }
  }
  return dataset;
}

}  // namespace dsgd
