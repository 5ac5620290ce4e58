# Open: a version with large stripes exceeds a worker's memory limit

Found by an independent tester (a language model).

**Symptom.** At a limit of 256 MiB, a version with `--grid-size 3` took 594 MiB to import, and 710 as the warm start of a small job. With a grid of 32
it took 236 and 311.

**Cause.** A shard is read, verified, copied and rebuilt whole, whatever the limit.

**Fix.** Open. It needs shards that can be streamed. Refusing such an import would block a restore that succeeds if the machine has the memory.

**Test.** `test_a_version_with_large_stripes` in `tests/cluster/test_validation_memory.py`, which is expected to fail.
