# `under_replicated` was 0 with one or two replicas

**Found by** an independent tester (a language model).

**Symptom.** With one of three workers excluded, or two of four dead, the status reported full recovery, and two crashes then lost all epochs. On two hosts with four workers each, segments
stayed at two replicas for the rest of the job.

**Cause.** The count expected as many replicas as there were healthy workers. On shared hosts the placement gave no worker more than five replicas, whatever its memory.

**Fix.** The count expects the job's `--replicas`, or the number of registered workers if that is lower. Workers on shared hosts take further replicas as far as the memory estimate allows.

**Cost.** `under_replicated` stays above 0 during a job while fewer than three workers are in service, until the others return or are removed.

**Tests.** `ReplicaCount.*` in the simulator and `test_two_replicas_are_reported_as_under_replicated`. The fault tests had taken `under_replicated` as proof of a repair. They now also count, in the
workers' traces, who computes each segment.
