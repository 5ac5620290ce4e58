# A dry run omitted the stored versions

**Found by** a developer (a language model), by reading. `--dry-run` said that a small job with a large warm start fits, although the workers refuse it.

**Cause.** Only the coordinator added the versions of `--warm-start` and `--max-regression` to the estimate.

**Fix.** The client reads their metadata and calls the same function. A version that does not exist yet counts as none.

**Cost.** Up to two more requests.

**Test.** `test_a_dry_run_counts_the_stored_version`.
