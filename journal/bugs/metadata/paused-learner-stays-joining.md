# A meta node that paused during its admission stayed joining for 120 s

Found by an independent tester (a language model).

**Symptom.** Two followers restarted, and one paused for 2 s while the leader admitted it. It stayed `joining` until the catch-up timeout.

**Cause.** The leader removed the silent learner. The node then read the buffered admission and started etcd with the removed member id, which
no peer contacts.

**Fix.** The leader's reports carry the member ids whose removal it has recorded. A learner that finds its own id stops and is admitted again.

**Cost.** Up to five ids in each of those reports.

**Test.** `IsRemovalRecordedTest.MatchesOnlyTheRemovedMemberId` covers the rule. The race depends on timing and has no cluster test.
