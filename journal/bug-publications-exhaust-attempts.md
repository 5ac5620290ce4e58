# Queued publications use up a job's attempts (open)

Found by an independent tester (a language model).

**Symptom.** Beside a queue of hundreds of publications, a job that fits alone gave up after 100 attempts.

**Cause.** By reading: an attempt starts between two transfers, and the next transfer ends it. This came with the sharing of memory between jobs and
transfers.

**Fix.** None was attempted.

**Test.** None yet.
