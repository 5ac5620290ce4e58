# A reader mixed two tables of recommend --all-users

Found by an independent tester (a language model).

**Symptom.** With another exclusion list, 21 of 30 replacements gave a reader rows of both tables.

**Cause.** Parts are named after the digest and the top-k. Only publications had been given a suffix.

**Fix.** A table that differs from the one that it replaces gets a new suffix.

**Test.** `test_different_ranking_tables_have_different_part_names` in `tests/cluster/test_publication_identity.py`, which failed before.
