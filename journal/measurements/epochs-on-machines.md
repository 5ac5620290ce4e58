# Waves and visits on separate machines

**Question.** On one machine all workers share the cores, and a byte costs almost nothing. So only separate machines can show whether, with waves and visits,
the median worker waits for under 25% of the training or else has a full link, and what limits a night there. Visits need about 12 workers to save bytes, so the cluster has 16.

**Method.** 16 virtual machines of 4 AMD EPYC cores, with round trips of 2 ms through tunnels, and one meta node. Commit bdf061b2 and release 0.5.0 ran on the same machines.
**Each figure is one run.** The hypervisor took 1 to 8% of the median host's time, and up to 57% of one host's during a pass. "Busy" is the median host's CPU use, tunnels included.

## A cold job

`synthetic:ratings=2000000000,seed=111` as plays, with validation: six epochs at d = 416.

| | Total, s | Ingest | Item epoch (busy) | User epoch (busy) | GB sent | Median worker waits | NDCG@10 |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 58.9 | 10.7 | 6.8 to 7.4 (80%) | 7.0 to 7.6 (76%) | 34.2 | 23% | .0726 |
| New kernels, waves, and item epochs in the ring | 42.1 | 9.7 | 5.6 to 5.8 (79%) | 3.5 to 4.1 (79%) | 27.6 | 22% | .0733 |
| The same with visits, as the cluster's first job | 46.5 | 11.7 | 6.0 to 6.6 (36%) | 3.6 to 4.2 (76%) | 17.8 | 55% | .0733 |

**The guess was that visits would win, as they do by 2x on one machine.** They halve the CPU time, but the workers are idle instead, with links far from full.

## The window of visits

The same job in four epochs, with a build that could override the planner. Only the first three rows keep P4's bound.

| Window | Admitted columns per worker | Seconds of the two item epochs | Busy | GB sent in the job |
|---|---|---|---|---|
| d/2 | As planned, 1 or 3 | 6.3, 7.3 | 35% | 11.1 |
| d/2 | 3 | 5.4, 6.8 | 40% | 12.6 |
| d/2 | 6 | 5.5, 5.8 | 44% | 14.1 |
| d | 4 | 3.8, 4.0 | 58% | 11.2 |
| 2 d | 6 | 3.6, 2.7 | 68% | 10.1 |
| 8 d | 12 | 2.3, 2.4 | 74% | 9.9 |

So the window is the bottleneck: it holds 2.7 visits, and each needs a transfer and an acknowledgement before the next can start. It holds W/6 visits, so larger
clusters should lose less; that was not measured. [Parts of columns](../design/visit-parts.md) enlarge it within P4.

## A night

`bench/nightly_job.py synthetic:users=12000000,days=30,items=6000000,seed=112`, with visits: 2B events. Release 0.5.0 cannot generate this log.

| | Total, s | Rounds of ingest | Copies to standbys | Epochs | Ranking and comparison | Commit |
|---|---|---|---|---|---|---|
| First night | 48.1 | 21.5 | 2.1 | 21.3, for six | 1.7 and more | 0.6 |
| Second night | 28.0 | 5.9 | 3.7 | 2.6, 6.0, 3.7 | 4.1 | 0.6 |

The second night's NDCG@10 was .0122 and the first's .0139, on different days; no cold start ran on the second.
In one worker's profile of the second night, the first touch of new pages was 43% of the copies' CPU time, and `MultiplyItemTables` a third of what follows the last epoch.
