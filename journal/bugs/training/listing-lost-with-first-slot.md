# One crash in ingest failed the job if a file had arrived

**Found by** an independent tester (a language model).

**Symptom.** "the input has changed", although files that are added after the listing are documented as not read.

**Cause.** Only ingest slot 0 held the listing. Its replacement listed again, and the other slots rejected the new fingerprint.

**Fix.** Slots 1 and 2 hold a copy and hand it to the replacement, so the job trains the same files as without the crash. If the whole ingest must start again before any training, it lists again, as a job that
started at that time would. The listing is not in etcd, since it can exceed the limit of a value.

**Cost.** Two more copies of the listing cross the network.

**Tests.** `NewInputFile.*` in `tests/simulation/job_inputs_test.cc`.
