# After a failover from a leader with a fast clock, lost replicas were not rebuilt

**Found by** an independent tester (a language model). With the first leader's clock 10 minutes ahead, a replica lost at epoch 176 of 5,000 stayed missing, and two later crashes repeated every epoch.

**Cause.** `RepairSchedule` derived the time of an epoch from the stored start of training, which was in the new leader's future. The job thus seemed about to commit, and its repairs were deferred.

**Fix.** What the leader has seen on its own monotonic clock is a lower bound of that time. An error in the other direction only starts a repair.

**Test.** `AttemptControllerTest.AnEarlierLeadersFastClockDefersNoRepair`.
