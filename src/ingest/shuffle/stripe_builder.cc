#include "ingest/shuffle/stripe_builder.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

struct PartUser {
  uint32_t part;
  uint32_t user;
};

// The distinct items of a stripe, called slots, in the order of their stops.
struct ItemSlots {
  std::vector<uint32_t> stops;         // By slot; the last one may be kNoStop.
  std::vector<Array<uint32_t>> slots;  // By part and index in the part's items.
};

// Returns the stripe's users by index, and sets its user table.
std::vector<PartUser> IndexUsers(const std::vector<StripePart>& parts, uint64_t hash_key,
                                 StripeData& stripe) {
  IdColumn ids;
  std::vector<PartUser> users;
  for (uint32_t part = 0; part < parts.size(); ++part) {
    for (const uint32_t user : parts[part].group.active_users) {
      ids.Append(parts[part].group.users[user]);
      users.push_back({part, user});
    }
  }
  CheckStripeUserCount(users.size());
  IdColumn sorted_ids;
  std::vector<PartUser> sorted_users;
  std::vector<uint64_t> rating_counts;
  rating_counts.reserve(users.size());
  for (const uint32_t index : SortIds(ids, hash_key)) {
    const auto [part, user] = sorted_users.emplace_back(users[index]);
    sorted_ids.Append(ids[index]);
    rating_counts.push_back(parts[part].group.training.GetRatings(user).size());
    stripe.training_count += rating_counts.back();
  }
  stripe.user_ids = sorted_ids.Encode();
  stripe.user_rating_counts = Buffer::FromVector(std::move(rating_counts));
  return sorted_users;
}

ItemSlots AssignItemSlots(const std::vector<StripePart>& parts, const SegmentRoutes& routes) {
  // A key holds the stop, the part and the index in the part's items.
  constexpr int kItemBits = 30;
  size_t key_count = 0;
  for (const StripePart& part : parts) key_count += part.items.group_indices.size();
  Array<uint64_t> keys(key_count);
  uint64_t* output = keys.data();
  ItemSlots result;
  for (uint64_t part = 0; part < parts.size(); ++part) {
    const GroupItems& items = parts[part].items;
    result.slots.emplace_back(items.training_counts.size());
    for (size_t bucket = 0, record = 0; bucket < routes.stops.size(); ++bucket) {
      for (; record < items.record_offsets[bucket + 1]; ++record) {
        const uint64_t stop = routes.stops[bucket][items.merged_indices[record]];
        *output++ = stop << 32 | part << kItemBits | items.group_indices[record];
      }
    }
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  result.stops.reserve(key_count);
  for (const uint64_t key : keys) {
    if (result.stops.empty() || result.stops.back() != key >> 32) result.stops.push_back(key >> 32);
    result.slots[static_cast<uint32_t>(key) >> kItemBits][key & ((1 << kItemBits) - 1)] =
        result.stops.size() - 1;
  }
  return result;
}

// Builds the training or the validation blocks with a counting sort by slot. Users are visited in
// index order, which the sort keeps.
class BlockTableBuilder {
 public:
  BlockTableBuilder(const std::vector<StripePart>& parts, const ItemSlots& items,
                    bool is_validation)
      : parts_(parts),
        items_(items),
        is_validation_(is_validation),
        positions_(Array<uint32_t>::CreateZeroed(items.stops.size())) {}

  BlockTable Build(const std::vector<PartUser>& users, std::span<const uint64_t> column_offsets,
                   Objective objective) {
    const uint64_t rating_count = CountRatings();
    if (rating_count == 0) return {};
    CheckStripeRatingCount(rating_count);
    // The sorted ratings leave room at the front for every jump, so encoding works in place.
    const uint64_t max_jump_count =
        std::min(rating_count, column_offsets.back() / (BlockEntry::kMaxItemDelta + 1));
    entries_ = Array<BlockEntry>(max_jump_count + rating_count);
    uint32_t position = max_jump_count;
    for (uint32_t& count : positions_) position += std::exchange(count, position);
    SortRatings(users);
    return EncodeBlocks(max_jump_count, column_offsets, objective);
  }

  uint64_t GetRatingCount() const { return rating_count_; }
  uint64_t GetLargestBlockRatings() const { return largest_block_ratings_; }

 private:
  uint64_t CountRatings() {
    uint64_t rating_count = 0;
    for (size_t part = 0; part < parts_.size(); ++part) {
      const GroupItems& items = parts_[part].items;
      const auto& counts = is_validation_ ? items.validation_counts : items.training_counts;
      for (size_t item = 0; item < counts.size(); ++item) {
        if (counts[item] == 0) continue;
        positions_[items_.slots[part][item]] += counts[item];
        rating_count += counts[item];
      }
    }
    return rating_count;
  }

  void SortRatings(const std::vector<PartUser>& users) {
    BlockEntry* const entries = entries_.data();
    uint32_t* const positions = positions_.data();
    for (uint32_t index = 0; index < users.size(); ++index) {
      const auto [part, user] = users[index];
      const RatingGroup& group = parts_[part].group;
      const uint32_t* const slots = items_.slots[part].data();
      for (const ItemValue rating :
           (is_validation_ ? group.validation : group.training).GetRatings(user)) {
        entries[positions[slots[rating.item]]++] = {.user_and_delta = index, .value = rating.value};
      }
    }
  }

  BlockTable EncodeBlocks(uint32_t position, std::span<const uint64_t> column_offsets,
                          Objective objective) {
    std::vector<uint64_t> offsets(column_offsets.size());
    size_t slot = 0;
    for (size_t column = 0; column + 1 < offsets.size(); ++column) {
      const uint32_t first_position = position;
      BlockWriter writer(entries_.data() + offsets[column]);
      for (; slot < positions_.size() && items_.stops[slot] < column_offsets[column + 1]; ++slot) {
        const uint32_t item = items_.stops[slot] - column_offsets[column];
        for (const uint32_t end = positions_[slot]; position < end; ++position) {
          const BlockEntry entry = entries_[position];
          writer.Append(item, entry.user_and_delta, ToStoredValue(objective, entry.value));
        }
      }
      offsets[column + 1] = writer.GetEnd() - entries_.data();
      rating_count_ += position - first_position;
      largest_block_ratings_ = std::max(largest_block_ratings_, position - first_position);
    }
    if (rating_count_ == 0) return {};
    entries_.Truncate(offsets.back());
    return {Buffer::FromVector(std::move(offsets)), entries_.GetBuffer()};
  }

  const std::vector<StripePart>& parts_;
  const ItemSlots& items_;
  const bool is_validation_;
  Array<uint32_t> positions_;  // By slot: the count, then the write position, then the end.
  Array<BlockEntry> entries_;
  uint64_t rating_count_ = 0;
  uint32_t largest_block_ratings_ = 0;
};

// The order of a stripe's entries is defined, so these sums have the same bits on every cluster.
void ComputeValueStatistics(const StripeData& stripe, proto::ingest::StripeStatistics& statistics) {
  double root_sum = 0;
  for (const uint64_t count : stripe.user_rating_counts.AsSpan<uint64_t>()) {
    root_sum += std::sqrt(static_cast<double>(count));
  }
  statistics.set_sqrt_user_ratings_sum(root_sum);
  if (stripe.training_count == 0) return;
  // Deviations from one of the values do not cancel when the mean is far from 0.
  const auto entries = stripe.training.entries.AsSpan<BlockEntry>();
  const double origin = entries.back().value;
  double sum = 0;
  double squared_sum = 0;
  VisitRatings(entries, [&](uint32_t, uint32_t, float value) {
    sum += value - origin;
    squared_sum += (value - origin) * (value - origin);
  });
  const double shift = sum / static_cast<double>(stripe.training_count);
  statistics.set_value_mean(origin + shift);
  statistics.set_squared_deviation_sum(std::max(0.0, squared_sum - sum * shift));
}

}  // namespace

void CheckStripeUserCount(uint64_t user_count) {
  if (user_count > BlockEntry::kJumpUser) {
    throw Error(ErrorCode::kInvalidArgument,
                "a stripe has {} users, but the limit is {}; increase grid_size", user_count,
                BlockEntry::kJumpUser);
  }
}

BuiltStripe BuildStripe(uint32_t stripe, std::vector<StripePart> parts, const SegmentRoutes& routes,
                        const TrainingOptions& options) {
  BuiltStripe result = {.data = {.index = stripe}};
  const auto users = IndexUsers(parts, GetHashKey(options.seed, Side::kUsers), result.data);
  const ItemSlots items = AssignItemSlots(parts, routes);
  const auto column_offsets = routes.routes.offsets.AsSpan<uint64_t>();
  for (const bool is_validation : {false, true}) {
    BlockTableBuilder builder(parts, items, is_validation);
    BlockTable table = builder.Build(users, column_offsets, options.objective);
    if (is_validation) {
      result.data.validation = std::move(table);
      result.statistics.set_validation_count(builder.GetRatingCount());
    } else {
      result.data.training = std::move(table);
      result.statistics.set_training_count(builder.GetRatingCount());
      result.statistics.set_largest_block_ratings(builder.GetLargestBlockRatings());
    }
  }
  parts.clear();
  result.statistics.set_stripe(stripe);
  ComputeValueStatistics(result.data, result.statistics);
  return result;
}

}  // namespace dsgd::shuffle
