# Exact top-k for all users

Problem: in a trial of a whole nightly run, recommending for all users took 81% of the time, outside dsgd. The
documented route was a flat Faiss index, which leaves out nothing: 38% of its top 10 were already played. Inside
dsgd, validation, `evaluate` and `recommend` each had a top-k of their own, and ordered equal scores differently.

[Release 0.4.0's figures](../measurements/release-0.4.0-figures.md#top-k-for-all-users) have the results. All here are at rank 128 and k = 10
on an AMD EPYC with AVX-512 VNNI. "Busy" is a 32-core machine with a load average of 25 to 75, where repeated
timings differ by up to 1.5x.

## One score, three filters

The score is a float32 dot product with a fixed order of summation. Everything faster is only a filter with a proven
bound, so it may differ between instruction sets while the result does not.

1. **Norms and biases.** Items are sorted by norm, and by bias within bands of 1,024. A user skips a tile of 64 if its
   largest bias plus the product of the norms is below the user's k-th score.
2. **8-bit estimates**, with an error of at most |e_u| |v| + |u'| |e_v|, which is 2 to 4% of the product of the norms.
3. **Exact scores** for what is left, in one batch per tile.

The stored 16-bit rows would give exact integer scores at half the multiplications per instruction, but an exported
model is float32 with a scale applied, and the scores had to stay those of earlier releases. We did not build that.

`bench/experiments/top_k_bounds.py` gives the share of the items, and of the tiles in order of norm, that a bound
cannot rule out of a user's best 25:

| Model | Norms only | After 32 factors | After 64 factors |
|---|---|---|---|
| 30Music, plays | 87%, 88% | 45%, 75% | 14%, 56% |
| Yelp2018, plays | 36%, 36% | 4%, 25% | 1%, 14% |
| MovieLens 20M, plays | 11%, 11% | 3%, 6% | 1%, 4% |
| MovieLens 10M, ratings | 38%, 95% | 0.5%, 20% | 0.3%, 14% |
| 50M generated plays | 1.7%, 1.8% | 0.6%, 1.0% | 0.1%, 0.7% |

- Generated data prunes far better than real data, so a projection from it alone would mislead.
- For ratings, the order of norms alone leaves 95% of the tiles. That is the reason for the bands by bias.
- A test after the first factors looks strong per item, but SIMD works per tile, where it saves at most half of the
  scan on plays. It is not built; it is the next thing to try for ratings.

## What the profile changed

Shares are from `perf` on searches over the five models above, for both similarities (busy).

| Step | Effect |
|---|---|
| First version: a heap, and one exact score at a time | The 8-bit scan was 28% of the time. We had expected it to dominate |
| `-fno-tree-pre` for the kernel | Removes about 30 register copies per 16 multiplications from the inner loop. The time was within the noise |
| Exact scores in batches, and the norm of each item stored | Dot products fell from 37% to 24% |
| Appending entries with a branch-free threshold, instead of a heap, together with a float test before the cosine's division | Selection fell from 32% to 25%. The float test was removed again when clusters made candidates rare |

## The cosine

Directions have no norm to prune by. We expected the 8-bit scan alone to give 5x over Faiss. On an idle machine it gave
1.3 to 1.4x on 119,904 generated items (5.3 to 5.9 s against 7.2 to 8.0 s on 8 cores), and 1.6 to 1.7x on 4.8M. An item's
tenth neighbour there has a cosine of 0.95, the estimate errs by up to 0.025, and so 1% of all items needed an exact
score from a random address.

Items are now clustered by direction, about 2,048 to a cluster, and both sides are quantized relative to the center.
The error then shrinks with the cluster, and the norm test applies to the residuals. In a simulation on 119,904 generated
items, the candidates fell from 1% to 0.013% and the scanned share to 3%. Clusters of 8,192 left 47% to scan. On the real
models 77 to 100% is still scanned, and the candidates fall by 1.1 to 4x.

| Items (busy, 4 cores) | Faiss divided by dsgd, with clusters |
|---|---|
| 119,904 generated | 8 to 13x |
| 959,232 generated | 15 to 20x |

The 4.8M items were not measured again: that run exceeded its time limit before it printed anything.

## Leaving out rated items

A user's part is not a function of the id, so the input is mapped through an index of the user ids, sorted by part in
runs of 1M pairs and written to a temporary file. With 2B rows on 32 idle cores, the command took 11.9 to 14.3 s and
4.3 GB without `--exclude-rated`, and 29, 31 and 67 s with it.

## A fair Faiss

With `OPENBLAS_NUM_THREADS=1` and one single-threaded search per core, 8,192 users against 119,904 items took 1.9 s twice on
4 busy cores. With the default threading they took 2.0 and 3.6 s. The benchmark uses the former.
