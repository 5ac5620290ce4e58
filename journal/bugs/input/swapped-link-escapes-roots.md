# A swapped symbolic link escaped the allowed roots

Found by an independent tester (a language model).

**Symptom.** While a slow open was in progress, the input's directory became a link to a directory outside the roots. The job trained on that
directory's file.

**Cause.** A path was resolved and checked, and opened by name later.

**Fix.** A checked path has no links, so it is opened without following any: `PinnedPath` opens each directory with `O_NOFOLLOW`. The same mistake was
in imports, and in the writes, renames and deletions of a publication, which all use it now. Listings, and the comparison of a
new part with the published one, still go by name. `openat2` was rejected, since it needs Linux 5.6.

**Test.** The two tests of a link that appears after the check, in `tests/cluster/test_access_boundaries.py`. Both failed before the fix.
