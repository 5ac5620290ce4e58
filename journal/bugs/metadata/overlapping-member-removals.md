# Two leaders' member removals overlapped

Found by an independent tester (a language model). A paused leader's delayed removal took effect after its successor's.
Three voters remained, and two of five nodes acknowledged a job.

**Cause.** etcd has no conditional membership change, so nothing fenced the request.

**Fix.** A leader commits the member's id to `membership/removal/NODE`, guarded by its term, before it sends the
request. Any leader removes a recorded member before another voter, and never promotes one. The delayed request then
finds no member.

Dropping the record when that member votes again was rejected, because the request may still be in flight.

An independent tester broke the first version. It left the record of a restarted member until another voter stopped, and then
removed the running member even if that ended the quorum. Such a member is now replaced at once, and only while a quorum votes
without it or all nodes can form a round (`RemovesARunningMemberAtOnceButKeepsTheQuorum`).

**Cost.** One transaction per removal. After a crash between the record and the request, a running member may be
replaced needlessly.

**Tests.** `EtcdMemberTest.ALeaderCompletesItsPredecessorsRemovalAndRecordsItsOwn` and
`PlanMembershipChangeTest.CompletesAPendingRemovalFirst`.
