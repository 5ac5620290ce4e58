# A failed job's ratings stayed on the workers' disks

Found by an independent tester (a language model).

**Symptom.** `model delete` could not remove them, since the model had no version.

**Cause.** The list of datasets to keep was sent only after `model delete` and to new sessions. The same mistake kept the ratings of versions that
`--keep-versions` had removed.

**Fix.** The list is also sent whenever a job ends. The cost is that the retry of a failed job reads its input again.

**Test.** `tests/cluster/test_segment_deletion.py`. Both tests failed before the fix.
