#include "ingest/shuffle/user_sample.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "ingest/shuffle/id_table.h"
#include "model/sampled_users.h"

namespace dsgd::shuffle {
namespace {

enum PairRole : uint8_t { kTrainingPair, kValidationPair, kComparedPair };

// A stripe's pairs, whose items are those of its blocks.
struct StripePairs {
  std::span<const SampledPair> GetColumn(size_t column) const {
    if (offsets.empty()) return {};
    return {pairs.data() + offsets[column], pairs.data() + offsets[column + 1]};
  }

  std::vector<SampledPair> pairs;
  std::vector<size_t> offsets;  // By column.
};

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

// Returns the pairs of the stripe's sampled users, and sets stripe.ranked_users.
StripePairs ListSampledPairs(StripeData& stripe, const SampleSpec& spec, const ChartIndex& charts,
                             std::span<const uint64_t> column_offsets) {
  const auto sampled_users = stripe.sampled_users.AsSpan<SampledUser>();
  if (sampled_users.empty()) return {};
  std::vector<uint64_t> is_sampled(CountBitmapWords(stripe.GetUserCount()));  // It fits the cache.
  std::vector<uint32_t> indices(stripe.GetUserCount());
  for (uint32_t index = 0; const auto [slot, user] : sampled_users) {
    is_sampled[user / 64] |= uint64_t{1} << user % 64;
    indices[user] = index++;
  }
  std::vector<ChartPositions> positions(sampled_users.size());
  StripePairs result = {.offsets = {0}};
  for (uint32_t column = 0; column < spec.grid_size; ++column) {
    for (const PairRole role : {kTrainingPair, kValidationPair, kComparedPair}) {
      if (role == kTrainingPair && !spec.includes_training_pairs) continue;
      const bool is_validation = role == kValidationPair;
      const BlockTable& table = is_validation           ? stripe.validation
                                : role == kComparedPair ? stripe.compared
                                                        : stripe.training;
      VisitRatings(table.DecodeBlock(column), [&](uint32_t item, uint32_t user, float value) {
        if ((is_sampled[user / 64] >> user % 64 & 1) == 0) return;
        const uint32_t index = indices[user];
        result.pairs.push_back({sampled_users[index].slot, item, is_validation,
                                role == kComparedPair, is_validation ? value : 0});
        const auto stop = static_cast<uint32_t>(column_offsets[column] + item);
        if (const auto position = charts.FindPosition(GetUserGroup(stripe, user), stop))
          (is_validation ? positions[index].validation : positions[index].training)
              .push_back(*position);
      });
    }
    result.offsets.push_back(result.pairs.size());
  }
  if (spec.includes_training_pairs) stripe.ranked_users = ListRankedUsers(stripe, positions);
  return result;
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
                      const ChartIndex& charts, SegmentData& segment, Executor& executor,
                      const Outbox& outbox) {
  AssignSlots(sample, segment);
  const auto column_offsets = segment.routes.offsets.AsSpan<uint64_t>();
  std::vector<StripePairs> stripes(segment.stripes.size());
  RunParallelFor(executor, stripes.size(), [&](size_t index) {
    stripes[index] = ListSampledPairs(segment.stripes[index], spec, charts, column_offsets);
    segment.stripes[index].compared = {};
  });
  RunParallelFor(executor, spec.grid_size, [&](size_t index) {
    const auto column = static_cast<uint32_t>(index);
    std::vector<SampledPair> pairs;
    for (const StripePairs& stripe : stripes)
      std::ranges::copy(stripe.GetColumn(column), std::back_inserter(pairs));
    if (pairs.empty()) return;
    const std::vector<uint32_t> items = ListBitmapItems(segment.column_items.GetBitmap(column));
    for (SampledPair& pair : pairs) {
      RequireValid(pair.item < items.size(), kIngestSubject, "bitmap of a column");
      pair.item = items[pair.item];
    }
    const Buffer bytes = Buffer::FromVector(std::move(pairs));
    SendPieces({{segment.grid.GetSegment(column), column, bytes.AsText()}}, outbox);
  });
}

void CollectSampledPairs(const Pieces& pieces, StripeData& stripe) {
  if (pieces.empty()) return;
  std::vector<SampledPair> pairs;
  for (const Buffer& piece : pieces) {
    RequireValid(piece.size() % sizeof(SampledPair) == 0, kIngestSubject, "size of sampled pairs");
    for (const SampledPair& pair : piece.AsSpan<SampledPair>()) {
      RequireValid(pair.item < stripe.GetItemCount(), kIngestSubject, "sampled item");
      pairs.push_back(pair);
    }
  }
  std::ranges::sort(pairs, {}, [](const SampledPair& pair) { return pair.GetKey(); });
  pairs.shrink_to_fit();
  stripe.sampled_pairs = Buffer::FromVector(std::move(pairs));
}

}  // namespace dsgd::shuffle
