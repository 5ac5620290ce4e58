# A fault belongs to its machine

## Problem

A job judged processes and single reports. A restart erased a worker's record, the workers of one host counted as separate failures, and one worker's view of the input
could fail the job. So one machine could block or fail a night that the others could run.

## Rule

A job keeps each record by worker name, counts failures by host, and blames a machine only by comparison with the others. The options were weighed by reasoning and
the simulator; the thresholds were not tuned on real outages.

| Fault | Chosen | Rejected, and why |
|---|---|---|
| Crash loop | A worker with two restarts more than the median gets no work for 12 s, then four times as long after each restart, up to 5 minutes | From the first restart: one crash would cost the worker's cache. A fixed count: under random crashes every worker reaches it. For the whole job: a long job would lose workers that had crashed twice |
| The same, if replicas need the worker | It is left out only while segments are built | The existing exception for needed workers: a cluster of three would still hang in ingest |
| Most workers in crash loops | A slot that restarts on one worker for 10 minutes is a stall, and has a waiting reason | A lower limit on moves: a fast loop would fail the job within a minute |
| Attempts lost in a row | From the third, a delay that doubles from 1 s to 32 s. 100 attempts then take at least 48 minutes | Waiting until no session changes: one crash loop would block the job. Not counting such attempts: a job without a deadline might never end |
| An input error | Another worker tries. Invalid input fails the job on the second host; a failed read on the third, or on the second if no healthy worker is left | Three hosts for invalid input too, our first version: a changed file excluded two of three workers, and the last one listed again and trained alone. Only errors of the listing: an outdated copy shows while a file is read. Comparing messages: two hosts can lack the same mount |
| Errors on one host | They count once. The third excludes the host | Trying each of its workers: an invalid input would be read once per worker |
| Little memory | No limit on exclusions. From the third on, all workers of that size go at once | All at the first: one failed allocation could remove 40% of a mixed fleet |
| A stalled disk | A blocked worker with a failing disk is excluded with those of its host that have one | Only the blocked ones, our first version: their idle neighbours blocked ingest next, with a doubled timeout |

## Limits

A new leader and each job learn the faults again, which costs two more crashes. Only one worker lists the input, so the job does not notice if that worker's directory
has some of the files. If that worker lists files that the others lack, their errors fail the job, since they look like a change of the input
(`KnownIssueTest.TheFirstWorkersCopyOfTheInputDecidesTheJob`). A fix needs a second listing, and a way to tell an outdated copy from a file that has just arrived. It was not tried.
A file that is deleted during ingest looks like a missing mount. On three workers, two are excluded for it, and the third lists again and trains with one replica, as in 0.6.0; a tester's crash then repeated 144 sub-epochs
(`KnownIssueTest.ADeletedFileLeavesOneOfThreeWorkersTraining`). A second listing would tell these apart too.
If the tasks of a host's three workers hang while its disk works, they are excluded in two rounds, which delayed a simulated job by 5 minutes.
