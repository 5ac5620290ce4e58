#include "ingest/shuffle/user_sample.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "ingest/shuffle/id_table.h"
#include "model/sampled_users.h"

namespace dsgd::shuffle {
namespace {

struct StopPair {
  uint32_t stop;
  uint32_t slot_and_role;  // slot * 2 + is_validation
  float value;
};

std::vector<StopPair> FindSampledPairs(const StripeData& stripe, const SampleSpec& spec,
                                       std::span<const uint64_t> column_offsets) {
  std::vector<StopPair> pairs;
  if (stripe.sampled_users.empty()) return pairs;
  constexpr uint32_t kNoSlot = UINT32_MAX;
  std::vector<uint32_t> slots(stripe.GetUserCount(), kNoSlot);
  for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) slots[user] = slot;
  for (const uint32_t is_validation : {0, 1}) {
    if (!is_validation && !spec.includes_training_pairs) continue;
    const BlockTable& table = is_validation ? stripe.validation : stripe.training;
    for (uint32_t column = 0; column + 1 < column_offsets.size(); ++column) {
      const auto first_stop = static_cast<uint32_t>(column_offsets[column]);
      VisitRatings(table.DecodeBlock(column), [&](uint32_t item, uint32_t user, float value) {
        if (slots[user] == kNoSlot) return;
        pairs.push_back({first_stop + item, slots[user] * 2 + is_validation, value});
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
    RequireValid(sample[slot].user() < segment.stripes[index].GetUserCount(), kIngestSubject,
                 "sampled user");
    users[index].push_back({static_cast<uint32_t>(slot), sample[slot].user()});
  }
  for (size_t index = 0; index < users.size(); ++index) {
    segment.stripes[index].sampled_users = Buffer::FromVector(std::move(users[index]));
  }
}

}  // namespace

uint64_t SampleSpec::ComputeUserHash(const IdView& id) const {
  return id.ComputeHash(MixBits(GetHashKey(seed, Side::kUsers)));
}

SampleCandidates ListSampleCandidates(const StripeData& stripe, const SampleSpec& spec) {
  std::vector<uint8_t> has_pairs(stripe.GetUserCount());
  stripe.validation.VisitAllRatings([&](uint32_t, uint32_t user, float) { has_pairs[user] = 1; });
  const IdColumn ids = IdColumn::Decode(stripe.user_ids);
  std::vector<std::pair<uint64_t, uint32_t>> users;
  for (uint32_t user = 0; user < has_pairs.size(); ++user) {
    if (has_pairs[user]) users.emplace_back(spec.ComputeUserHash(ids[user]), user);
  }
  // The first slots are exactly the smallest hashes. For the others, twice a stripe's share is
  // enough.
  const size_t count = std::min<size_t>(
      users.size(),
      std::max(GetProgressSampleSize(spec.grid_size), 2 * spec.max_user_count / spec.grid_size));
  std::ranges::nth_element(users, users.begin() + static_cast<ptrdiff_t>(count));
  SampleCandidates candidates;
  for (const auto& [hash, user] : std::span(users).first(count)) {
    auto& candidate = *candidates.Add();
    candidate.set_hash(hash);
    candidate.set_stripe(stripe.index);
    candidate.set_user(user);
  }
  return candidates;
}

void SelectSample(SampleCandidates& candidates, const SampleSpec& spec) {
  std::sort(candidates.pointer_begin(), candidates.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::tuple(left->hash(), left->stripe(), left->user()) <
                     std::tuple(right->hash(), right->stripe(), right->user());
            });
  const int count = std::min(candidates.size(), static_cast<int>(spec.max_user_count));
  candidates.DeleteSubrange(count, candidates.size() - count);
}

void SendSampledPairs(const SampleCandidates& sample, const SampleSpec& spec,
                      const std::function<IdView(uint32_t stop)>& get_item_id, SegmentData& segment,
                      Executor& executor, const Outbox& outbox) {
  AssignSlots(sample, segment);
  const auto column_offsets = segment.routes.offsets.AsSpan<uint64_t>();
  RunParallelFor(executor, segment.stripes.size(), [&](size_t stripe) {
    std::vector<ByteWriter> columns(segment.grid.size);
    for (const StopPair pair : FindSampledPairs(segment.stripes[stripe], spec, column_offsets)) {
      const auto column_end = std::ranges::upper_bound(column_offsets, pair.stop);
      ByteWriter& column = columns[column_end - column_offsets.begin() - 1];
      column.AppendCountedId(get_item_id(pair.stop), pair.slot_and_role);
      if (pair.slot_and_role % 2 == 1) column.AppendUint32(std::bit_cast<uint32_t>(pair.value));
    }
    SendStripeStreams(segment.grid, columns, outbox);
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
      RequireValid(item.has_value(), kIngestSubject, "sampled item");
      const auto is_validation = static_cast<uint32_t>(slot_and_role % 2);
      const auto value =
          static_cast<uint32_t>(is_validation ? reader.ReadInteger(sizeof(float)) : 0);
      pairs.push_back({static_cast<uint32_t>(slot_and_role / 2), *item, is_validation,
                       std::bit_cast<float>(value)});
    }
  }
  std::ranges::sort(pairs, {}, [](const SampledPair& pair) {
    return std::tuple(pair.slot, pair.item, pair.is_validation);
  });
  return Buffer::FromVector(std::move(pairs));
}

}  // namespace dsgd::shuffle
