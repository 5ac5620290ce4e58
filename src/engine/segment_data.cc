#include "engine/segment_data.h"

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <string_view>

#include "base/error.h"
#include "base/json.h"
#include "base/proto.h"
#include "base/validation.h"
#include "engine/engine.pb.h"
#include "model/trends/item_trend.h"

namespace dsgd {
namespace {

constexpr uint32_t kFormatVersion = 10;

// Calls visit(buffer) for each buffer of `data`, in the order of the encoding.
template <typename Data, typename Visitor>
void VisitBuffers(Data& data, const Visitor& visit) {
  for (auto* routes : {&data.routes, &data.evaluation_routes}) {
    visit(routes->offsets);
    visit(routes->previous_hops);
    visit(routes->next_hops);
    visit(routes->arrival_counts);
  }
  for (auto& stripe : data.stripes) {
    for (auto* buffer : {&stripe.user_ids,
                         &stripe.user_rating_counts,
                         &stripe.item_ids,
                         &stripe.item_rating_counts,
                         &stripe.training.offsets,
                         &stripe.training.entries,
                         &stripe.training.value_coding,
                         &stripe.validation.offsets,
                         &stripe.validation.entries,
                         &stripe.validation.value_coding,
                         &stripe.sampled_users,
                         &stripe.sampled_pairs,
                         &stripe.initial_shard,
                         &stripe.previous_user_shard,
                         &stripe.previous_item_shard,
                         &stripe.previous_pairs,
                         &stripe.alignment_shard,
                         &stripe.ranked_users,
                         &stripe.new_items,
                         &stripe.item_trends,
                         &stripe.user_groups}) {
      visit(*buffer);
    }
  }
  visit(data.stripes.front().head_stops);
  visit(data.stripes.back().core);
  visit(data.column_items.sizes);
  visit(data.column_items.word_offsets);
  visit(data.column_items.words);
  visit(data.item_hashes);
  visit(data.trained_pairs);
  for (auto& stripe : data.stripes) {
    if (!data.keeps_known_items) break;
    auto& table = stripe.untrained;
    for (auto* buffer : {&table.offsets, &table.entries, &table.value_coding}) visit(*buffer);
  }
  if (!data.summary.refit && data.summary.holdout_user_fraction == 0) return;
  for (auto& stripe : data.stripes) {
    for (auto* buffer : {&stripe.refit.offsets, &stripe.refit.entries, &stripe.refit.value_coding,
                         &stripe.refit_user_rating_counts}) {
      visit(*buffer);
    }
    visit(data.summary.refit ? stripe.refit_item_rating_counts : stripe.earlier_item_rating_counts);
    if (!data.summary.refit) visit(stripe.held_out_users);
  }
}

constexpr std::string_view kSegmentSubject = "segment data";

void ValidateOffsets(const Buffer& offsets, uint32_t grid_size, uint64_t element_count) {
  const auto bounds = offsets.AsSpan<uint64_t>();
  RequireValid(bounds.size() == grid_size + 1 && std::ranges::is_sorted(bounds) &&
                   bounds.back() <= element_count,
               kSegmentSubject, "offset table");
}

void ValidateLayout(const SegmentData& data) {
  const Routes& routes = data.routes;
  RequireValid(routes.previous_hops.size() == routes.next_hops.size(), kSegmentSubject,
               "number of hops");
  ValidateOffsets(routes.offsets, data.grid.size, routes.next_hops.size());
  const Routes& evaluation = data.evaluation_routes;
  const size_t hop_count = evaluation.offsets.empty() ? 0 : routes.next_hops.size();
  RequireValid(
      (evaluation.offsets.empty() || evaluation.offsets.AsText() == routes.offsets.AsText()) &&
          evaluation.previous_hops.size() == hop_count && evaluation.next_hops.size() == hop_count,
      kSegmentSubject, "evaluation route");
  const size_t count_bytes = sizeof(uint32_t) * data.grid.size * GetRemoteHopBound(data.grid);
  for (const bool is_training : {false, true}) {
    RequireValid(data.GetRoutes(is_training).arrival_counts.size() == count_bytes, kSegmentSubject,
                 "number of arrival counts");
  }
  if (data.grid.segment_count > 1) data.column_items.ValidateLayout(data.grid.size);
  for (const StripeData& stripe : data.stripes) {
    RequireValid(routes.GetRowCount(stripe.index) == stripe.GetItemCount() &&
                     data.GetColumnSize(stripe.index) == stripe.GetItemCount(),
                 kSegmentSubject, "home column size");
    RequireValid(stripe.user_groups.size() ==
                     (data.summary.groups.empty() ? 0 : stripe.GetUserCount() * sizeof(GroupIndex)),
                 kSegmentSubject, "number of user groups");
    RequireValid(stripe.item_trends.size() ==
                     (data.summary.has_trends ? stripe.GetItemCount() * sizeof(ItemTrend) : 0),
                 kSegmentSubject, "number of item trends");
    stripe.training.ValidateLayout(data.grid.size);
    stripe.validation.ValidateLayout(data.grid.size);
    stripe.refit.ValidateLayout(data.grid.size);
    stripe.untrained.ValidateLayout(data.grid.size);
    RequireValid(!data.summary.refit ||
                     (stripe.refit_user_rating_counts.size() == stripe.user_rating_counts.size() &&
                      stripe.refit_item_rating_counts.size() == stripe.item_rating_counts.size()),
                 kSegmentSubject, "number of refit counts");
    if (data.summary.holdout_user_fraction == 0) continue;
    const auto users = stripe.held_out_users.AsSpan<uint32_t>();
    RequireValid(stripe.earlier_item_rating_counts.size() == stripe.item_rating_counts.size() &&
                     stripe.refit_user_rating_counts.size() == users.size() * sizeof(uint64_t) &&
                     std::ranges::is_sorted(users) &&
                     (users.empty() || users.back() < stripe.GetUserCount()),
                 kSegmentSubject, "list of held-out users");
  }
}

DatasetSummary ParseSummary(const std::string& text) {
  try {
    return ParseJsonText(text).get<DatasetSummary>();
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kCorruption, "segment data has an invalid summary: {}", error.what());
  }
}

}  // namespace

void SegmentData::SummarizeRoutes() {
  static_assert(kMaxHopCount < 64);
  for (Routes* source : {&routes, &evaluation_routes}) {
    std::vector<uint32_t> counts;
    for (uint32_t column = 0; !source->offsets.empty() && column < grid.size; ++column) {
      std::array<uint32_t, UINT8_MAX + 1> row_counts{};
      for (const uint8_t hop : source->GetPreviousHops(column)) ++row_counts[hop];
      for (uint32_t hop = 0; hop < GetRemoteHopBound(grid); ++hop) {
        counts.push_back(row_counts[hop]);
        if (row_counts[hop] > 0) previous_hop_mask |= uint64_t{1} << hop;
      }
    }
    source->arrival_counts = Buffer::FromVector(std::move(counts));
    uint64_t mask = 0;
    for (const uint8_t hop : source->next_hops.AsSpan<uint8_t>()) mask |= uint64_t{1} << hop % 64;
    next_hop_mask |= mask;
  }
}

uint32_t SegmentData::GetColumnSize(uint32_t column) const {
  return grid.segment_count == 1 ? stripes[column].GetItemCount()
                                 : column_items.sizes.AsSpan<uint32_t>()[column];
}

BlockItems SegmentData::FindBlockItems(uint32_t column, ItemInterval items) const {
  if (grid.segment_count == 1 || routes.GetRowCount(column) == GetColumnSize(column))
    return {items};
  const ItemBitmap bitmap = column_items.GetBitmap(column);
  const auto first = static_cast<uint32_t>(CountBitmapItems(bitmap, items.first));
  RequireValid(CountBitmapItems(bitmap) == routes.GetRowCount(column) &&
                   CountBitmapItems(bitmap, GetColumnSize(column)) == routes.GetRowCount(column),
               kSegmentSubject, "item bitmap");
  std::vector<uint32_t> offsets = ListBitmapItems(bitmap, items);
  return {{first, first + static_cast<uint32_t>(offsets.size())}, std::move(offsets)};
}

std::vector<Buffer> SegmentData::Encode() const {
  proto::engine::SegmentHeader header;
  header.set_format_version(kFormatVersion);
  header.set_grid_size(grid.size);
  header.set_segment_count(grid.segment_count);
  if (grid.first_stripes) {
    header.mutable_first_stripes()->Assign(grid.first_stripes->begin(), grid.first_stripes->end());
  }
  header.set_segment(segment);
  header.set_keeps_known_items(keeps_known_items);
  header.set_previous_hop_mask(previous_hop_mask);
  header.set_next_hop_mask(next_hop_mask);
  header.set_summary_json(Json(summary).dump());
  for (const StripeData& stripe : stripes) header.add_training_counts(stripe.training_count);
  std::vector<Buffer> buffers(1);
  std::map<std::pair<const std::byte*, size_t>, uint32_t> indices;
  VisitBuffers(*this, [&](const Buffer& buffer) {
    const auto index = static_cast<uint32_t>(buffers.size());
    buffers.push_back(buffer);
    if (buffer.empty()) return;
    const auto [source, is_new] = indices.try_emplace({buffer.data(), buffer.size()}, index);
    if (is_new) return;
    header.add_alias_indices(index);
    header.add_source_indices(source->second);
    buffers.back() = {};
  });
  buffers[0] = Buffer::CopyFrom(header.SerializeAsString());
  return buffers;
}

SegmentData SegmentData::Decode(std::vector<Buffer> buffers) {
  RequireValid(!buffers.empty(), kSegmentSubject, "number of buffers");
  const auto header = ParseProto<proto::engine::SegmentHeader>(buffers[0].AsText());
  RequireValid(header.format_version() == kFormatVersion, kSegmentSubject, "format version");
  SegmentData data;
  data.grid = {.size = header.grid_size(), .segment_count = header.segment_count()};
  data.segment = header.segment();
  data.keeps_known_items = header.keeps_known_items();
  data.previous_hop_mask = header.previous_hop_mask();
  data.next_hop_mask = header.next_hop_mask();
  RequireValid(data.segment < data.grid.segment_count &&
                   data.grid.segment_count <= data.grid.size && data.grid.size <= kMaxGridSize,
               kSegmentSubject, "grid");
  if (const auto& first_stripes = header.first_stripes(); !first_stripes.empty()) {
    RequireValid(
        std::cmp_equal(first_stripes.size(), data.grid.segment_count + 1) &&
            *first_stripes.begin() == 0 && *first_stripes.rbegin() == data.grid.size &&
            std::ranges::adjacent_find(first_stripes, std::greater_equal()) == first_stripes.end(),
        kSegmentSubject, "segment boundaries");
    data.grid.first_stripes =
        std::make_shared<const std::vector<uint32_t>>(first_stripes.begin(), first_stripes.end());
  }
  data.summary = ParseSummary(header.summary_json());
  uint32_t stripe = data.grid.GetFirstStripe(data.segment);
  RequireValid(
      std::cmp_equal(header.training_counts_size(), data.grid.GetStripeCount(data.segment)),
      kSegmentSubject, "number of stripes");
  for (const uint64_t training_count : header.training_counts()) {
    data.stripes.push_back({.index = stripe++, .training_count = training_count});
  }
  RequireValid(header.alias_indices_size() == header.source_indices_size(), kSegmentSubject,
               "number of aliases");
  for (int index = 0; index < header.alias_indices_size(); ++index) {
    const uint32_t alias = header.alias_indices(index);
    RequireValid(header.source_indices(index) < alias && alias < buffers.size(), kSegmentSubject,
                 "alias");
    buffers[alias] = buffers[header.source_indices(index)];
  }
  size_t next_index = 1;
  VisitBuffers(data, [&](Buffer& buffer) {
    RequireValid(next_index < buffers.size(), kSegmentSubject, "number of buffers");
    buffer = buffers[next_index++];
  });
  RequireValid(next_index == buffers.size(), kSegmentSubject, "number of buffers");
  for (StripeData& other : data.stripes) other.head_stops = data.stripes.front().head_stops;
  ValidateLayout(data);
  return data;
}

}  // namespace dsgd
