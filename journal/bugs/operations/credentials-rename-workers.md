# Replacing the credentials stranded the shards

Found by an independent tester (a language model).

**Symptom.** After a worker had been retired, the documented procedure gave each host another worker's name, and so an empty data directory.

**Cause.** The procedure created a new cluster, with new names, ports and `cluster_id`, and relied on the operator to make them equal to the old ones.

**Fix.** `dsgd cluster replace-credentials` replaces only the secrets, in the existing directory. The old procedure is deleted, with its manual edit
of `cluster_id`. It could not be repaired: a new directory cannot know the old names. Followed anyway, it still starts workers with empty directories,
and deletes nothing.

**Test.** `test_replacing_the_credentials_keeps_every_node_with_its_data` in `tests/cluster/test_certificates.py`.
