# A backup copied a damaged record

**Found by** an independent tester (a language model).

**Symptom.** With a single meta node and one changed byte in etcd's file, `cluster backup` exited with 0 and replaced the good backup with one from which no coordinator starts.

**Cause.** The store returns a marker for a record that fails its checksum, and the backup copied the marker.

**Fix.** The backup fails and names the record. A damaged ledger or archived status is left out instead, since it would block all backups for 100 jobs.

**Test.** `CatalogTermTest.ABackupHoldsNoDamagedRecord`.
