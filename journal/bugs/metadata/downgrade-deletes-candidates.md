# Release 0.5.0 opened a catalog of 0.6.0, and deleted its candidates

Found by a language model before the release, by starting the executable of 0.5.0 on an upgraded cluster.

**Symptom.** 0.5.0 became the leader, failed the running and the queued job, and within 75 s deleted the shards of a candidate and the trained
pairs of five versions. The versions' own shards stayed. After a second upgrade, `model promote` failed.

**Cause.** New records and fields had been added under format version 1. Release 0.5.0 ignores those, so their blobs looked unreferenced.

**Fix.** Records have format version 2, and both versions are read. A leader rewrites `catalog/identity` in that format before it starts its
coordinator. 0.5.0 reads that record first, and then serves only an error that names it. Its workers still delete their stored segments and cached
partitions, which the next job ingests again.

Raising the version of only the new records would not have worked, since 0.5.0 does not read their keys. The first fix changed the digests of
requests, which included the format version, so a repeated request id of an earlier release got a conflict. `test_stored_formats.py` found that.

**Tests.** `AnUpgradeRaisesTheFormatOfTheIdentityAndKeepsItsFields`. The refusal by 0.5.0 was checked once with its executable.
