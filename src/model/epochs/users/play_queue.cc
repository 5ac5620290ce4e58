#include "model/epochs/users/play_queue.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>
#include <utility>

#include "base/huge_pages.h"
#include "model/epochs/users/bucket_sorter.h"
#include "model/epochs/users/item_sketch.h"
#include "model/epochs/users/user_rows.h"

namespace dsgd {
namespace {

constexpr size_t kPlaysPerPage = 256;
constexpr size_t kPlayPageBytes = kPlaysPerPage * sizeof(QueuedPlay);

}  // namespace

size_t EstimatePlayQueueBytes(size_t play_count, size_t user_count) {
  const size_t queued_count = std::min(play_count, kMaxQueuedPlayCount);
  const size_t bucket_count = user_count / kBucketUserCount + 1;
  // Sorting a bucket takes two copies of its plays.
  return (queued_count + 2 * (queued_count / bucket_count)) * sizeof(QueuedPlay) +
         bucket_count * kPlayPageBytes;
}

PlayQueue::PlayQueue(const SolverParameters& parameters, const std::byte* table,
                     std::span<std::byte> user_rows, size_t max_play_count, Executor& executor)
    : parameters_(parameters),
      layout_(parameters.rank),
      table_(table),
      user_rows_(user_rows),
      executor_(executor),
      cursors_((user_rows.size() / layout_.row_bytes + kBucketUserCount - 1) / kBucketUserCount),
      pages_(cursors_.size()),
      squared_errors_(cursors_.size()) {
  // Plays that exceed the limit are divided equally, as a small last part would be slow.
  const size_t part_count = max_play_count / kMaxQueuedPlayCount + 1;
  const size_t page_count = max_play_count / part_count / kPlaysPerPage + cursors_.size() + 1;
  storage_ = AllocateScratchBuffer((page_count + 1) * kPlayPageBytes);
  const size_t padding = -reinterpret_cast<uintptr_t>(storage_.data()) % kPlayPageBytes;
  plays_ = storage_.AsMutableSpan<QueuedPlay>().subspan(padding / sizeof(QueuedPlay),
                                                        page_count * kPlaysPerPage);
}

void PlayQueue::AddBlock(std::span<const BlockEntry> block,
                         std::span<const uint32_t> item_references) {
  QueuedPlay** const cursors = cursors_.data();
  const uint32_t* const references = item_references.data();
  VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
    // A block reads only some of the cache lines, which the CPU does not prefetch by itself.
    constexpr size_t kLookaheadBytes = 2048;
    __builtin_prefetch(
        std::bit_cast<void*>(reinterpret_cast<uintptr_t>(references + item) + kLookaheadBytes));
    const size_t bucket = user / kBucketUserCount;
    QueuedPlay* play = cursors[bucket];
    if (reinterpret_cast<uintptr_t>(play) % kPlayPageBytes == 0) [[unlikely]]
      play = AddPage(bucket);
    *play = QueuedPlay::Create(references[item], user, value);
    cursors[bucket] = play + 1;
    __builtin_prefetch(std::bit_cast<void*>(reinterpret_cast<uintptr_t>(play) + 64), /*rw=*/1);
  });
}

QueuedPlay* PlayQueue::AddPage(size_t bucket) {
  if (page_count_ * kPlaysPerPage == plays_.size()) Flush();
  return pages_[bucket]
      .emplace_back(plays_.subspan(page_count_++ * kPlaysPerPage, kPlaysPerPage))
      .data();
}

double PlayQueue::GetSquaredError() const {
  return std::accumulate(squared_errors_.begin(), squared_errors_.end(), 0.0);
}

// It is empty after the last bucket.
std::span<std::byte> PlayQueue::GetBucketRows(size_t bucket) const {
  const size_t bucket_bytes = kBucketUserCount * layout_.row_bytes;
  const auto rest = user_rows_.subspan(std::min(bucket * bucket_bytes, user_rows_.size()));
  return rest.first(std::min(bucket_bytes, rest.size()));
}

void PlayQueue::VisitBuckets(bool finishes_users) {
  // Waking a thread costs as much as many steps.
  constexpr size_t kMinTaskPageCount = 256;
  const size_t task_count =
      std::min({executor_.GetThreadCount(), pages_.size(), page_count_ / kMinTaskPageCount + 1});
  std::atomic<size_t> next_bucket = 0;
  RunParallelFor(executor_, task_count, [&](size_t /*task*/) {
    UserBatches batches;
    for (size_t bucket = next_bucket++; bucket < pages_.size(); bucket = next_bucket++) {
      if (!pages_[bucket].empty()) SolveBucket(bucket, batches);
      if (finishes_users) FinishBucket(bucket);
    }
  });
  page_count_ = 0;
}

void PlayQueue::SolveBucket(size_t bucket, UserBatches& batches) {
  std::vector<std::span<QueuedPlay>>& pages = pages_[bucket];
  pages.back() = {pages.back().data(), std::exchange(cursors_[bucket], nullptr)};
  const std::span<std::byte> rows = GetBucketRows(bucket);
  if (HasSketchedItems(parameters_)) {
    squared_errors_[bucket] += AddSketches(parameters_, pages, rows, GetBucketRows(bucket + 1));
  } else {
    SortBucket(parameters_, pages, rows, batches);
    SolveUserBatches(parameters_, batches, table_, rows.data());
  }
  solved_count_ += (pages.size() - 1) * kPlaysPerPage + pages.back().size();
  pages.clear();
}

void PlayQueue::FinishBucket(size_t bucket) {
  if (HasSketchedItems(parameters_)) return FinishSketchedUsers(parameters_, GetBucketRows(bucket));
  squared_errors_[bucket] = FinishUserRows(parameters_, GetBucketRows(bucket));
}

}  // namespace dsgd
