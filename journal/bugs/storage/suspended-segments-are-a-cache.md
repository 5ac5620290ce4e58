# Planned removals and a restoration failed a suspended job

**Found by** four independent testers, language models.

**Symptom.** Workers became `drained`, or exited after SIGTERM, with the only stored segments of a suspended job. If its input had changed, the job waited 300 s and failed.
It also failed after its warm start had been restored from a publication, although every segment had a copy.

**Cause.** Drains and handovers asked only the blob directory and the running job, and nothing could copy a stored segment. The segments' key hashed the shards of the warm start and of the baseline, which a restoration replaces.

**Fix.** Workers report the segments of suspended jobs, and `SegmentRepair` keeps each on as many workers in service as the job has replicas, until the job trains again.
Drains, handovers, readiness, `under_replicated` and `tolerated_failure_count` ask it. `SegmentCopier` copies one part at a time, since another job holds the memory. Other jobs' segments and snapshots no longer evict these.
The key has the versions' digests, and a job finds its own segments under the key that its state records, so that of an earlier release needs no recomputation.

| Option | Why not |
|---|---|
| Only hold the drain until the job has ended | SIGTERM cannot wait for that |
| Store the segments as blobs at each suspension | The urgent job would wait for three more copies of the ratings, also when no worker leaves |

**A wrong guess.** A failed copy was first taken for a lack of space, and never repeated. A tester lost a job to a link that failed for a minute. Rounds now repeat after 10 s (`SegmentRepair.AFailedCopyHoldsNoWorkerAndIsRepeated`).

**Cost.** A worker that leaves or crashes during a suspension causes a copy of its segments. If no worker has room for one, a drain waits for the job, and a leaving worker exits.
A full disk still evicts them, and a job that is suspended before its segments are written still needs its input.

**Tests.** `test_a_suspended_job_survives_the_planned_replacement_of_its_workers` and `test_a_suspended_job_resumes_after_its_warm_start_was_restored`.
