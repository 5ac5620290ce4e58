# One undeletable version stopped all retention

Found by an independent tester (a language model).

**Symptom.** With one version protected on S3, `--keep-versions` deleted no later one.

**Cause.** The first error ended the loop, which starts at the oldest version.

**Fix.** Each version is deleted separately, with its own warning.

**Test.** `AVersionThatCannotBeDeletedDoesNotProtectLaterOnes` in `tests/unit/io/sources/retention_test.cc`, which failed before the fix.
