#include "base/blocking_executor.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/thread_pool.h"

namespace dsgd {
namespace {

TEST(BlockingExecutorTest, TasksOfTheParentCanWaitForFurtherTasks) {
  constexpr int kTaskCount = 100;
  ThreadPool pool(3);
  RunParallelFor(pool, 30, [&](size_t /*index*/) {
    const auto executor = std::make_shared<BlockingExecutor>(pool);
    std::atomic<int> finished_count = 0;
    for (int task = 0; task < kTaskCount; ++task) {
      executor->Submit([&] {
        if (++finished_count == kTaskCount) executor->NotifyWaiter();
      });
    }
    executor->WaitForNotification();
    EXPECT_EQ(finished_count, kTaskCount);
  });
}

}  // namespace
}  // namespace dsgd
