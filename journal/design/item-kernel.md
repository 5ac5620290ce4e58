# The kernel and the packed column of item epochs

**Problem.** An item epoch of 0.5.0 fetched five cache lines per pair and stepped in single precision: 35 to 50 ns per pair in a large job, plus the row
codec. The goal was 12 ns, with the same memory and with bits that do not depend on where a visit ends. At 150 MB/s the packed columns take several times as long as the arithmetic,
so their size matters most. The code is in `src/model/epochs/items/`.

## Decisions

| Decision | Reason | Rejected |
|---|---|---|
| Both sides are whitened by the penalties of an item with one play | Every dimension then needs the same precision, in 8-bit users and in rounded items | Unwhitened high bytes need no parameters, but leave weak dimensions 3 or 4 bits (estimated) |
| A stripe's users become planes of high and low bytes in place, with a header in 16 low bits | One or two aligned lines per pair, and no extra memory | An 8-bit copy adds 3.8 GB per worker. A plane of scales adds a third line |
| The users stay planes until a later pass needs them | Visits may read them after their stripe has finished. A user epoch at the rate 1 restores only their states | Restoring them in `FinishStripe` needs a barrier over all columns |
| An item's plays in a block are one step, with an exact line search on the dual | It needs one dot product per run in place of a gain per pair, and cannot overshoot. For one play it is the old step | Mini-batches with a bound on each gain overshoot if their users are alike |
| Runs are sorted by size, and 16 short runs of similar sizes share the lanes of a vector | No branch depends on a run's end, and no sum on its neighbours, so item ranges change no bit | Segmented sums over windows that span items |
| Blocks are trained one at a time on the decoded column | An item is rounded after each block anyway, and the page walks stay within one stripe | Merging a visit's blocks by item (not built) |
| Item ranges get only the threads that no visit uses, and at least 400 pairs of a block | They cost 1.4 to 2.4 times the CPU time | A probe task for a free thread ([below](#visits-of-070)) |
| A hit's run is not divided | It bounds a visit's speedup at the inverse of its share of the time. A run of 2,000 plays is too short for a barrier | The old chunks of 512 |

## Time

CPU ns per pair at rank 128 on one thread of a shared Zen 5 virtual machine, at a **load average of 60 to 135** on 32 CPUs. No idle machine was available.
`item_epoch_benchmark` includes decoding the blocks and the column, and encoding the column. The old kernel's figures include none of these.

| | Runs |
|---|---|
| The old kernel, 43 stripes | 47, 44, 68 |
| A visit of 150 stripes | 36, 36 |
| A visit of 48 stripes, where the codec is a quarter | 47, 47, 45 |
| 150 stripes on four threads, summed | 51 |

**The goal is missed.** Variants that alternated in one process, at 150 stripes (medians of 25 visits):

| Variant | ns |
|---|---|
| No steps: only the codec, the blocks and sorting their runs | 11.8 |
| That, and fetching each user | 21.7 |
| All work, with users that are in the cache | 27.3 |
| All work, prefetching 32 to 128 pairs ahead to L2 | 39.3 to 39.4 |
| The same to L1, or non-temporal, or one line in each of the two loops | 41.0, 41.3, 39.4 |
| Bursts of 16, 64 or 256 whole users in its place | 41.6, 41.9, 47.0 |
| **32 ahead, and a burst of one line for 128 users** | **36.0** |

The guess was that fetching would hide behind the arithmetic. The two add up, because a prefetch waits for its page walk ([solver-kernel.md](solver-kernel.md)).
The prototype's 9.6 ns had neither blocks of three plays per run, nor rounding, nor a codec. Turning a user into planes takes about 210 ns, most of it the change of basis, and
restoring its factors 35 more. At 62 plays per user and three replicas that is 10 ns per pair, and it was not reduced.

## Bytes

An item is rounded after every block in which it has a play, since a visit may end there. With 100 plays, that costs about 2 bits per factor more than one rounding per visit would.
Rounding only after fixed groups of 32 stripes would save 0.5 bits (calculated), and much less if a visit ends within a group.

Bytes of factors per finished row, for 200M generated plays at d = 512, where the median item has 100 plays:

| Code | Epoch 1 | 3 | 5 |
|---|---|---|---|
| One width per 16 factors, as in the row codec | 91 | 109 | 124 |
| Rice, one parameter per row | 81 | 105 | 115 |
| **Rice, one parameter per 32 factors** | 83 | 101 | 115 |
| The entropy, given a row's norm | 79 | 102 | 113 |

The header has 6 bytes in place of 9, and an item without a play so far has 2 bytes. Encoding takes about 100 ns per row of the benchmark, which has 40 bytes, and decoding 40.

**Subtractive dither.** A step adds its dither and subtracts that of the previous step, which it derives from the item's sum of squared weights. The variance per step is then a twelfth of
the squared spacing in place of a sixth, which is worth half a bit. The first version had a linear hash and one offset per factor. The difference of two dithers was then nearly constant,
the errors added up coherently, and with equal steps their variance was 25 times that under the present hashes.

**Early epochs (not in the product).** Doubling the spacing saves about 16 bytes (calculated). "The variant" below does so during the ramp of the regularization, in epochs that two later item epochs
replace. It lost nothing measurable, but was not measured with the present widths of a user epoch's items.

## Quality

NDCG@20 over that of 0.5.0. In parentheses, the same among only the rarest items that have 15% of the plays, which varies by about 2% between runs.

| | Last.fm | ml-latest-small | 30Music | goodbooks | Yelp | Gowalla |
|---|---|---|---|---|---|---|
| This kernel and the old one for users, 2 to 8 seeds: defaults | 1.000 (.998) | 1.000 (.998) | .999 (1.000) | 1.000 (.998) | .997 (.998) | 1.000 (1.001) |
| Both new kernels, defaults | 1.000 (.999) | 1.000 (.994) | .999 (.999) | 1.000 (.998) | .998 (1.000) | 1.000 (1.000) |
| The first row, compact at d = 2,048, with a plain dither | 1.001 (1.031) | 1.006 (1.140) | .999 (.998) | .999 (1.007) | 1.004 (1.005) | 1.000 (.982) |
| Both new kernels, compact at d = 256, one seed | | | 1.001 (1.004) | | 1.002 (.987) | .999 (1.012) |
| The variant, compact at d = 2,048 | 1.001 (1.040) | | | | .999 (1.008) | .998 (.999) |
| At d = 256, twice the spacing in all item epochs but the last | | | .999 (1.002) | | .992 (.974) | 1.000 (1.003) |
| And another 1.4 times in all | | | 1.003 (1.001) | | 1.009 (.959) | .999 (1.012) |

On `synthetic:users=100000,days=28` (compact, d = 256, twice the spacing in all item epochs but the last, two seeds), NDCG@10 on the last day is 1.006 of 0.5.0's, and 1.001 to 1.028 in the ten largest markets.
On 100M generated plays with 8 epochs from random rows at d = 512, the variant has .0887 against .0889.

[The tail of the items](item-tail.md) has the later changes to these bytes.

## Visits of 0.7.0

**Problem.** On machines an item epoch cost 140 to 150 ns per pair, and the benchmark 36 to 47. The benchmark had whole columns, one thread and AVX-512. With fifths of a column and 96 stripes it took 60 to 66 ns,
and 78 to 82 with AVX2. The users' planes add 11 to 13 ns, or 24 with AVX2. Figures are CPU ns per pair on a Zen 5 at a load average of 50 to 90, where runs differ by 20% and more; each is one pair of runs unless it is a range.

| Change | Evidence | Gain |
|---|---|---|
| No probe task. It ran as soon as any visit ended, so nearly every visit was divided by 8, into calls of about 100 pairs | On 32 machines, the kernel's set-up and `GetRuns` took 15 to 18 of 58 core-seconds | On 4 threads, 65 to 85 became 61 to 63 |
| Compact epochs read users with 4 bits, in one cache line | With 48 stripes: 32 ns, with one line 24, and with all users in the cache 23 | 66 to 39; AVX2 78 to 56 |
| A table of bytes finds the ones of the unary stream | AVX2 has no compress of 16-bit lanes | AVX2: 12 ns to 4 for decoding |
| A vector's lanes have runs of several sizes | A part of a block has a few runs of each size | 51 to 62 became 45 to 56 |
| The encoder has no branch on a width, and skips groups of zeros | | Under 1 ns; the guess was 3 |
| The home's start and end of an item are vectorized | 1.4 core-seconds per worker | Not measured by itself |

Users with 4 bits have a rounding error of about 3% of their squared norm (calculated), which averages out like the noise of their tastes. NDCG@10 was 0.996 of that with 8 bits, in one run. Their restored rows have 11 bits instead of 15.

**What stands between this and 12 ns.** A run of one play takes about 200 vector instructions with AVX2, a fifth of them for the dither. Page walks are 40% of the long runs. The change of basis is at the roofline of 16-bit products on a shared core.
Not built: 8-bit products would halve it, but the planes must then keep the unrotated user. An item of the tail is a nearly linear sum, so a step without a score would save 40% of its instructions, but would overshoot for a tight cluster of users.
