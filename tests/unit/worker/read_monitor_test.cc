#include "worker/read_monitor.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

using Consumer = std::function<void(const RatingBatch&)>;

struct ScriptedSource : InputSource {
  InputListing ListSplits() const override { return {}; }
  SplitSummary ReadSplit(const InputSplit& /*split*/, const Consumer& consume) const override {
    read(consume);
    return {};
  }
  ReleaseHandle CountSteps(std::atomic<uint64_t>& count) const override {
    step_count = &count;
    return {};
  }

  std::function<void(const Consumer&)> read;
  mutable std::atomic<uint64_t>* step_count = nullptr;
};

TEST(ReadMonitorTest, CountsChecksWithoutAStepOrBatch) {
  ReadMonitor monitor;
  const auto source = std::make_shared<ScriptedSource>();
  const auto expect_stall_after_progress = [&] {
    for (const uint32_t expected : {0, 1, 2}) EXPECT_EQ(monitor.CheckProgress(), expected);
  };
  source->read = [&](const Consumer& consume) {
    expect_stall_after_progress();
    ++*source->step_count;
    expect_stall_after_progress();
    consume({});
    expect_stall_after_progress();
  };
  monitor.MonitorSource(source)->ReadSplit({}, [&](const RatingBatch&) {
    for (int check = 0; check < 3; ++check) EXPECT_EQ(monitor.CheckProgress(), 0);
  });
  EXPECT_EQ(monitor.CheckProgress(), 0);
}

}  // namespace
}  // namespace dsgd
