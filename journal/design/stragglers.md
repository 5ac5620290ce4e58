# Stragglers: whom the others wait for, and when a replacement pays

## Problem

Only a low CPU share was detected. `bench/fault_stalls.py straggler --ratings 10000000 --epochs 30` runs 8
local workers, of which one is slow from the submission on. The table has the job's time over that of the
preceding clean job, in one trial each on a shared 32-core machine with a load average of 30 to 40.
[The design](fault-tolerance-design.md#slow-workers) has the current rules.

| One worker | CPU share only | With link usage and probation |
|---|---|---|
| Runs for 20% of the time | 1.49 | 1.28 |
| Is paused for 1.3 s of every 2 s | 2.27 | 1.26 |
| Has a quarter of the needed link rate | 4.92 | 1.17 |
| Has 20 ms of delay each way | 1.30 | 0.96 |
| Has 1% of its data delayed by 200 ms | 2.64 | 1.19 |

The probation alone affects the second row, and link usage alone the last three. The clean time drifted
from 7 to 15 s, which explains the ratio below 1. Delay was already cheap, because standbys run ahead.
Under a load average of 40 to 130, with clean times from 10 to 25 s, later trials gave 1.46, 1.33 and 1.72
for the first row, 1.19, 0.96 and 1.37 for the second, 0.94, 1.07 and 1.11 for the third, 1.61, 1.17 and 1.51
for the fourth, and 1.55 and 1.40 for the fifth.

## The signal of release 0.3.0

| Candidate | Why not, or why |
|---|---|
| Idle time of the threads | Behind a slow link every worker is idle, the slow one too |
| The peer that a replica waits for | In a ring everyone waits for a neighbour, so it needs a search over simultaneous samples. Not built |
| Latency per packet | The slowest link of a saturated ring holds the whole queue, so a link that is 3x slower looks far worse. Not built |
| **Bytes per time with an undelivered packet** | Linear in the rate, and low after delay or stalls too. One number covers all three faults |

A worker's rate is compared with the median of the others, without their links to it. Bytes count when
they are sent, so a segment that takes a minute to copy overstates a rate and causes no false alarm. The
price is an immediate acknowledgement for each small packet of rows; we did not measure it.

In training a processor is judged by its busy time per replica, which also finds a slow CPU with a full
share. Ingest divides its work unevenly, so there only the CPU share counts.

## Its decision

After a replacement the busiest other worker sets the pace, with a third more work unless there is a
spare. The difference from the suspect's busy fraction estimates the time that is lost. As in ski rental,
we wait until that loss is a tenth of the ingest's time, and then replace only if the extrapolated loss
exceeds half of it. Both fractions are guesses from the cost of a repair, and were not tuned.

## Its mistakes

- The first version replaced healthy workers in the simulator, whose packets have random delays of up to
  400 ms: a link with a few packets was 4 to 14 times as slow as the median by chance. A link now needs
  1 MiB of samples, and in training the loss must occur in two windows.
- A broken link looks like a very slow one, but needs a temporary exclusion of the right end. We first
  ignored links that delivered nothing for 0.5 s. At 300 KB/s that hid all the slow worker's own links, and a
  healthy peer was replaced. Now the decision only waits while exactly one of the suspect's links is stalled.
- On 500 machines, release 0.2.0 replaced a worker for being busy with its neighbours' repair. Nothing is
  judged during a repair now, so a real straggler is found only after it.

## One rule

That detector had separate searches for processors and links, with three slowdown factors. On 128 two-core machines it replaced a
worker that computed "96.3 times as slowly", and on 500 it kept seven saturated ones that stayed below its factor of 2.5. It compared
busy fractions, and at the end of a pass the workers that are catching up are busy while the others wait.

Now each worker has one cost: seconds per sub-epoch of its own progress, in its threads or event loop and behind its links. The ring
runs at the highest cost. The detector predicts the highest cost after as many replacements as spares and memory allow. A worker is
replaced when what it costs above that has added up to the stall of a replacement, and will do so again in the part of the job that
remains after the copy. Several workers can go at once, and the last two spares count as needed for failures.

| Version of the link cost | 1% of data delayed by 200 ms, over the clean job |
|---|---|
| The second busiest link, less the median worker's; the larger of that and the processor cost | 2.30 to 2.77, not found (8 workers, 8 cores) |
| All links at once | 1.54, 1.94, not found (6 workers on 3 cores, as below) |
| Added to the processor cost, up to the idle time | 1.92, 2.20, not found |
| **Counted twice, for the progress messages that are not metered** | 1.25 to 1.50, found |

The weight of 2 was chosen on this case. Metering progress messages would need an acknowledgement for each.

On 110 two-core machines, one second showed 0.3 to 3.5 times the median cost, with other workers on top each time, where a whole job
showed at most 1.4. Rows reach a worker in waves. The prediction therefore uses an average over about four windows.

Against release 0.3.0, with 8 local workers on 8 cores and jobs of 6 to 8 s. Each of three machines ran one trial of each release.

| One worker | 0.3.0 | One rule |
|---|---|---|
| Runs for 20% of the time | 1.35, 1.09, 1.16 | 1.23, 1.12, 1.15 |
| Is paused for 1.3 s of every 2 s | 1.18, 1.15, 1.21 | 1.23, 1.25, 1.28 |
| Has a quarter of the needed link rate | 1.09, 1.05, 1.11 | 1.52, 1.42, 1.53 |
| Has 20 ms of delay each way | 1.17, 1.13, 1.16 | 1.43, 1.37, 1.41 |
| Has 1% of its data delayed by 200 ms | 1.21, 1.40, 1.28 | 1.26, 1.37, 1.35 |

**The third and fourth rows got worse.** 0.3.0 restarted the ingest early, which also avoids a fourth replica. In the third row we had
applied the independence of links to ingest, whose links are all busy at once, and healthy workers then looked almost as busy as the slow
one. Ingest is back to the first version of the link cost, with which that row was 1.26, 1.23 and 1.29. The final code was measured only
on 3 cores, with 4M ratings and 12 epochs: 1.31, 1.61 and 1.33, against 1.31, 1.17 and 1.21 for 0.3.0. The delayed worker is kept.

## Links that stall in turn

With 1% of one worker's data delayed by 200 ms, a window often has one stalled link or none. One link counts for nothing, and such a window halved the
evidence. Now the usage of each link is averaged before the links are compared, and the evidence lasts while the averaged cost stays high. That also
replaced the detector's own history by a second `UsageWindow`.

| 8 workers on 16 cores of a quiet machine | Time over the clean job's |
|---|---|
| Costs averaged | 1.25, 1.29, 1.67 |
| **Usage averaged** | 1.18, 1.22, 1.23 |
| The same, with `--cases stall` alone; the first version was not run that way | 1.30, 1.32, 1.34, 1.36, 1.40, 1.44, 1.49, 1.51, 1.52 |

Each of those trials replaced one worker, and no clean job did. We do not know why the case costs less after the other four.
[Workers that share a host](shared-hosts.md) are judged together.
