# An S3 location with one slash became a local directory

Found by an independent tester (a language model).

**Symptom.** A model for `s3:/bucket/x`, which is what Python's `pathlib` makes of an S3 URI, was written below the working directory.

**Cause.** Without `://` it was a relative path.

**Fix.** A location that starts with `s3:/` and lacks the second slash is refused.

**Test.** `test_an_s3_location_that_pathlib_has_changed_is_refused` in `tests/cluster/test_python_package.py`, which failed before.
