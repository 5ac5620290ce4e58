# One diverged etcd member deposed every leader

Found by an independent tester (a language model). A bit of `sequence` flipped in the raft leader's database. The cluster then
went through over 1,000 terms a minute and answered no request.

**Cause.** That member skipped later commits, so its revisions differed, and a leader that got its answer saw another term.

**Fix.** Every 2 s, each voter [compares](missing-meta-record.md) the revisions of the election keys with the other voters.
One that differs from the majority stops and is replaced.

**Cost.** 16 small reads per meta node every 2 s. Terms may end during those 2 s.

**Test.** `test_a_running_member_that_diverges_is_replaced`.
