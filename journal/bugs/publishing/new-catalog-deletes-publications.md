# A cluster that had lost its disks deleted its earlier publications

Found by an independent tester (a language model).

**Symptom.** After a restart with empty data directories, the old root was refused only until the version numbers had caught up. Retention then
deleted the lost versions' only copies.

**Cause.** The root's owner was the `cluster_id`, which is in the configuration and so outlasts the data.

**Fix.** The owner is the catalog's id.

**Test.** `test_a_new_catalog_does_not_take_over_the_root_of_a_lost_one` in `tests/cluster/test_publication_identity.py`, which failed before the fix.
