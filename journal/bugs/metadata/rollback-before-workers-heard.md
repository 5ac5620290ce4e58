# A leader that was cut off from the workers refused a rollback for good

Found by an independent tester (a language model).

**Symptom.** A new leader that could not reach the workers answered 409, "no copy on a running node", although all were running.

**Cause.** It took a term that had settled without workers as evidence of a loss.

**Fix.** The reply is 503, which clients retry, until this term has heard every registered worker.

**Test.** `test_a_leader_that_has_heard_no_worker_reports_no_lost_shard` in `tests/cluster/test_copy_placement.py`, which failed before the fix.

A second tester showed that the rollback of a version whose workers are dead could then report that no leader replied. The client now reports the
leader's reason (`test_a_new_leader_names_the_lost_shard_of_a_rollback`). A third found the same mistake in [a sitting leader](cut-off-leader-refuses-rollback.md).
