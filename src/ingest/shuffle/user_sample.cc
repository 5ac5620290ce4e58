#include "ingest/shuffle/user_sample.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {
namespace {

// Every stripe scores every sampled user, so a larger grid takes a smaller sample.
size_t GetSampleSize(uint32_t grid_size) { return std::clamp((1U << 20) / grid_size, 512U, 2048U); }

struct StopPair {
  uint32_t stop;
  uint32_t slot_and_role;  // slot * 2 + is_validation
};

std::vector<StopPair> FindSampledPairs(const StripeData& stripe,
                                       std::span<const uint64_t> column_offsets) {
  std::vector<StopPair> pairs;
  if (stripe.sampled_users.empty()) return pairs;
  constexpr uint16_t kNoSlot = UINT16_MAX;
  std::vector<uint16_t> slots(stripe.GetUserCount(), kNoSlot);
  for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) slots[user] = slot;
  for (const uint32_t is_validation : {0, 1}) {
    const BlockTable& table = is_validation ? stripe.validation : stripe.training;
    for (uint32_t column = 0; column + 1 < column_offsets.size(); ++column) {
      const auto first_stop = static_cast<uint32_t>(column_offsets[column]);
      VisitRatings(table.GetBlock(column), [&](uint32_t item, uint32_t user, float) {
        if (slots[user] == kNoSlot) return;
        pairs.push_back({first_stop + item, slots[user] * 2 + is_validation});
      });
    }
  }
  return pairs;
}

void AssignSlots(const SampleCandidates& sample, SegmentData& segment) {
  std::vector<std::vector<SampledUser>> users(segment.stripes.size());
  for (int slot = 0; slot < sample.size(); ++slot) {
    const uint32_t index = sample[slot].stripe() - segment.grid.GetFirstStripe(segment.segment);
    if (index >= users.size()) continue;
    RequireValid(sample[slot].user() < segment.stripes[index].GetUserCount(), "sampled user");
    users[index].push_back({static_cast<uint32_t>(slot), sample[slot].user()});
  }
  for (size_t index = 0; index < users.size(); ++index) {
    segment.stripes[index].sampled_users = Buffer::FromVector(std::move(users[index]));
  }
}

}  // namespace

SampleCandidates ListSampleCandidates(const StripeData& stripe, uint32_t grid_size, uint64_t seed) {
  std::vector<uint8_t> has_pairs(stripe.GetUserCount());
  VisitRatings(stripe.validation.entries.AsSpan<BlockEntry>(),
               [&](uint32_t, uint32_t user, float) { has_pairs[user] = 1; });
  const IdColumn ids = IdColumn::Decode(stripe.user_ids);
  const uint64_t hash_key = MixBits(GetHashKey(seed, Side::kUsers));
  std::vector<std::pair<uint64_t, uint32_t>> users;
  for (uint32_t user = 0; user < has_pairs.size(); ++user) {
    if (has_pairs[user]) users.emplace_back(ids[user].ComputeHash(hash_key), user);
  }
  const size_t count = std::min(users.size(), GetSampleSize(grid_size));
  std::ranges::nth_element(users, users.begin() + count);
  SampleCandidates candidates;
  for (const auto& [hash, user] : std::span(users).first(count)) {
    auto& candidate = *candidates.Add();
    candidate.set_hash(hash);
    candidate.set_stripe(stripe.index);
    candidate.set_user(user);
  }
  return candidates;
}

void SelectSample(SampleCandidates& candidates, uint32_t grid_size) {
  std::sort(candidates.pointer_begin(), candidates.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::tuple(left->hash(), left->stripe(), left->user()) <
                     std::tuple(right->hash(), right->stripe(), right->user());
            });
  const int count = std::min<int>(candidates.size(), GetSampleSize(grid_size));
  candidates.DeleteSubrange(count, candidates.size() - count);
}

void SendSampledPairs(const SampleCandidates& sample, const std::vector<IdColumn>& item_ids,
                      const SegmentRoutes& routes, SegmentData& segment, Executor& executor,
                      const Outbox& outbox) {
  AssignSlots(sample, segment);
  const auto column_offsets = routes.routes.offsets.AsSpan<uint64_t>();
  // By stop: the bucket and the index in the bucket's list. A relay stop has neither.
  std::vector<std::pair<uint32_t, uint32_t>> items(column_offsets.back(), {0, kNoStop});
  RunParallelFor(executor, routes.stops.size(), [&](size_t bucket) {
    for (size_t index = 0; index < routes.stops[bucket].size(); ++index) {
      if (const uint32_t stop = routes.stops[bucket][index]; stop != kNoStop) {
        items[stop] = {bucket, index};
      }
    }
  });
  RunParallelFor(executor, segment.stripes.size(), [&](size_t stripe) {
    std::map<uint32_t, ByteWriter> columns;
    for (const StopPair pair : FindSampledPairs(segment.stripes[stripe], column_offsets)) {
      const auto column_end = std::ranges::upper_bound(column_offsets, pair.stop);
      const auto [bucket, index] = items[pair.stop];
      RequireValid(index < item_ids[bucket].size(), "item route");
      columns[column_end - column_offsets.begin() - 1].AppendCountedId(item_ids[bucket][index],
                                                                       pair.slot_and_role);
    }
    std::vector<OutgoingPiece> pieces;
    pieces.reserve(columns.size());
    for (const auto& [column, bytes] : columns) {
      pieces.push_back({segment.grid.GetSegment(column), column, bytes.GetBytes()});
    }
    SendPieces(pieces, outbox);
  });
}

Buffer CollectSampledPairs(const Pieces& pieces, const StripeData& stripe, uint64_t seed) {
  if (pieces.empty()) return {};
  const uint64_t hash_key = GetHashKey(seed, Side::kItems);
  const IdTable items = IndexIds(IdColumn::Decode(stripe.item_ids), hash_key);
  std::vector<SampledPair> pairs;
  for (const Buffer& piece : pieces) {
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const auto [id, slot_and_role] = reader.ReadCountedId();
      const auto item = items.Find(id, id.ComputeHash(hash_key));
      RequireValid(item.has_value(), "sampled item");
      pairs.push_back({static_cast<uint32_t>(slot_and_role / 2), *item,
                       static_cast<uint32_t>(slot_and_role % 2)});
    }
  }
  std::ranges::sort(pairs, {}, [](const SampledPair& pair) {
    return std::tuple(pair.slot, pair.item, pair.is_validation);
  });
  return Buffer::FromVector(std::move(pairs));
}

}  // namespace dsgd::shuffle
