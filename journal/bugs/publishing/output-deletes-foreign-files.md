# Outputs and retention deleted files that dsgd had not written

**Found by** independent testers (language models). No fault was needed.

**How it showed.** An S3 output deleted a user's `users.parquet/part-0.parquet`, which is PyArrow's default name. `--keep-versions` deleted numbered directories
with such tables, with another program's `model.json`, with exports, or with the versions of another cluster's model of the same name.

**Cause.** Ownership was inferred from file names, and a root's owner from the model's name.

**Fix.** An S3 output never deletes a part, and refuses a prefix with parts that it would not write. A local model is replaced only if each part belongs to its
`model.json`. `latest.json` records the cluster and the digest of each directory that was published. Retention deletes a directory only if that record, or the claim
of a failed publication, covers every part in it. Comparing digests with the catalog was the first idea, but `--keep-versions` has removed those versions by then.

**Cost.** `latest.json` grows by one line per retained version. Directories that 0.4.0 published have no record and must be deleted by hand, as must a complete one
whose publication failed before `latest.json` changed. A new cluster needs a new root.

**Test.** `tests/cluster/test_output_ownership.py`.
