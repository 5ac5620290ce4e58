# A recovery gave two leaders with one term, and lost an acknowledged job

Found by an independent tester (a language model).

**Symptom.** A seed started twice in a forced recovery, because its etcd crashed or its database was rebuilt. Two nodes then answered as the leader,
and one acknowledged a job that etcd had refused.

**Cause.** A term was fenced only by the revision of the leader key. One node was elected on the seed's first copy, and another at the same revision
on the second. Each took a failed comparison of the sequence key for a duplicate of its own request.

**Fix.** Reads, writes and heartbeats also compare the key's value, which holds a random token of the campaign.

**Test.** `EtcdMetaStoreTest.AnotherCampaignWithTheSameRevisionCannotWrite`, which fails without that comparison.
