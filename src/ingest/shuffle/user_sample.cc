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
enum PairRole : uint8_t { kTrainingPair, kValidationPair, kComparedPair, kPairRoleCount };

GroupIndex GetUserGroup(const StripeData& stripe, uint32_t user) {
  return stripe.user_groups.empty() ? 0 : stripe.user_groups.AsSpan<GroupIndex>()[user];
}

// `positions` are like stripe.sampled_users.
Buffer ListRankedUsers(const StripeData& stripe, std::span<const ChartPositions> positions) {
  std::vector<RankedUser> users;
  for (const auto [slot, user] : stripe.sampled_users.AsSpan<SampledUser>()) {
    users.push_back({slot, GetUserGroup(stripe, user),
                     static_cast<uint32_t>(stripe.user_rating_counts.AsSpan<uint64_t>()[user]),
                     positions[users.size()].ComputeHitMask()});
  }
  return Buffer::FromVector(std::move(users));
}

// Returns the pairs of the stripe's sampled users, by column, and sets stripe.ranked_users.
std::vector<ByteWriter> WriteSampledPairs(StripeData& stripe, const SampleSpec& spec,
                                          const SampledItems& items,
                                          std::span<const uint64_t> column_offsets) {
  std::vector<ByteWriter> columns(spec.grid_size);
  const auto sampled_users = stripe.sampled_users.AsSpan<SampledUser>();
  if (sampled_users.empty()) return columns;
  constexpr uint32_t kNotSampled = UINT32_MAX;
  std::vector<uint32_t> indices(stripe.GetUserCount(), kNotSampled);
  for (uint32_t index = 0; const SampledUser& user : sampled_users) indices[user.user] = index++;
  std::vector<ChartPositions> positions(sampled_users.size());
  for (const PairRole role : {kTrainingPair, kValidationPair, kComparedPair}) {
    if (role == kTrainingPair && !spec.includes_training_pairs) continue;
    const BlockTable& table = role == kValidationPair ? stripe.validation
                              : role == kComparedPair ? stripe.compared
                                                      : stripe.training;
    const auto role_positions =
        role == kValidationPair ? &ChartPositions::validation : &ChartPositions::training;
    for (uint32_t column = 0; column < spec.grid_size; ++column) {
      VisitRatings(table.DecodeBlock(column), [&](uint32_t item, uint32_t user, float value) {
        const uint32_t index = indices[user];
        if (index == kNotSampled) return;
        const IdView id = items.dictionary.GetId(items.stop_items[column_offsets[column] + item]);
        columns[column].AppendCountedId(id, sampled_users[index].slot * kPairRoleCount + role);
        if (role == kValidationPair) columns[column].AppendUint32(std::bit_cast<uint32_t>(value));
        if (const auto position = items.charts.FindPosition(GetUserGroup(stripe, user), id))
          (positions[index].*role_positions).push_back(*position);
      });
    }
  }
  if (spec.includes_training_pairs) stripe.ranked_users = ListRankedUsers(stripe, positions);
  return columns;
}

// Decides about users in ascending order of hash.
class SampleFilter {
 public:
  SampleFilter(size_t uniform_count, size_t group_count, size_t group_user_count)
      : uniform_count_(uniform_count), group_counts_(group_count, group_user_count) {}

  // Returns whether `candidate` is in the sample, and updates its is_for_group.
  bool SelectCandidate(proto::ingest::SampleCandidate& candidate) {
    const uint32_t group = candidate.group();
    const bool is_needed = group < group_counts_.size() && group_counts_[group] > 0;
    if (is_needed) --group_counts_[group];
    if (uniform_count_ == 0) candidate.set_is_for_group(true);
    if (candidate.is_for_group()) return is_needed;
    --uniform_count_;
    return true;
  }

 private:
  // The numbers of users that are still needed.
  size_t uniform_count_;
  std::vector<size_t> group_counts_;
};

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
  constexpr size_t kMinGroupShare = 16;
  SampleFilter filter(
      count, spec.group_count,
      spec.group_user_count == 0 ? 0 : 2 * spec.group_user_count / spec.grid_size + kMinGroupShare);
  std::ranges::sort(users);
  SampleCandidates candidates;
  for (const auto& [hash, user] : users) {
    proto::ingest::SampleCandidate candidate;
    candidate.set_group(GetUserGroup(stripe, user));
    candidate.set_is_for_group(hash > spec.max_uniform_hash);
    if (!filter.SelectCandidate(candidate)) continue;
    candidate.set_hash(hash);
    candidate.set_stripe(stripe.index);
    candidate.set_user(user);
    if (spec.includes_training_pairs) {
      candidate.set_pair_count(stripe.user_rating_counts.AsSpan<uint64_t>()[user] +
                               validation_counts[user]);
    }
    candidates.Add(std::move(candidate));
  }
  return candidates;
}

void SelectSample(SampleCandidates& candidates, const SampleSpec& spec) {
  std::sort(candidates.pointer_begin(), candidates.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::tuple(left->hash(), left->stripe(), left->user()) <
                     std::tuple(right->hash(), right->stripe(), right->user());
            });
  SampleFilter filter(spec.max_user_count, spec.group_count, spec.group_user_count);
  int count = 0;
  for (int index = 0; index < candidates.size(); ++index) {
    if (filter.SelectCandidate(candidates[index])) candidates.SwapElements(count++, index);
  }
  candidates.DeleteSubrange(count, candidates.size() - count);
}

SampleCandidates FinishSample(SampleCandidates candidates, SampleSpec spec) {
  spec.max_user_count = 0;
  for (uint64_t pair_count = 0; const auto& candidate : candidates) {
    if (candidate.is_for_group()) continue;
    pair_count += candidate.pair_count();
    if (pair_count > kMaxSampledPairCount && spec.max_user_count >= kMaxProgressUserCount) break;
    ++spec.max_user_count;
  }
  SelectSample(candidates, spec);
  std::stable_partition(candidates.pointer_begin(), candidates.pointer_end(),
                        [](const auto* candidate) { return !candidate->is_for_group(); });
  return candidates;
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
    segment.stripes[stripe].compared = {};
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
      pairs.push_back({slot, *item, role == kValidationPair, role == kComparedPair,
                       std::bit_cast<float>(value)});
    }
  }
  std::ranges::sort(pairs, {}, &SampledPair::GetKey);
  stripe.sampled_pairs = Buffer::FromVector(std::move(pairs));
}

}  // namespace dsgd::shuffle
