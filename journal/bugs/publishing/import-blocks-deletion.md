# An import kept `model delete` from freeing space

**Found by** an independent tester (a language model).

**Symptom.** While an import waited for full disks, deleting versions freed nothing.

**Cause.** [The fix for jobs](top-k-job-blocks-deletion.md) missed imports and top-k publications, which suspended every deletion.

**Fix.** They use `ProtectNewBlobs` too.

**Cost.** None.

**Tests.** `TransferTest.DeletedVersionsFreeTheirSpaceDuringAnImport`.
