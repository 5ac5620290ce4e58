# The scrub verified the page cache, not the disk

Found by an independent reviewer (a language model), by reading the code.

**Symptom.** A small store stays in the page cache, so damage on the device would show only after a reboot, possibly in all copies at once.

**Cause.** The scrub, and the verification before a surplus copy is deleted, used ordinary reads.

**Fix.** Both drop the file's cached pages first. The scrub now reads up to 8 MiB/s from the device also when the store fits in memory.

**Test.** `TheScrubFindsDamageBehindThePageCache` in `tests/unit/blob/blob_store_test.cc`, which fails without the call.
