# A leader that was cut off from the workers listed intact versions as unreadable

Found by an independent tester, a language model.

**Symptom.** Until that leader resigned, `model versions` showed `unreadable`, and `dsgd_unreadable_versions` counted every version.

**Cause.** The end of a worker's session removes its copies from the directory, and a shard without copies counted as lost.

**Fix.** A loss is confirmed once every known worker has reported its copies or is dead, which needs the other meta nodes' probes. Until then the availability is `unknown`. A confirmed loss stays so,
or a restarting worker would reset the alert. Requiring a refused connection, as a rollback does, was rejected: machines that are switched off would hide a loss for an hour.

**Cost.** A loss on machines that refuse no connection is reported about 2 s later.

**Tests.** `AvailabilityTest`.
