#include "ingest/shuffle/user_sample.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "ingest/shuffle/id_table.h"
#include "model/sampled_users.h"

namespace dsgd::shuffle {
namespace {

// A pair travels as its item's id, counted as slot * kPairRoleCount + role.
enum PairRole : uint8_t { kTrainingPair, kValidationPair, kPairRoleCount };

// Returns the pairs of the stripe's sampled users, by column.
std::vector<ByteWriter> WriteSampledPairs(const StripeData& stripe, const SampleSpec& spec,
                                          const SampledItems& items,
                                          std::span<const uint64_t> column_offsets) {
  std::vector<ByteWriter> columns(spec.grid_size);
  if (stripe.sampled_users.empty()) return columns;
  constexpr uint32_t kNoSlot = UINT32_MAX;
  std::vector<uint32_t> slots(stripe.GetUserCount(), kNoSlot);
  for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) slots[user] = slot;
  for (const PairRole role : {kTrainingPair, kValidationPair}) {
    if (role == kTrainingPair && !spec.includes_training_pairs) continue;
    const BlockTable& table = role == kValidationPair ? stripe.validation : stripe.training;
    for (uint32_t column = 0; column < spec.grid_size; ++column) {
      VisitRatings(table.DecodeBlock(column), [&](uint32_t item, uint32_t user, float value) {
        if (slots[user] == kNoSlot) return;
        columns[column].AppendCountedId(
            items.dictionary.GetId(items.stop_items[column_offsets[column] + item]),
            slots[user] * kPairRoleCount + role);
        if (role == kValidationPair) columns[column].AppendUint32(std::bit_cast<uint32_t>(value));
      });
    }
  }
  return columns;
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

uint64_t ComputeSampleHash(const IdView& id) {
  return id.ComputeHash(MixBits(GetHashKey(/*seed=*/0, Side::kUsers)));
}

SampleCandidates ListSampleCandidates(const StripeData& stripe, const SampleSpec& spec) {
  std::vector<uint32_t> validation_counts(stripe.GetUserCount());
  stripe.validation.VisitAllRatings(
      [&](uint32_t, uint32_t user, float) { ++validation_counts[user]; });
  const IdColumn ids = IdColumn::Decode(stripe.user_ids);
  std::vector<std::pair<uint64_t, uint32_t>> users;
  for (uint32_t user = 0; user < validation_counts.size(); ++user) {
    if (validation_counts[user] > 0) users.emplace_back(ComputeSampleHash(ids[user]), user);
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
    if (!spec.includes_training_pairs) continue;
    candidate.set_pair_count(stripe.user_rating_counts.AsSpan<uint64_t>()[user] +
                             validation_counts[user]);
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

SampleCandidates LimitSampledPairs(SampleCandidates sample) {
  int count = 0;
  for (uint64_t pair_count = 0; count < sample.size(); ++count) {
    pair_count += sample[count].pair_count();
    if (pair_count > kMaxSampledPairCount && std::cmp_greater_equal(count, kMaxProgressUserCount))
      break;
  }
  sample.DeleteSubrange(count, sample.size() - count);
  return sample;
}

void SendSampledPairs(const SampleCandidates& sample, const SampleSpec& spec,
                      const SampledItems& items, SegmentData& segment, Executor& executor,
                      const Outbox& outbox) {
  AssignSlots(sample, segment);
  const auto column_offsets = segment.routes.offsets.AsSpan<uint64_t>();
  RunParallelFor(executor, segment.stripes.size(), [&](size_t stripe) {
    std::vector<ByteWriter> columns =
        WriteSampledPairs(segment.stripes[stripe], spec, items, column_offsets);
    SendStripeStreams(segment.grid, columns, outbox);
  });
}

void CollectSampledPairs(const Pieces& pieces, StripeData& stripe, uint64_t seed) {
  if (pieces.empty()) return;
  const uint64_t hash_key = GetHashKey(seed, Side::kItems);
  const IdTable items = IndexIds(IdColumn::Decode(stripe.item_ids), hash_key);
  std::vector<SampledPair> pairs;
  for (const Buffer& piece : pieces) {
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const auto [id, slot_and_role] = reader.ReadCountedId();
      const auto item = items.Find(id, id.ComputeHash(hash_key));
      const auto slot = static_cast<uint32_t>(slot_and_role / kPairRoleCount);
      const auto role = static_cast<uint32_t>(slot_and_role % kPairRoleCount);
      RequireValid(item.has_value(), kIngestSubject, "sampled item");
      const auto value =
          static_cast<uint32_t>(role == kValidationPair ? reader.ReadInteger(sizeof(float)) : 0);
      pairs.push_back({slot, *item, role, std::bit_cast<float>(value)});
    }
  }
  std::ranges::sort(pairs, {}, &SampledPair::GetKey);
  stripe.sampled_pairs = Buffer::FromVector(std::move(pairs));
}

}  // namespace dsgd::shuffle
