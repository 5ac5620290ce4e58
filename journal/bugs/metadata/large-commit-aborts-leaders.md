# A large commit aborted every leader

**Found by** an independent tester (a language model).

**Symptom.** A job with 11,000 INPUT directories, each with a checksum file, had a commit of 10 MB. Each leader aborted in turn, also after restarts.

**Cause.** The listing added a warning per INPUT, the commit had five copies of them, and the store aborted above 8 MiB. Only imports were measured.
The simulated store had no limits.

**Fix.** A record whose size depends on a user's data is measured before the state in memory changes, and one that is too large fails its job: at its start, with each
run state, at a suspension and at the commit. The store throws instead of aborting, and the simulated one applies the same check. A failed job's status drops its
details if it must, so that the end can always be recorded. Batches of independent writes are cut by bytes too.

Ordinary records got smaller: all INPUTs share one warning, and a started job copies its baseline's `model.json` without the warnings, the history and unknown fields.

| Option | Result |
|---|---|
| Refer to the baseline's manifest instead of copying | It needs a pin, so deleting that version would no longer free space for a stalled commit |
| Stage a large transaction in parts | No limit at all, but a second commit protocol for records that nobody needs |

The coordinator has no other check that aborts.

**Tests.** `RecordSize.*` in the simulation, and `test_the_side_files_of_all_inputs_have_one_warning`.
