# etcd's quota left no leader to free space

Found by a reviewer (a language model), from reading. With more than 6 GiB of live records, a `NOSPACE` alarm was never
cleared.

**Cause.** etcd refuses every put during the alarm, and an election needs puts.

**Fix.** The supervised etcd has no quota, and an alarm that an earlier release left is always cleared.

**Cost.** Only the disk limits the database, and a larger one takes longer to copy at a rejoin. No database of that size
was tested.

**Tests.** `EtcdMemberTest.HasNoQuotaThatCouldBlockAnElection` and `ClusterSizeTest.ResumesWritingAfterSpaceAlarms`.
