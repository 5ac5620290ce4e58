# A version that lost only its trained pairs failed every gated night

**Found by** an independent tester (a language model).

**How it showed.** Eight workers, and a published version. One worker was replaced, so the repair gave a blob of trained pairs other holders than any shard.
Those three holders then lost their disks. The version stayed `readable`, `under_replicated` stayed 1 without a warning, and each job with `--max-regression` failed after 2 minutes.
Losing the shards too needed no operator.

**Cause.** The job waited for the shards and the trained pairs, but only a missing shard starts a [restoration](../../design/version-restoration.md), which also drops the lost pairs.

| Option | Result |
|---|---|
| Restore the version | It needs a publication, and reports a readable version as `restoring` |
| Drop the pairs from the manifest | A slow restart of three workers would remove them for good |
| **The job continues without them after a minute** | Chosen. Its record has the decision, since a new leader must not plan a comparison on segments that lack its rows |

`regression` is then skipped with a warning, and `cluster status` names the version.

**Cost.** If the three holders of such a blob are away for a minute while every shard has a copy, one job is not compared.

The skip has since become [a failure with a candidate](calendars-switch-checks-off.md).

**Tests.** `RestorationTest.TheGateKeepsACandidateIfOnlyTheTrainedPairsAreLost` and `TheGateUsesTrainedPairsThatReturnSoon`.
