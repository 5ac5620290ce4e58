#include "worker/read_monitor.h"

#include <gtest/gtest.h>

#include "io/id_list.h"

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
  std::shared_ptr<const IdList> ReadExcludedUsers() const override { return list; }

  std::shared_ptr<IdList> list;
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

TEST(ReadMonitorTest, CountsChecksInEachReadingOfTheExcludedUsers) {
  ReadMonitor monitor;
  const auto source = std::make_shared<ScriptedSource>();
  source->list = std::make_shared<IdList>();
  source->list->read_content = [&](const BlockVisitor& visit) {
    for (const uint32_t expected : {0, 1, 2}) EXPECT_EQ(monitor.CheckProgress(), expected);
    visit("7\n");
    EXPECT_EQ(monitor.CheckProgress(), 0);
  };
  const std::shared_ptr<const IdList> list = monitor.MonitorSource(source)->ReadExcludedUsers();
  for (int reading = 0; reading < 2; ++reading) EXPECT_EQ(list->ListTexts().size(), 1);
}

}  // namespace
}  // namespace dsgd
