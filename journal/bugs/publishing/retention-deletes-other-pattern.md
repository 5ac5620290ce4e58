# Retention deleted the versions of another name pattern

Found by an independent tester (a language model).

**Symptom.** Jobs published to `ROOT/{version}` with `--keep-versions 2`. A publication to `ROOT/archive-{version}`, without that option, deleted the previous archive,
which was the version's last copy. It also pointed `latest.json` at a directory without recommendations.

**Cause.** `latest.json` has one `path` and one `first_retained_version`, but a root took any number of name patterns.

**Fix.** A root refuses a pattern other than the one that `latest.json` names.

**Test.** `test_a_root_has_one_name_pattern` in `tests/cluster/test_output_ownership.py`, which failed before, locally and on S3.
