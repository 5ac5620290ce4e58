#include "model/epochs/users/bucket_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <numeric>
#include <utility>

#include "model/epochs/users/user_rows.h"

namespace dsgd {
namespace {

// Sets `users` to the indices of the positive `counts`, in descending order of those.
void SortUsersByCount(std::span<const uint32_t> counts, std::vector<uint32_t>& users) {
  static constexpr uint32_t kLastBin = 127;
  const auto get_bin = [](uint32_t count) { return kLastBin - std::min(count, kLastBin); };
  std::array<uint32_t, kLastBin + 1> positions{};
  for (const uint32_t count : counts) ++positions[get_bin(count)];
  std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
  users.resize(counts.size());
  for (uint32_t user = 0; user < counts.size(); ++user) {
    users[positions[get_bin(counts[user])]++] = user;
  }
  users.resize(positions[kLastBin - 1]);
  std::ranges::sort(std::span(users).first(positions[0]), std::greater(),
                    [&](uint32_t user) { return counts[user]; });
}

// Sets free_slots and first_plays, and replaces each user's count by its first step times
// kUserBatchSize, plus its slot.
void PlanSteps(std::span<uint32_t> counts, size_t play_count, UserBatches& batches) {
  const std::span<const uint32_t> users = batches.users;
  std::vector<uint32_t>& free_slots = batches.free_slots;
  free_slots.assign(play_count / kUserBatchSize + counts[users.front()] + 1, 0);
  free_slots[0] = UINT32_MAX;
  batches.first_plays.assign(1, 0);
  uint32_t occupied_slots = 0;
  auto user = users.begin();
  for (uint32_t step = 0;; ++step) {
    occupied_slots &= ~free_slots[step];
    for (uint32_t slots = free_slots[step]; slots != 0 && user != users.end(); slots &= slots - 1) {
      const uint32_t slot = std::countr_zero(slots);
      occupied_slots |= 1U << slot;
      free_slots[step + std::exchange(counts[*user++], step * kUserBatchSize + slot)] |= 1U << slot;
    }
    if (occupied_slots == 0) break;
    batches.first_plays.push_back(batches.first_plays.back() + std::bit_width(occupied_slots));
  }
  free_slots.resize(batches.first_plays.size());
}

}  // namespace

void SortBucket(const SolverParameters& parameters, PlayPages plays, std::span<std::byte> user_rows,
                UserBatches& batches) {
  const RowLayout layout(parameters.rank);
  const size_t user_count = user_rows.size() / layout.row_bytes;
  const auto get_value_sum = [&](size_t user) {
    return reinterpret_cast<std::byte*>(&layout.GetState(&user_rows[user * layout.row_bytes])) +
           offsetof(SolvedUserState, value_sum);
  };
  std::array<float, kBucketUserCount> value_sums;
  for (size_t user = 0; user < user_count; ++user) {
    std::memcpy(&value_sums[user], get_value_sum(user), sizeof(float));
  }
  std::array<uint32_t, kBucketUserCount> counts{};
  std::vector<QueuedPlay>& unsorted = batches.unsorted_plays;
  unsorted.resize(std::max(unsorted.size(), plays.size() * plays.front().size()));
  QueuedPlay* end = unsorted.data();
  VisitPlays(plays, [&, offset = parameters.value_offset](QueuedPlay play) {
    value_sums[play.GetUser()] += std::abs(play.GetValue()) - offset;
    const auto step_count = static_cast<uint32_t>(play.NeedsStep());
    counts[play.GetUser()] += step_count;
    *end = play;
    end += step_count;
  });
  for (size_t user = 0; user < user_count; ++user) {
    std::memcpy(get_value_sum(user), &value_sums[user], sizeof(float));
  }

  SortUsersByCount(counts, batches.users);
  if (batches.users.empty()) return;
  PlanSteps(counts, end - unsorted.data(), batches);
  batches.plays.resize(
      std::max(batches.first_plays.back() + kPlayPaddingCount, batches.plays.size()));
  const uint32_t* const first_plays = batches.first_plays.data();
  QueuedPlay* const sorted = batches.plays.data();
  for (const QueuedPlay play : std::span(unsorted.data(), end)) {
    const uint32_t cursor = counts[play.GetUser()];
    counts[play.GetUser()] = cursor + kUserBatchSize;
    sorted[first_plays[cursor / kUserBatchSize] + cursor % kUserBatchSize] = play;
  }
}

}  // namespace dsgd
