# A malformed snapshot failed every later night

**Found by** an independent tester (a language model), who changed bytes of a cached snapshot and recomputed its digests, as a memory error before the write would.
Validation rejected the snapshot, but each attempt loaded it again. The job gave up after four, and so did every later night until one had `--force-ingest`.

**Fix.** The cache can be recomputed, so once an attempt has ended with any corruption, the job's later attempts reuse no partition. Their snapshots replace the old ones.
Deleting only the malformed snapshot would save the other workers' reading, but the worker that detects the damage is not always the one that stores it.

A change that leaves the snapshot well-formed is detected by [the checksum of its rows](wrong-snapshot-changes-every-night.md).

**Test.** `test_a_night_replaces_a_malformed_snapshot_whose_digests_match`.
