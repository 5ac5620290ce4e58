#include "worker/replica/lag_rule.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

constexpr uint32_t kOwner = 0;
constexpr uint32_t kStandby = 1;

proto::job::Progress CreateProgress(uint32_t finished_sub_epochs, uint32_t renewal = 0) {
  proto::job::Progress progress;
  progress.set_pass(0);
  progress.add_finished_sub_epochs(finished_sub_epochs);
  progress.set_renewal(renewal);
  return progress;
}

TEST(LagRule, TheLeadOfAStandbyCountsOnlyDuringTheLease) {
  Placement placement;
  AddFirstOwner(placement, kOwner);
  Member& standby = *placement.mutable_segments(0)->add_members();
  standby.set_node(kStandby);
  standby.set_stage(Member::IN_SYNC);
  LagRule rule({.size = 64, .segment_count = 1}, 0, kOwner);
  rule.SetPlacement(placement);

  TimePoint now;
  ASSERT_TRUE(rule.RenewLease(now, CreateProgress(3)));
  rule.RecordProgress(kStandby, CreateProgress(20, rule.GetRenewal()));
  now += kOwnerLeaseDuration / 2;
  ASSERT_TRUE(rule.RenewLease(now, CreateProgress(5)));
  EXPECT_EQ(rule.GetLimit(0, 0), 21);

  // The echo waits in a socket while the owner is paused.
  now += 2 * kOwnerLeaseDuration;
  rule.RecordProgress(kStandby, CreateProgress(30, rule.GetRenewal()));
  ASSERT_TRUE(rule.RenewLease(now, CreateProgress(6)));
  EXPECT_EQ(rule.GetLimit(0, 0), 7);

  rule.RecordProgress(kStandby, CreateProgress(30, rule.GetRenewal()));
  EXPECT_FALSE(rule.RenewLease(now, CreateProgress(7)));
  EXPECT_EQ(rule.GetLimit(0, 0), 31);
}

}  // namespace
}  // namespace dsgd
