# A publication was reported as failed although it was served

**Found by** an independent tester (a language model), who denied `s3:DeleteObject`. The command exited with 1, but `latest.json` named the new version.

**Cause.** Errors of the cleanup and the retention, which follow the commit point, failed the transfer.

**Fix.** `SharedOutput::Commit` returns them as warnings.

**Cost.** Obsolete files stay until the next publication, instead of the next attempt.

**Test.** `test_a_failed_cleanup_does_not_fail_a_served_publication`.
