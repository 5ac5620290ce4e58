# After an external etcd went back, the leader confirmed writes that it did not store

**Found by** an independent tester (a language model).

**Symptom.** An etcd member was replaced from a snapshot of the current term, behind the same address. Every later job was acknowledged and committed, and gone with the next leader.

**Cause.** A transaction whose sequence number did not match was taken for a duplicate of one that had succeeded, as long as the term was current.

**Fix.** It counts as a duplicate only if the stored number is its own. Otherwise the term ends, and the next one compares the catalog with the workers, as after any loss of writes.

**Test.** `EtcdMetaStoreTest.ACommitToAnEarlierStateOfTheTermEndsTheTerm`.
