#include "worker/replica/statistics_reducer.h"

#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "model/pass.h"

namespace dsgd {

StatisticsReducer::StatisticsReducer(EventLoop& loop, Executor& executor, size_t child_count,
                                     std::function<void(const std::optional<Error>&)> on_merged)
    : loop_(loop),
      executor_(executor),
      child_count_(child_count),
      on_merged_(std::move(on_merged)) {}

void StatisticsReducer::AddChild(uint32_t segment, uint32_t pass, Buffer statistics) {
  children_[pass][segment] = std::move(statistics);
}

std::optional<Buffer> StatisticsReducer::GetSum(uint32_t pass, const Buffer& own_statistics) {
  if (child_count_ == 0) return own_statistics;
  if (merged_pass_ == pass) return sum_;
  if (children_[pass].size() < child_count_) return std::nullopt;
  merged_pass_ = pass;
  sum_.reset();
  scope_.CancelAll();
  const auto sum = std::make_shared<Buffer>();
  const auto merge = [sum, own_statistics, children = std::exchange(children_[pass], {})] {
    std::vector<std::string_view> parts = {own_statistics.AsText()};
    for (const auto& [segment, statistics] : children) parts.push_back(statistics.AsText());
    *sum = Buffer::CopyFrom(MergeStatistics(parts));
  };
  RunInBackground(executor_, loop_, merge, scope_.Bind([this, sum](const auto& error) {
    if (!error) sum_ = *sum;
    on_merged_(error);
  }));
  return std::nullopt;
}

}  // namespace dsgd
