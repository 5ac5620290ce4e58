# A test expected the ledger to name the new owner of the core

CI failed `test_holder_of_the_core_dies_with_another_node[standby]`: the ledger named the killed `worker-5` as the owner of the core's stripe. The recent changes to repairs were suspected, wrongly: a build from before them gave the same ledger in both runs with a kill 0.15 or 0.25 s into the pass, though not in one with an immediate kill.

**Cause.** The test assumed that the core trains for longer than the failure timeout, which is at least 1 s and grows with the load. In a reproduction, the surviving standby trained it in 0.74 s, and the two victims never finished it. A pass of a job with visits ends with the first replica of each segment, so it ended in the generation in which `worker-5` was still the owner. The ledger names the placement's owner, not the replica that reported.

**Fix.** Only the test changed. It now reads from the traces that a survivor trained the core and no victim did. It also runs with `--audit-fraction 1`, where the pass cannot end before the victims are removed, and there the ledger must name a survivor. That adds two cluster tests.
