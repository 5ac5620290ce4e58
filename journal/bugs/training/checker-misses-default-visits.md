# The checker applied the ring's rules to default visits (not a bug of the product)

Found by the simulator.

**Symptom.** `StoredSegments.NightsReusePartitionsUnderAnyFaults` failed with the seeds 24 and 27, and `Priority.RandomSeedsKeepEveryPromise` with 1,200,038. They reported
`P3: the owner trains a column that the owner of segment 5 still holds` and `P4: more than one sub-epoch ahead`.

**Cause.** A job without `audit_fraction` uses visits on six segments or more. `TraceChecker` read the segment count from generation 1, which can belong to the ingest and then has
no segments. It took such item epochs for passes of the ring. But visits train no block on every replica, so the lag rule and the order of owners do not apply to them.

**Fix.** The checker reads the run's newest placement. No check is removed: `VisitChecker` checks P3 and P4 for these epochs, as for a job that sets `audit_fraction`.

**Test.** The two tests above, with the same seeds and workloads.
