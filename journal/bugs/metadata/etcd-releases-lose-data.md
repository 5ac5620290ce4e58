# etcd releases with known data loss were accepted

Found by a reviewer (a language model) in etcd's changelogs. 3.5.0 to 3.5.5 can become inconsistent after a kill, and before 3.4.14 a forced new cluster panics after any learner. Before 3.4.21, which includes the
bundled release, a single member answers before it has synced the write.

**Cause.** Only the major and minor version were checked, and etcd's answer was taken as proof of durability.

**Fix.** A node requires 3.4.14 or 3.5.6. A client with one endpoint follows each transaction with an empty one, which
etcd applies only after it has synced the first. conda-forge has no later 3.4 release.

**Cost.** With one endpoint, each transaction takes two log entries.

**Tests.** `EtcdBinaryTest.RefusesReleasesWithKnownDataLoss` and
`EtcdMemberTest.ASingleMemberAcknowledgesOnlyAfterALaterLogEntry`.
