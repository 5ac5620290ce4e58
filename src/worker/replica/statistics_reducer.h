// Adds a segment's statistics to those of its children in the relay tree (protocol/relay_tree.h).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "base/buffer.h"
#include "base/event_loop.h"

namespace dsgd {

class StatisticsReducer {
 public:
  // `on_merged` runs on the loop when a sum is ready, or with the error that prevents it.
  StatisticsReducer(EventLoop& loop, Executor& executor, size_t child_count,
                    std::function<void(const std::optional<Error>&)> on_merged);

  // Records the sum of a child's subtree. It may be for a pass that this segment has not begun.
  void AddChild(uint32_t segment, uint32_t pass, Buffer statistics);
  void DropPassesBefore(uint32_t pass) {
    children_.erase(children_.begin(), children_.lower_bound(pass));
  }

  // Returns the sum of this segment's subtree in `pass`. If that is not ready, it returns nothing,
  // and starts the merge once every child has reported.
  std::optional<Buffer> GetSum(uint32_t pass, const Buffer& own_statistics);

 private:
  EventLoop& loop_;
  Executor& executor_;
  const size_t child_count_;
  const std::function<void(const std::optional<Error>&)> on_merged_;
  std::map<uint32_t, std::map<uint32_t, Buffer>> children_;  // By pass and segment.
  std::optional<uint32_t> merged_pass_;
  std::optional<Buffer> sum_;  // Of merged_pass_, once its merge has ended.
  CallbackScope scope_;
};

}  // namespace dsgd
