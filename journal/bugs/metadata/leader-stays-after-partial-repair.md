# A leader stayed after an outage had ended for the others

**Found by** an independent tester (a language model).

**Symptom.** No meta node reached the workers for 20 s. Then all but the leader did, and it never resigned.

**Cause.** The outage had used up its resignations while no leader could have helped.

**Fix.** A leader resigns only when [probes](../publishing/pausing-host-restarts-publication.md) show that another meta node reaches the workers, so a total outage uses none.

**Cost.** That of the probes.

**Tests.** `IsolatedLeader.ResignsIfAnOutageEndsOnlyForTheOtherMetaNodes`.
