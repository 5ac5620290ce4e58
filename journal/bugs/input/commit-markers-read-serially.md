# Planning read every Databricks commit marker, one at a time

**Found by** an independent tester, a language model.

**Symptom.** A window of one day on S3 took 1,114 sequential requests.

**Cause.** The listing decides which files are live before the plan knows whether the time is a partition key.

**Fix.** The listing assumes that it is, skips the markers outside the window, and reads the others in parallel. If the files have a column of that name too, which takes precedence, that input is listed again with all markers.

**Tests.** `test_planning_reads_the_commit_markers_that_the_window_needs` and `test_commit_markers_are_read_in_parallel`.
