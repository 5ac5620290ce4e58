# Two staggered failures stopped training for 90 s

Found by an independent tester (a language model).

**Symptom.** On four workers, a standby crashed and its segment's owner paused 0.6 s later. The segment kept one reachable replica, and training stopped, for 90 s.

**Cause.** A new replica kept its source while that was a member. Since [unreachable replicas are retained](healthy-replicas-dropped.md) until their replacement is in sync, each waited for the other.

**Fix.** Retained members are listed after the copying ones, and a copy whose source has moved there starts again from the owner.

**Cost.** The parts that had arrived are copied again.

**Test.** `ReplicaRetention.ACopyChangesItsSourceIfThatIsRetainedButUnreachable`.
