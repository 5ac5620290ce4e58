# A stalled download of a long list delayed the job

A tester found it after lists on S3 had begun to be read in blocks. With one worker's requests for an `--exclude-user-file` of over 16 MiB stalled, the job took 345 s instead of 41 s, and had no waiting reason.

**Cause.** `ReadMonitor` saw only the opening of the list, which no longer read its content.

**Fix.** Every reading of the list is monitored like that of a split. The job takes 43 s. Test: `ReadMonitorTest.CountsChecksInEachReadingOfTheExcludedUsers`.
