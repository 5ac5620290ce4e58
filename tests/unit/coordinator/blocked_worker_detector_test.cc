#include "coordinator/health/blocked_worker_detector.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::job::WorkerStatus;

class BlockedWorkerDetectorTest : public testing::Test {
 protected:
  // The workers are named by their indices.
  void RunFor(Duration duration, const std::vector<WorkerStatus::Activity>& activities) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1s) {
      for (size_t index = 0; index < activities.size(); ++index)
        detector.RecordActivity(std::to_string(index), activities[index], now);
      detector.DetectBlockedWorkers(std::identity(), now);
    }
  }

  BlockedWorkerDetector detector;
  TimePoint now;
};

TEST_F(BlockedWorkerDetectorTest, ExcludesAWorkerOnlyOnceTheOthersWait) {
  RunFor(5min, {WorkerStatus::BLOCKED, WorkerStatus::PROGRESSING});
  RunFor(55s, {WorkerStatus::BLOCKED, WorkerStatus::IDLE});
  EXPECT_FALSE(detector.IsExcluded("0", now));
  RunFor(10s, {WorkerStatus::BLOCKED, WorkerStatus::IDLE});
  EXPECT_TRUE(detector.IsExcluded("0", now));
  EXPECT_FALSE(detector.IsExcluded("1", now));
}

TEST_F(BlockedWorkerDetectorTest, AnExclusionEndsAndTheTimeoutDoubles) {
  RunFor(290s, {WorkerStatus::BLOCKED, WorkerStatus::IDLE});
  EXPECT_FALSE(detector.IsExcluded("0", now));
  RunFor(20s, {WorkerStatus::BLOCKED, WorkerStatus::IDLE});
  EXPECT_TRUE(detector.IsExcluded("0", now));
}

}  // namespace
}  // namespace dsgd
