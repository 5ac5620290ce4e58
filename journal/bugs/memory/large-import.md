# An import with a large model.json aborted every leader

**Found by** two independent testers (language models).

**How it showed.** A `model.json` with an added key of 12 MB left the cluster without a leader, also after a restart.

**Cause.** The manifest holds that file, and a transaction above 8 MiB is a failed check. The request was durable, so each successor aborted too.

**Fix.** The import fails if its encoded records exceed 7 MiB. A limit on the file alone would not do: escaping can double it, and the validation metrics
are stored three times. Two other values of that file had no bound: `grid_size`, by which the leader sizes a list, and the nesting depth, which the
JSON library follows recursively.

**Cost.** Such a directory cannot be imported until the key is removed.

**Test.** `test_an_import_that_the_catalog_cannot_store_fails` in `tests/cluster/test_publication_retries.py`.
