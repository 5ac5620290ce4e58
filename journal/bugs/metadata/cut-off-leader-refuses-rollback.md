# A leader that had just lost its workers reported a lost shard

Found by an independent tester (a language model).

**Symptom.** For about 2 s between the session timeout and its resignation, a cut-off leader answered a rollback with 409, "no copy on a running node".

**Cause.** A worker counted as heard if it had had a session at any time in the term.

**Fix.** It counts only while it is live, or while its host refuses connections. With a silent worker the reply is 503, which clients retry.

**Test.** `test_silent_workers_are_no_evidence_of_a_lost_shard`, which failed before.
