#include "ingest/shuffle/holdout_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "ingest/shuffle/user_sample.h"
#include "model/sampled_users.h"

namespace dsgd::shuffle {
namespace {

using Pairs = std::vector<ItemValue>;

uint64_t ToMaxHash(double fraction) {
  return fraction < 1 ? static_cast<uint64_t>(fraction * 0x1p64) : UINT64_MAX;
}

// Consecutive versions must agree on it, so it must never change.
bool IsComparedPair(uint64_t user_hash, const IdView& item) {
  return item.ComputeHash(MixBits(user_hash)) <= UINT64_MAX / 10;
}

// Returns the user's ratings, which are `first` and then `second`.
std::span<ItemValue> AddPairs(UserRatings& ratings, uint32_t user, std::span<const ItemValue> first,
                              std::span<const ItemValue> second = {}) {
  const std::span<ItemValue> pairs = ratings.AddUser(user, first.size() + second.size());
  std::ranges::copy(second, std::ranges::copy(first, pairs.begin()).out);
  return pairs;
}

// Finds the few pairs of one user that the held-out rows change.
class ChangedPairs {
 public:
  // `pairs` must outlive the next calls.
  void SetPairs(std::span<const ItemValue> pairs) {
    // A low load avoids mispredicted probes, as long as the table fits in the cache.
    constexpr size_t kMaxSparseSlotCount = 1 << 12;
    for (const uint32_t position : positions_) slots_[position] = 0;
    positions_.clear();
    pairs_ = pairs;
    const size_t slot_count = std::bit_ceil(std::max(4 * pairs.size(), kMaxSparseSlotCount));
    if (slots_.size() < slot_count) slots_.resize(slot_count);
    shift_ = 64 - std::countr_zero(slot_count);
    for (uint32_t number = 0; const ItemValue pair : pairs)
      slots_[positions_.emplace_back(FindSlot(pair.item))] = ++number;
  }

  const ItemValue* Find(uint32_t item) const {
    const uint32_t number = slots_[FindSlot(item)];
    return number == 0 ? nullptr : &pairs_[number - 1];
  }

  void UpdateValues(std::span<ItemValue> pairs) {
    if (pairs_.empty()) return;
    if (candidates_.size() < pairs.size()) candidates_.resize(pairs.size());
    ItemValue** candidate = candidates_.data();
    const uint32_t* const slots = slots_.data();
    for (ItemValue& pair : pairs) {
      *candidate = &pair;
      candidate += slots[GetHomeSlot(pair.item)] != 0 ? 1 : 0;
    }
    for (ItemValue* pair : std::span(candidates_.data(), candidate)) {
      if (const ItemValue* changed = Find(pair->item)) *pair = *changed;
    }
  }

 private:
  size_t GetHomeSlot(uint32_t item) const { return item * 0x9e3779b97f4a7c15 >> shift_; }
  size_t FindSlot(uint32_t item) const {
    size_t position = GetHomeSlot(item);
    while (slots_[position] != 0 && pairs_[slots_[position] - 1].item != item)
      position = (position + 1) & (UINT64_MAX >> shift_);
    return position;
  }

  std::span<const ItemValue> pairs_;
  int shift_ = 0;
  std::vector<uint32_t> slots_;      // 0 if free, and otherwise 1 plus an index in pairs_.
  std::vector<uint32_t> positions_;  // Of the other slots.
  std::vector<ItemValue*> candidates_;
};

}  // namespace

HoldoutSample HoldoutSample::Plan(const DatasetSummary& summary,
                                  const proto::ingest::Totals& totals) {
  // A group may have its own items, which then lose this share of the held-out plays.
  constexpr double kMaxGroupFraction = 0.25;
  const uint32_t group_user_count = GetGroupSampleSize(kRankedUserCount, summary.groups.size());
  HoldoutSample sample{ToMaxHash(summary.holdout_user_fraction)};
  for (const GroupCounts& group : summary.groups) {
    const uint64_t count = totals.groups().at(group.name).holdout_candidate_count();
    const double fraction = group_user_count / static_cast<double>(std::max<uint64_t>(count, 1));
    sample.max_group_hashes.push_back(
        std::max(sample.max_uniform_hash, ToMaxHash(std::min(fraction, kMaxGroupFraction))));
  }
  sample.max_group_hashes.push_back(sample.max_uniform_hash);
  return sample;
}

void CountHoldoutCandidates(const RatingGroup& group, const SharedIdTable& items,
                            proto::ingest::Totals& totals) {
  absl::flat_hash_map<uint32_t, uint64_t> counts;  // By UserTraits::group.
  for (const uint32_t user : group.active_users) {
    if (!group.training.GetRatings(user).empty() &&
        std::ranges::any_of(group.validation.GetRatings(user),
                            [](ItemValue pair) { return pair.value > 0; })) {
      ++counts[group.traits[user].group];
    }
  }
  for (const auto [name, count] : counts) {
    totals.set_holdout_candidate_count(totals.holdout_candidate_count() + count);
    if (name != UserTraits::kNoGroup)
      (*totals.mutable_groups())[items.GetId(name).ToText()].set_holdout_candidate_count(count);
  }
}

void HoldOutComparedPairs(const HoldoutSample& sample, const SharedIdTable& items,
                          RatingGroup& group) {
  UserRatings added;
  UserRatings refit;
  Pairs compared;
  Pairs unchanged;
  ChangedPairs changes;
  for (const uint32_t user : group.active_users) {
    compared.clear();
    unchanged.clear();
    if (const uint64_t hash = ComputeSampleHash(group.users[user]);
        hash <= sample.max_uniform_hash) {
      const std::span<const ItemValue> training = group.training.GetRatings(user);
      const auto select_pair = [&](size_t index, const IdView& item) {
        if (training[index].value > 0 && IsComparedPair(hash, item))
          compared.push_back(training[index]);
      };
      items.VisitIds(training, select_pair, &ItemValue::item);
      if (compared.size() == training.size()) {
        compared.clear();
      } else {
        size_t removed_count = 0;
        group.RemoveTrainingPairsIf(user, [&](ItemValue pair) {
          const bool is_compared =
              removed_count < compared.size() && compared[removed_count].item == pair.item;
          removed_count += is_compared ? 1 : 0;
          return is_compared;
        });
        changes.SetPairs(group.refit.GetRatings(user));
        changes.UpdateValues(compared);
        std::ranges::copy_if(compared, std::back_inserter(unchanged),
                             [&](ItemValue pair) { return changes.Find(pair.item) == nullptr; });
      }
    }
    AddPairs(group.compared, user, compared);
    AddPairs(added, user, group.added.GetRatings(user), compared);
    AddPairs(refit, user, group.refit.GetRatings(user), unchanged);
  }
  group.added = std::move(added);
  group.refit = std::move(refit);
}

void TrainUnsampledPairs(const HoldoutSample& sample, const std::vector<bool>& is_new_item,
                         RatingGroup& group) {
  UserRatings training;
  UserRatings refit;
  Pairs new_item_pairs;
  ChangedPairs changes;
  const auto has_new_item = [&](ItemValue pair) { return is_new_item[pair.item]; };
  for (const uint32_t user : group.active_users) {
    const std::span<const ItemValue> earlier = group.training.GetRatings(user);
    const std::span<const ItemValue> added = group.added.GetRatings(user);
    changes.SetPairs(group.refit.GetRatings(user));
    const size_t group_index =
        std::min<size_t>(group.traits[user].group, sample.max_group_hashes.size() - 1);
    const bool is_held_out =
        ComputeSampleHash(group.users[user]) <= sample.max_group_hashes[group_index] &&
        !earlier.empty() && !std::ranges::all_of(added, has_new_item);
    changes.UpdateValues(
        AddPairs(is_held_out ? refit : training, user, earlier, added).first(earlier.size()));
    if (is_held_out) {
      new_item_pairs.clear();
      std::ranges::copy_if(added, std::back_inserter(new_item_pairs), has_new_item);
      AddPairs(training, user, earlier, new_item_pairs);
    }
    const auto is_trained = [&](ItemValue pair) { return !is_held_out || has_new_item(pair); };
    group.added.RemoveRatingsIf(user, is_trained);
    group.compared.RemoveRatingsIf(user, is_trained);
    // The other entries are neutral pairs, or have items without a row. They are only known items.
    group.validation.RemoveRatingsIf(user, [&](ItemValue pair) {
      return changes.Find(pair.item) != nullptr && is_trained(pair);
    });
  }
  group.training = std::move(training);
  group.refit = std::move(refit);
}

}  // namespace dsgd::shuffle
