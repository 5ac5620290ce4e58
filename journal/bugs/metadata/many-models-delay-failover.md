# A failover took 0.15 s per model

Found by an independent tester (a language model). With 300 models and two adjacent meta nodes cut off, about one failover in three answered no request
for 50 s, and `submit` exited with code 3. Nothing was lost.

**Cause.** A new leader read each model's manifest in a transaction of its own. Each read went to the preferred member and the next two, and needed two
equal responses. If those two were the silent ones, every read waited for the hedge delay.

**Fix.** The members that agreed on a read move up behind the preferred one, so only the first read waits. The manifests are also
[read in batches](../storage/reads-block-commits.md).

**Cost.** None was measured.

**Test.** `EtcdClientTest.VerifiedReadsStartWithTheMembersThatLastAgreed`.
