#include "model/epochs/users/play_queue.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <functional>
#include <numeric>

#include "base/huge_pages.h"
#include "model/epochs/users/item_table.h"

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

// Sets first_steps and first_plays, and replaces each user's count by its first step times
// kUserBatchSize, plus its index in the batch.
void PlanSteps(std::span<uint32_t> counts, UserBatches& batches) {
  batches.first_steps.clear();
  batches.first_plays.clear();
  uint32_t play_count = 0;
  for (size_t first = 0; first < batches.users.size(); first += kUserBatchSize) {
    const auto first_step = static_cast<uint32_t>(batches.first_plays.size());
    batches.first_steps.push_back(first_step);
    auto size =
        static_cast<uint32_t>(std::min<size_t>(kUserBatchSize, batches.users.size() - first));
    for (uint32_t step_count = 0; size > 0; --size) {
      uint32_t& count = counts[batches.users[first + size - 1]];
      for (; step_count < count; ++step_count, play_count += size) {
        batches.first_plays.push_back(play_count);
      }
      count = first_step * kUserBatchSize + size - 1;
    }
  }
  batches.first_steps.push_back(static_cast<uint32_t>(batches.first_plays.size()));
  batches.first_plays.push_back(play_count);
}

}  // namespace

size_t EstimatePlayQueueBytes(size_t play_count, size_t user_count) {
  const size_t queued_count = std::min(play_count, kMaxQueuedPlayCount);
  const size_t bucket_count = user_count / PlayQueue::kBucketUserCount + 1;
  // A sorted bucket is a second copy of its plays.
  return (queued_count + queued_count / bucket_count + bucket_count * PlayQueue::kPageSize) *
         sizeof(PlayQueue::Play);
}

PlayQueue::PlayQueue(const SolverParameters& parameters, std::span<std::byte> user_rows,
                     size_t max_play_count, Executor& executor)
    : parameters_(parameters),
      layout_(parameters.rank),
      user_rows_(user_rows),
      executor_(executor),
      cursors_((user_rows.size() / layout_.row_bytes + kBucketUserCount - 1) / kBucketUserCount),
      pages_(cursors_.size()) {
  // Plays that exceed the limit are divided equally, as a small last part would be slow.
  const size_t part_count = max_play_count / kMaxQueuedPlayCount + 1;
  const size_t size = (max_play_count / part_count / kPageSize + cursors_.size() + 1) * kPageSize;
  storage_ = AllocateScratchBuffer(size * sizeof(Play));
}

void PlayQueue::AddBlock(std::span<const BlockEntry> block, const std::byte* table,
                         std::span<const uint32_t> row_indices) {
  constexpr uint64_t kAddressMultiplier = kBucketUserCount / kGroupSize;
  const uint64_t first_row = reinterpret_cast<uintptr_t>(table) * kAddressMultiplier;
  const uint64_t row_stride = GetItemTableRowBytes(parameters_) * kAddressMultiplier;
  PageCursor* const cursors = cursors_.data();
  const auto add_plays = [&](const auto& get_row) {
    VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
      PageCursor& cursor = cursors[user / kBucketUserCount];
      if (cursor.next == cursor.end) [[unlikely]]
        AddPage(user / kBucketUserCount);
      Play* const play = cursor.next++;
      *play = {first_row + get_row(item) * row_stride + user % kBucketUserCount, value};
      __builtin_prefetch(reinterpret_cast<std::byte*>(play) + 64, /*rw=*/1);
    });
  };
  if (row_indices.empty()) return add_plays([](uint32_t item) { return item; });
  add_plays([row_indices](uint32_t item) {
    // A block reads only some of the cache lines, which the CPU does not prefetch by itself.
    constexpr size_t kLookahead = 512;
    __builtin_prefetch(&row_indices[std::min(item + kLookahead, row_indices.size() - 1)]);
    return row_indices[item];
  });
}

void PlayQueue::AddPage(size_t bucket) {
  const auto plays = storage_.AsMutableSpan<Play>();
  if ((page_count_ + 1) * kPageSize > plays.size()) Flush();
  Play* const page = &plays[page_count_++ * kPageSize];
  pages_[bucket].push_back(page);
  cursors_[bucket] = {page, page + kPageSize};
}

void PlayQueue::VisitPlays(size_t bucket, const auto& visit) const {
  const std::vector<Play*>& pages = pages_[bucket];
  for (size_t index = 0; index < pages.size(); ++index) {
    const bool is_last = index + 1 == pages.size();
    const Play* const next_page = pages[is_last ? index : index + 1];
    const Play* const page = pages[index];
    const size_t size = is_last ? cursors_[bucket].next - page : kPageSize;
#pragma GCC unroll 4
    for (size_t offset = 0; offset < size; ++offset) {
      __builtin_prefetch(next_page + offset);
      visit(page[offset]);
    }
  }
}

void PlayQueue::SortBucket(size_t bucket, UserBatches& batches) const {
  std::array<uint32_t, kBucketUserCount> counts{};
  VisitPlays(bucket, [&](Play play) { ++counts[play.item_and_user % kBucketUserCount]; });
  SortUsersByCount(counts, batches.users);
  PlanSteps(counts, batches);
  const size_t size = batches.first_plays.back() + kPlayPaddingCount;
  batches.item_rows.resize(std::max(size, batches.item_rows.size()));
  batches.values.resize(batches.item_rows.size());
  const uint32_t* const first_plays = batches.first_plays.data();
  const std::byte** const item_rows = batches.item_rows.data();
  float* const values = batches.values.data();
  VisitPlays(bucket, [&counts, first_plays, item_rows, values](Play play) {
    uint32_t& cursor = counts[play.item_and_user % kBucketUserCount];
    const uint32_t position = first_plays[cursor / kUserBatchSize] + cursor % kUserBatchSize;
    cursor += kUserBatchSize;
    item_rows[position] =
        std::bit_cast<const std::byte*>(play.item_and_user / kBucketUserCount * kGroupSize);
    values[position] = play.value;
  });
}

void PlayQueue::Flush() {
  // Waking a thread costs as much as many steps.
  constexpr size_t kMinTaskPageCount = 256;
  const size_t task_count =
      std::min({executor_.GetThreadCount(), pages_.size(), page_count_ / kMinTaskPageCount + 1});
  std::atomic<size_t> next_bucket = 0;
  RunParallelFor(executor_, task_count, [&](size_t /*task*/) {
    UserBatches batches;
    for (size_t bucket = next_bucket++; bucket < pages_.size(); bucket = next_bucket++) {
      if (pages_[bucket].empty()) continue;
      SortBucket(bucket, batches);
      SolveUserBatches(parameters_, batches,
                       &user_rows_[bucket * kBucketUserCount * layout_.row_bytes]);
      solved_count_ += batches.first_plays.back();
      pages_[bucket].clear();
      cursors_[bucket] = {};
    }
  });
  page_count_ = 0;
}

}  // namespace dsgd
