# A handover ends before the commit

Found by one of 500 simulator seeds with candidates and preemptions. All holders of a segment got SIGTERM in the final pass and exited after their handover.
The leader then changed, and the job restarted from its checkpoint, although no worker had crashed.

**Cause.** The leader handed over no segment once each final shard had a copy. But the list of those shards is only in its memory until the commit,
and its successor gets it from the replicas.

**Fix.** A leaving worker hands over its segments until the job has committed. The alternative, to store the list before the commit, would add a large
transaction to every job.

**Test.** `Handover.SegmentsAreHandedOverUntilTheCommit`. Its first two forms passed without the fix: with a notice at the start of the commit, the
segments are copied before the shards exist. It needs a commit that waits for a stalled disk, and the notice after that.

**Another seed was the checker's fault.** Seed 200231 reported one repeated sub-epoch where the trace allowed none. The standby had installed its promotion and
ignored its old owner's last message. The checker, which learns of a generation only from the worker's next packet, applied that message and forgot the standby's lag.
It now forgets a lag only for a message of the newest generation.
