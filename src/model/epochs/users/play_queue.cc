#include "model/epochs/users/play_queue.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "base/huge_pages.h"
#include "model/epochs/users/bucket_sorter.h"
#include "model/epochs/users/item_sketch.h"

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
      pages_(cursors_.size()) {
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

void PlayQueue::Flush() {
  // Waking a thread costs as much as many steps.
  constexpr size_t kMinTaskPageCount = 256;
  const size_t task_count =
      std::min({executor_.GetThreadCount(), pages_.size(), page_count_ / kMinTaskPageCount + 1});
  const size_t bucket_bytes = kBucketUserCount * layout_.row_bytes;
  std::atomic<size_t> next_bucket = 0;
  RunParallelFor(executor_, task_count, [&](size_t /*task*/) {
    UserBatches batches;
    for (size_t bucket = next_bucket++; bucket < pages_.size(); bucket = next_bucket++) {
      std::vector<std::span<QueuedPlay>>& pages = pages_[bucket];
      if (pages.empty()) continue;
      pages.back() = {pages.back().data(), std::exchange(cursors_[bucket], nullptr)};
      const auto rows = user_rows_.subspan(
          bucket * bucket_bytes, std::min(bucket_bytes, user_rows_.size() - bucket * bucket_bytes));
      if (HasSketchedItems(parameters_)) {
        sketch_error_ += AddSketches(parameters_, pages, rows);
      } else {
        SortBucket(parameters_, pages, rows, batches);
        SolveUserBatches(parameters_, batches, table_, rows.data());
      }
      solved_count_ += (pages.size() - 1) * kPlaysPerPage + pages.back().size();
      pages.clear();
    }
  });
  page_count_ = 0;
}

}  // namespace dsgd
