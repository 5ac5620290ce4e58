# Draining deleted copies down to one

Found by an independent tester (a language model).

**Symptom.** With all nodes but one draining, one copy of each shard was left, and `under_replicated` was 0.

**Cause.** The number of copies was limited to the number of nodes that were not draining.

**Fix.** It is limited only by the number of nodes that the cluster has. If fewer than three are not draining, draining nodes keep and receive copies,
and stay `draining`. Refusing such a drain would have stopped users of tiny clusters from taking a worker out of training.

**Test.** `test_draining_nearly_every_node_keeps_three_copies` in `tests/cluster/test_copy_placement.py`, which failed before the fix.
