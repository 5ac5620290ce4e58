# Sketches and samples in user epochs

**Problem.** The three user epochs took 79 s of a night of 250 s. Each worker received 2.2 GB per epoch, nearly all of it rows of rare items, and computed for 56 ns per pair and replica.

**Decision.** Samples apply only to compact items, and sketches [to both precisions](../bugs/model/signs-change-every-night.md#a-change-of-precision-or-release).

| Epoch | Change | Why it loses nothing |
|---|---|---|
| The first of a short schedule | A random item is a **sketch**: 8 adjacent signs and zeros, in 2 bytes. A play is one addition of 16 bytes, without a sort or a dot product | Any uncorrelated rows are a random projection. The old epoch had a loss of 1.0015, so its dot products were noise |
| The others | An item whose whitened norm is below twice the prior's is **sampled**, with their ratio as the probability, and scaled up. The others are not sent and take no step | Every user contains the prior, and a hit is 14 to 25 times as long as it. The sample is unbiased, so a market of short items keeps its mean |

A rare item is short because the penalty on all pairs is the same for all items, and grows with the count of a typical play's item. So the sample's share falls with the size of the job:

| Log | Items sent in epochs 3, 5 | Plays that take a step |
|---|---|---|
| Events, 65M pairs | 98%, 90% | 100%, 99% |
| Generated pairs, 214M, with a ratio of 3 | 14%, 31% | 65%, 77% |
| The benchmark's shape of 25B pairs, with assumed norms | 6% | About 60% |

The figures here precede [a fix](../bugs/model/sampled-items-degrade-light-markets.md) that lowered the ratio to 0.5 before the last epoch.
Before the last epoch, sparse users read all items, since their self weights cancel an item's row and not its sample. A sketch is a hash of the item's random row, so nights with one seed start alike.
A code from the item's index would need no bytes at all, but would change every night.

## Quality

NDCG@10 of all users and of light ones. The event log has 1M users, 65M pairs and 16 markets, and ranks 262,144 users.

| Input | Before | Samples (ratio) | Both (ratio) |
|---|---|---|---|
| Events, seed 0 | .01753, .01215 | .01761, .01245 (2); .01738, .01218 (6) | .01743, .01195 (3) |
| Events, mean of three seeds | .01729, .01207 | | .01739, .01216 (3) |
| Its eight smallest markets | .01548 | | .01537 (3) |
| Generated pairs, 200M | .1278, .1056 | | .1281, .1062 (2) |
| The same at rank 16, two seeds | .1145, .1024 | .1140, .1017 (2) | .1138, .1017 (sketches alone) |
| 20M pairs at rank 16, eight seeds | .1226, .1090 | | .1221, .1089 (2) |
| Last.fm 2K, forced to five compact epochs, eight seeds | .2678, .2975 | .2679, .2966 (2) | .2676, .2958 (2) |
| [Four markets without hits](../bugs/model/rounded-random-items.md): own tracks | 100, 92, 91, 32% | 100, 93, 91, 59% (3) | 100, 91, 99, 52% (3) |

A night of 200M users on 32 machines received 0.07, 0.31 and 0.27 GB per worker in its user epochs. They took 5.4, 6.6 and 7.2 s with the first column below (one run).

### Large weights

A sum of sketches has no residual that limits a step, so with a short half-life a few recent plays dominated it. A weight is now limited to three times the mean.
NDCG@10 over 0.6.0's in the two largest markets, with 28 days, 1M pairs, full precision and two seeds:

| Half-life | No limit | 5 | **3** | 2 |
|---|---|---|---|---|
| 3 h | 0.82, 0.80 | 1.02, 0.95 | 1.31, 1.08 | 1.34, 0.92 |
| 8 h | 0.98, 0.96 | 0.98, 0.98 | 1.11, 1.05 | 1.18, 1.06 |
| 24 h | 0.99, 0.99 | 1.03, 1.01 | 1.07, 1.02 | 1.07, 1.01 |

With compact items and three other seeds, the four markets at 3 h went from 0.87, 0.90, 0.93 and 0.99 to 1.30, 1.05, 0.95 and 0.99. Five logs with longer half-lives or none changed by at most 0.01 in any market.
**Wrong guess:** small weights that round to 0. A minimum weight or a finer scale changed nothing.

## Speed

`user_epoch_benchmark` with 4 waves, in CPU ns per pair on a Zen 5 machine at a load average of 50 to 75. The columns ran at the same time, twice; other moments differed by a factor of up to 2.

| | Sketches or samples, and plays of 8 bytes | Also refilled slots, spread prefetches and finishing in the cache |
|---|---|---|
| All rows | 17.2, 28.3 | 16.4, 20.9 |
| Samples | 12.4, 15.3 | 11.5, 11.9 |
| Sketches | 12.1, 13.5 | 6.7, 6.1 |

The kernel before these changes took 24.6 with 8 waves, in one run beside 32.7, 24.3 and 20.8 for the first column. AVX2 was as fast as AVX-512 on this machine, so the rest is mostly waiting for memory.
With samples, the steps take 6.6, sorting 2.6, filling the buckets 1.9, decoding 0.8 and finishing the users 0.6.

- **Wrong guess: a sketch costs only its arithmetic.** A burst of prefetches for a bucket's rows took 10 ns per play. The next bucket's rows are now fetched one line per play.
- Each wave moves 544 bytes per user, so an epoch now has 3 or 4 of them in place of 8 or 9. A table is filled from its start, so omitted rows touch no memory.
- A request was limited to one column, whatever it carried. It waits behind the server's running waves, so its limit now follows the packed bytes.
- A night that only rotates drew its rows twice, in two passes, and drew users that the first epoch discards. That took 2.2 of 6.2 core-seconds of initialization with a sixth of a worker's share.

## Not built

| Option | Why not |
|---|---|
| Dropping omitted plays before the queue | The prior needs each user's sum of weights, in an order that no wave changes |
| One wave | The queue would need 105 MB per thread, and no transfer would overlap |
| Directions without masks, whose lower nibbles are a known error | Calculated: 17% fewer vector operations, in a loop that mostly waits |
| 1 bit for rare items in epoch 3 | The samples leave too few bytes to save |

**Failed: samples in item epochs.** A hit was solved from a systematic sample of 2,000 plays in the first item epoch and 8,000 in the second. NDCG@10 held on logs of 45M to 100M pairs (with 250 and 1,000 it fell by 3%).
But two markets without hits fell from 99 and 51% to 55 and 0%, probably because the hits' noise took their dimensions. `item_epoch_benchmark` gained 10% in the first epoch and lost in the second, in one run each.
