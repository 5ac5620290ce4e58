// Runs Pass::RankStripe for a segment's reporter, after the engine has finished the pass. Only the
// reporter's statistics are summed, so no other replica ranks.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "engine/segment_data.h"
#include "worker/replica/replica_context.h"

namespace dsgd {

// It shares no mutable state with its task, so it can be destroyed at any time.
class SegmentRanker {
 public:
  // Starts the task, which requests a poll when it ends. `item_rows` are the home columns by
  // stripe. `context` outlives the ranker.
  SegmentRanker(const ReplicaContext& context, const SegmentData& data, Buffer encoded_spec,
                std::vector<Buffer> item_rows, Buffer statistics);
  ~SegmentRanker() { *is_cancelled_ = true; }
  SegmentRanker(const SegmentRanker&) = delete;
  SegmentRanker& operator=(const SegmentRanker&) = delete;

  // Returns the merge of `statistics` and the rankings, once the task has ended.
  const std::optional<Buffer>& GetStatistics() const { return statistics_; }

 private:
  const std::shared_ptr<std::atomic<bool>> is_cancelled_ = std::make_shared<std::atomic<bool>>();
  std::optional<Buffer> statistics_;
  CallbackScope scope_;
};

}  // namespace dsgd
