# Compact item rows

**Problem.** On separate machines an epoch is bound by the network. At 2B ratings on 64 hosts a pass
moved 1.24 GB of 272-byte item rows per host and took 35 s, of which the updates took 0.7. Almost all
of those rows belong to items with a few hundred ratings or fewer.

A row may leave a segment after any block, and the model must not depend on the segments. So the
model rounds rows wherever they are trained, and the wire format is lossless.

## How to round

These runs of `dsgd train` used half-precision rows, and rounded after each block in a prototype. Rank
128, default epochs, one seed. The generated sets have 20M ratings and d = 256:

- **default** and **plays** are those of `dsgd generate`; **clean** has `noise=0.1`.
- **rank 64** has `noise=0.1,ratings_per_user=200` and 56 more planted dimensions, whose strength falls
  as 1 / (their group of 8). It needed a patch to the generator.

RMSE and NDCG@10 are relative to no rounding. Bytes are the mean row under the codec below, with 21 for
tag and state. n is the item's rating count, and noise the root of the last training loss. Another seed
moves RMSE by up to 0.1% and NDCG by 1.2%.

| Spacing of the grid | Dither | Bytes: default, rank 64, plays | default | rank 64 | clean | plays | Last.fm |
|---|---|---|---|---|---|---|---|
| 8 bits, one scale per row, n <= 1,024 | no | 124, 130, 122 | +0.17% | +7.1% | +4.0% | -0.3% | -5.7% |
| | yes | 118, 127, 121 | +0.13% | +2.2% | +1.2% | 0.0% | -0.6% |
| 8 bits, one scale per 16 dimensions | no | 156, 156, 156 | +0.06% | +1.0% | +1.5% | -0.4% | -2.3% |
| | yes | 156, 156, 156 | +0.15% | +1.4% | +1.2% | -0.1% | +0.2% |
| 6 bits, one scale per 16 dimensions | yes | 126, 126, 126 | +1.2% | +9.8% | +7.1% | +0.1% | -3.0% |
| Row's maximum / sqrt(n), 8 bits at n = 32 | yes | 134, 144, 136 | +0.02% | +0.45% | +0.31% | -0.1% | +0.1% |
| 0.08 noise / sqrt(n), n <= 1,024 | no | 145, 162, 104 | +0.01% | -0.19% | +0.34% | -0.8% | -3.2% |
| | yes | 141, 161, 104 | 0.00% | +0.05% | +0.01% | 0.0% | +0.2% |
| The same, n <= 256 | yes | 168, 189, 138 | 0.00% | +0.04% | +0.01% | 0.0% | -0.4% |
| 0.16 noise / sqrt(n), n <= 4,096 | yes | 121, 141, 87 | +0.02% | +0.20% | +0.06% | 0.0% | -1.9% |
| 0.32 noise / sqrt(n), n <= 4,096 | no | 116, 130, 71 | +0.19% | +2.1% | +2.8% | -3.9% | -20% |
| | yes | 108, 126, 77 | +0.07% | +0.77% | +0.18% | -0.5% | -8.5% |
| The same, every n | yes | 106, 125, 76 | +0.07% | +0.81% | +0.18% | +0.2% | -8.5% |
| 0.06 noise / n^(1/4) | yes | 115, 133, 83 | +0.04% | +0.45% | +0.10% | -0.1% | -0.6% |
| 0.32 noise x the AdaGrad step size | yes | 115, 135, 112 | +0.02% | +1.8% | +0.67% | -0.6% | -0.2% |

The guess was that plain 8-bit rows would do, because a light item's steps are large. They do on the
default set, whose true rank is 8, but lose 7% where weak dimensions carry signal. A scale per 16
dimensions spends bits on empty dimensions and still loses 1%. What works is one absolute spacing per
row, in proportion to the row's statistical error, with a variable number of bits.

**Choice.** 0.12 noise / sqrt(max(n, 16)), with dither and no threshold on n. The floor of 16 is for
Last.fm, where most items have one or two plays. Rounding the bias and the step state to 20 bits cost
nothing measurable but would save only 3 bytes, and is not done. The codec omits the two bias fields
when they are 0, which saves 8 bytes for plays.

With 16-bit fixed-point rows the rounding is an addition and a mask, inside the item's step. Full
precision, then compact:

| Set | Seed 0 | Seed 1 |
|---|---|---|
| default, RMSE | 0.55650, 0.55656 | 0.55652, 0.55657 |
| rank 64 | 0.28206, 0.28247 | 0.28250, 0.28259 |
| clean | 0.14234, 0.14240 | 0.14223, 0.14226 |
| ml-latest-small | 0.83397, 0.83438 | 0.83366, 0.83374 |
| plays, NDCG@10 | 0.0918, 0.0908 | 0.0946, 0.0948 |
| Last.fm | 0.2680, 0.2662 | 0.2721, 0.2703 |

| Seed 0 | default | rank 64 | plays |
|---|---|---|---|
| 100M ratings; d = 1,024, 512, 512 | 0.55831, 0.55839 | 0.29471, 0.29512 | 0.0813, 0.0807 |
| `--rank 32` | 0.55709, 0.55714 | 0.32649, 0.32682 | 0.0865, 0.0885 |
| `--rank 256` | 0.55631, 0.55637 | 0.27499, 0.27539 | 0.0936, 0.0918 |
| `--epochs 25` | 0.55323, 0.55343 | 0.19443, 0.19477 | 0.0887, 0.0891 |

## Codec and cost

Each vector of 16 factors takes as many bits as its largest multiple needs, and rows share one bit
stream, so nothing is padded. A local cluster of 8 workers on 6 cores of a shared machine (load average
about 80), 20M ratings, three alternating runs:

| | `training_bytes_sent`, full | compact | Bytes per row | Seconds of training, full | compact |
|---|---|---|---|---|---|
| Ratings, 6 epochs | 630 MB | 291 MB | 125 | 5.4, 5.2, 4.9 | 5.6, 5.4, 5.3 |
| Plays, 12 epochs | 1,260 MB | 379 MB | 82 | 10.5, 11.6, 10.7 | 12.3, 11.9, 12.0 |

Where bytes are free, compact rows cost 3% on ratings and 12% on plays, by the medians. In a profile at
100M ratings, encoding took about 90 ns per row and decoding 60, together 2.7% of the job's CPU time,
while an update took 39 ns. So the default is compact only from 300,000 items. It also needs 1,000
users, because NDCG fell by about 30% with 20 users and by 1% with 200. Otherwise rows are not
rounded and parcels are plain arrays.

A flipped bit in a parcel used to show only as a digest mismatch. It can now also make decoding fail,
so that error ends the attempt in the same way, and not the job.

## Evaluation routes

**Problem.** The last pass of a validated ratings job only reads rows, but moved as many bytes as an
epoch.

A placeholder for rows that no later segment evaluates was considered and not built: a row with three
held-out ratings would still travel three quarters of the ring. Instead, ingest plans a second route
per row, over the same stops, that links those with a validation rating. It costs 2 bytes per stop.

20M ratings at full precision; MB that validation adds to one epoch. The RMSE had the same bits.

| Workers | Held out | An epoch | Before | After |
|---|---|---|---|---|
| 8 | 5% | 105 | 105 | 82 |
| 64 | 5% | 834 | 836 | 353 |
| 64 | 0.05% | 834 | 834 | 15 |

With three replicas on 8 workers, a worker validates most rows anyway. Sparser routes also have more
distinct hops, and so more and smaller messages: with 64 workers on 6 cores, the epoch and its
validation took 5.2 to 5.7 s instead of 3.1 to 3.6, which is 0.2 core-seconds more per worker.

The passes that rank plays do not rotate, and send no item rows.
