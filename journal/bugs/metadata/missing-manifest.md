# A manifest that was read as missing left its shards unreferenced

**Found by** a reviewer (a language model), by reading.

**How it showed.** In a unit test, a new leader listed an older version, got no record when it read the manifest, and deleted the version's shards.

**Cause.** Only a record that failed to parse counted as damage. An empty answer counted as a successful read.

**Fix.** It is damage too: reading the version is an error, and no unreferenced blob is deleted while the version exists.

**Cost.** None.

**Test.** `VersionCatalogTest.AListedManifestThatIsReadAsMissingDeletesNoShard`.
