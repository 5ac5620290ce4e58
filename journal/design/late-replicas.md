# Late replicas

**Problem.** All three replicas of a segment solve all its users, and the barrier waited for each. In the night of 400M users on 64 workers, three user epochs took 79 s, of which the median worker needed 43,
and the initialization 9 s against 1. Another machine was last each time, because it had lost half of its CPU and link for about 10 s.

## Design

A pass **ends** when the next one is released, and **commits** when every active replica has reported the same digest. In a job with visits, a user epoch or a pass without blocks ends once one replica of each segment has
finished it. A **late** replica runs the passes that it has missed from its worker's `PassQueue`. There is no timeout or threshold.

| Rule | Purpose |
|---|---|
| The end of a pass stores its digests and ledger in `RunState.uncommitted_passes`. The ledger and `epochs_committed` are written when all replicas have reproduced them | P3. A faulty replica is found even if it and the leader are lost before the comparison |
| An item epoch, a pass in the ring and a checkpoint's pass wait for all replicas at their end, [except some joiners](late-repairs.md#repairs-start-at-once). The last two, a second user epoch, a suspension and the commit also do so at their start | The lag is at most one user epoch and the short passes around it. No row reaches a disk for good before it is compared |
| A replica retains its packed columns until their user epoch commits, and a snapshot includes them | P4. A late replica's input keeps three copies, so two failures repeat nothing that it would not have computed anyway |
| A pass ends early only if every active member holds its definition. An owner sends no snapshot before it has finished the passes that were uncommitted when the generation began | A leader needs to send only the newest definition, also to [a joiner](late-repairs.md#repairs-start-at-once) |
| The coordinator broadcasts the late workers. A segment's **reporter** is its first member that is not late: it sends the ledger, ranks, and sums the statistics of the relay tree | A late owner delays nothing. No result depends on the list |
| Requests for columns and visits avoid late workers, and a segment whose other replicas are late is not audited meanwhile | A late worker catches up during the item epoch. It still holds copies and receives its finished columns |
| An error in planning the next pass fails the job only after all replicas agree | One faulty worker cannot report a divergence |

**A host that stays slow** catches up in every item epoch, in which it takes no visits until then. So it costs time only if its user epoch takes longer than the others' two epochs.
**The last user epoch keeps its tail**, since the commit needs each replica's shards, and copying them takes as long as waiting.

The retained columns are about an eighth of a worker's home item rows. A late worker also holds its finished columns beside its waves.

## Measurements

The simulator ran five epochs of 12M plays on 32 one-thread workers, changed so that a task takes 100 times its measured CPU time; links had no limit. A user epoch then takes about 5 s, and the slow workers, at half speed,
change every 4 s. The host's speed varied by a quarter, so each time is divided by the job's CPU time per worker. The same executable ran with and without early ends, for four seeds each.

| Slow workers | Every replica | One replica | Over the clean job: before | After |
|---|---|---|---|---|
| 0 | 1.08 to 1.09 | 1.06 to 1.08 | | |
| 2 | 1.33, 1.34, 1.35, 1.48 | 1.19, 1.23, 1.24, 1.27 | 1.23 to 1.37 | 1.11 to 1.18 |
| 8 | 1.53, 1.73, 1.74, 1.76 | 1.50, 1.50, 1.58, 1.60 | 1.41 to 1.63 | 1.40 to 1.49 |

**The aim of 1.25 with a quarter at half speed is still missed.** Up to half of the workers are then slow at some time of an epoch, so all three replicas of some segment usually are. The workers are busy for
73 to 93% of a user epoch that ends early, for 51 to 74% of the last one, and for 71 to 81% of an item epoch, whose second half drains slowly. A slow worker could finish its own segment first, but each segment would then need its own waves.

`bench/slow_bursts.py` does the same to real processes. At a load average of 300, one run on 12 workers gave the clean job's digest and took 1.55 times as long with three slow ones. At 44, the slowed jobs of the earlier code
were faster than its clean one, so neither time means much.

## Options

| Option | Why not |
|---|---|
| Wait for two replicas | Calculated: with 8 of 64 workers slow, some segment has two of them in about 85% of the epochs, and three in 8% |
| A lag of one pass | Validation, comparison and the start of the refit are several short passes between a user epoch and the item epoch that could hide it |
| Demote a late owner in a new generation | Each generation stops an item epoch for its cut, and a member that is not in sync cannot be promoted |
| Every replica ranks, and sends its statistics to all replicas of its parent | Three times the ranking and nine times the bytes |
| A late replica copies finished stripes | [Copying a user costs more than solving it](waves.md#a-slow-worker-still-sets-the-pace) |
| Commit with one digest, and chain the digests | The replica whose result was used may be lost before any comparison |

## Tests

`tests/simulation/lag_checker.cc` checks the first four rules on the store's history and the replicas' progress. `TraceChecker` also checks that no replica skips a block, and that no visit precedes its trainer's user epoch.
The seeds from 500,000 to 599,999 slow down a changing quarter of the workers, and aim their faults at the times with late replicas. About 3,000 of them passed, and 400 each from 300,000, 600,000 and 1,500,000.

Of eight mutations of the rules, six fail within 120 of those seeds. A pass that ends before a worker holds it fails `LateReplica.AWorkerMissesNoPassWhenTheLeaderChanges`.
No seed noticed a missing late comparison, so only `EarlyEndTest.ANewLeaderComparesWithTheDigestOfALostReplica` covers it.
