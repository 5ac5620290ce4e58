# A worker with a failed disk never became `drained`

**Found by** an independent tester (a language model), by reading the code.

**Symptom.** It stayed `faulty`, so the manual's loop for retiring a worker never ended.

**Cause.** `faulty` took precedence over `drained`, and a node that cannot list its copies counted as needed.

**Fix.** A draining node with a fault is `drained` once no job uses it and every blob has its copies elsewhere.

**Cost.** Its `fault` is no longer shown then. If it cannot list its copies, shards that it retained for a lost catalog do not delay the drain.

**Tests.** `test_a_faulty_worker_is_drained_once_its_copies_are_replaced`.
