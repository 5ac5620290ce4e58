# Slow retention failed a publication that was being served

Found by an independent tester (a language model).

**Symptom.** S3 throttled the deletion of 14 versions for over 600 s. The command exited with 1, although `latest.json` named the new version.

**Cause.** Retention runs in the commit task, which reported no progress.

**Fix.** Each deleted version counts as progress.

**Test.** `EachDeletedVersionCountsAsProgress` in `tests/unit/io/sources/retention_test.cc`, which failed before the fix.

The original script no longer fails at 600 s, but reached its own timeout of 780 s, so the success of that publication was not observed.
