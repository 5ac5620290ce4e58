#include "worker/replica/forwarding_throttle.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

TEST(ForwardingThrottleTest, ForwardsAQuarterUntilTheStandbysHaveRequestedEveryPart) {
  constexpr uint32_t kPartCount = 41;
  ForwardingThrottle throttle;
  EXPECT_FALSE(throttle.TryForwardPart());
  throttle.RecordOwnRequest(/*node=*/3, /*part=*/0);
  throttle.RecordOwnRequest(/*node=*/7, /*part=*/0);
  int forwarded_count = 0;
  for (uint32_t part = 1; part <= kPartCount / 2; ++part) {
    throttle.RecordOwnRequest(3, part);
    throttle.RecordOwnRequest(7, kPartCount - part);
    for (int attempt = 0; attempt < 5; ++attempt)
      forwarded_count += throttle.TryForwardPart() ? 1 : 0;
  }
  EXPECT_EQ(forwarded_count, 10);
  throttle.RecordOwnRequest(3, kPartCount / 2 + 1);
  for (int attempt = 0; attempt < 5; ++attempt) EXPECT_TRUE(throttle.TryForwardPart());
}

}  // namespace
}  // namespace dsgd
