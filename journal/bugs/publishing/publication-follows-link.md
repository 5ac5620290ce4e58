# A publication read through a symbolic link

Found by a developer (a language model).

**Symptom.** With a target's `model.json` as a link to a file outside the allowed roots, a worker read that file to decide whether it could replace
the target.

**Cause.** A publication resolved the paths of `model.json` and `latest.json` again when it read them, without the roots. A link as `latest.json` was
the first suspect, but an earlier check refuses one that exists by then.

**Fix.** It opens them as checked, without following a link, as [its writes do](../input/swapped-link-escapes-roots.md).

**Test.** `test_a_publication_reads_no_metadata_outside_the_roots` in `tests/cluster/test_access_boundaries.py`, which failed before the fix.
