# A warm start from half-precision rows exceeded the memory limit

**Found by** a developer (a language model), by reading. A test peaked at 661 MiB under the 444 that the job had asked for.

**Cause.** Ingest converted a whole shard of format 1 to float32 and then to fixed point, and the estimate counted neither copy.

**Fix.** It converts each row as it sends it.

**Cost.** A few allocations per row of such a version.

**Test.** `test_a_warm_start_from_half_precision_rows_fits_the_named_limit`.
