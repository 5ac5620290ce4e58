# All copies stayed on one host

Found by an independent tester (a language model).

**Symptom.** After two of the three hosts of one rack had been away, all nodes were `live` and `under_replicated` was 0, but the third host had every
copy.

**Cause.** Hosts guided the choice of a new target, but the test for enough copies counted only failure domains.

**Fix.** The placement rule also requires as many hosts as the eligible nodes have, up to three. A shard that lacks them is under-replicated, and is
copied. Dead hosts do not count, since a commit must not wait for them.

**Test.** `test_copies_spread_to_hosts_that_return` in `tests/cluster/test_copy_placement.py`, which failed before the fix.
