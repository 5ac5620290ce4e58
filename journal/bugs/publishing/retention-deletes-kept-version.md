# Retention deleted the publication of a version that the catalog kept

**Found by** an independent tester, a language model.

**Symptom.** After the restore of yesterday's backup, the next job with `--keep-versions 2` deleted the directory of version 2, which the catalog kept, and kept that of the unlisted version 3.
Once the workers were given up, nothing was left to roll back to. `model delete` of the newest version had the same effect without a restore.

**Cause.** The root counted its own directories, and the catalog its own versions.

**Fix.** Each attempt carries the digests of the catalog's N newest versions, and `first_retained_version` never passes the newest directory with one of them.
A first fix compared numbers, and a tester showed that it still deleted the only copy of an unpublished rollback. The root's own count still applies too:
counting only the catalog's versions would delete the directory that `latest.json` has just named after a failed publication.

**Cost.** The root holds the unlisted directories until the kept version before them expires.

**Tests.** `test_retention_spares_the_publication_of_a_kept_version` and `test_retention_spares_the_only_copy_of_a_kept_rollback`.
