# An upgraded job missed deleted S3 objects and a changed link

Found by an independent tester (a language model).

**Symptom.** A job of 0.4.0 committed after the upgrade on half its rows, since objects were deleted or the input's symbolic link named an older directory.

**Cause.** A fingerprint of an earlier release could differ unless the storage showed a later change. S3 has no time of a deletion, and the check followed links.

**Fix.** A difference is accepted only if the storage rules out a change. An S3 prefix or list never does, and the change times of links and of a local file list count.

**Cost.** If the two releases select different objects under an unchanged S3 prefix, the job that was running fails and must be submitted again.

**Test.** The cases `s3` and `link` of `test_only_a_changed_input_fails_an_upgraded_job`, which failed before.
