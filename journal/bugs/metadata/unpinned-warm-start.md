# A waiting job could hold a warm start that nothing pinned

**Found by** a reviewer (a language model), by reading.

**Cause.** `SelectVersions` chose the warm start, and could then return without starting the job, because a new leader had yet to read the manifests of the gate's history.
The version had no pin until the start, so a job that passed could delete it.

**Fix.** It changes the job only once every manifest is read.

**Test.** `VersionCatalogTest.AJobThatWaitsForAManifestHasSelectedNoWarmStart`.
