# The kernels on large stripes

The kernels for the [users](plays-kernel.md) and the [items](item-kernel.md) of plays have since been replaced.

**Problem.** With 25B plays on 48 machines of 8 cores, an epoch took about 120 ns of user time per update, and the solver led
the profile. It takes 30 ns with its rows in the cache. At d = 2,048 a stripe has 197,000 users (53 MB), a block has 6,000
plays in 2,000 runs, and a thread changes its stripe after every block.

`kernel_benchmark --benchmark_filter=Large` has that shape. All figures are CPU ns per update at rank 128, on one thread of the
shared Zen 5 virtual machine at a load average of 40 to 70. Its speed varied twofold with the other load, so variants were shared
libraries that alternated every 12 blocks in one process (medians of 120 turns). Compare within a column only. Every variant
gave the same rows and the same loss, bit for bit.

## Limits

| Three runs of the final code | 4 stripes | 12 | 43 |
|---|---|---|---|
| Only fetching each user row (5 cache lines) | 18, 13, 9 | 26, 14, 13 | 23, 22, 19 |
| Plays, items | 37, 34, 33 | 45, 40, 40 | 44, 41, 53 |
| Plays, users | 38, 35, 48 | 45, 38, 52 | 51, 50, 54 |
| Ratings | 38, 30, 46 | 49, 39, 39 | 52, 44, 55 |

Fetching took 21 to 31 ns in six processes at once, and up to 48 under the heaviest load. The arithmetic is about 45 (items) to 55
(users) multiplications of 512 bits, or 9 to 11 ns, and twice that if the sibling hardware thread does the same. In an item's run,
each step also waits about 18 ns for the previous one.

## What each change gains

40% of the samples of the item solver were on the first of a row's five prefetches, and almost none on the other four. We infer
that a prefetch does not retire before its page walk ends; the machine has no counters to confirm it. The rows are in huge pages, but
one line of a random row took 4 ns in 200 MB and 20 ns in 2 GB, so the host probably maps them with small pages. An update fills most of
the reorder buffer, so the walks ran one at a time.

- **Bursts.** A tight loop prefetches one line of each of the next users, so their walks overlap.
- **Windows.** Sixteen runs, or sixteen steps of distinct users, pass through several short loops in place of one long dependency chain.
  Their sums are reduced together, an item is prefetched once per run, and a row's scale multiplies the dot product, not the factors.

| Stripes | AVX-512: 4 | 12 | 43 | AVX2: 4 | 12 | 43 |
|---|---|---|---|---|---|---|
| Items, before | 54.5 | 63.5 | 91.4 | 76.4 | 86.8 | 125.1 |
| Bursts of 64 | 53.1 | 52.1 | 70.2 | 72.2 | 67.8 | 90.0 |
| And windows | 44.3 | 45.6 | 63.4 | 61.4 | 61.7 | 82.7 |
| **And bursts of 128, to L2** | 43.8 | 45.1 | 63.7 | | | |
| Users, before | 47.5 | 59.7 | 80.9 | 65.4 | 82.3 | 109.4 |
| Bursts of 64 | 47.8 | 49.7 | 61.9 | 64.0 | 63.1 | 77.8 |
| And windows | 45.8 | 48.1 | 61.0 | 55.6 | 55.6 | 71.2 |
| **And bursts of 128, to L2** | 45.1 | 47.5 | 60.8 | | | |

Windows without bursts, in another run with 12 stripes and AVX-512, were slower than the old loop: 75.7 against 66.9 for items, and 52.0
against 47.5 for users.

| Stripes | AVX-512: 1 | 12 | 43 | AVX2: 1 | 12 | 43 |
|---|---|---|---|---|---|---|
| Ratings, before | 55.7 | 68.1 | 76.7 | 69.8 | 82.1 | 95.3 |
| Bursts of 32 | 53.8 | 54.8 | 65.2 | 69.6 | 66.6 | 79.8 |
| **Bursts of 128** | 53.8 | 52.8 | 62.9 | 69.1 | 63.7 | 77.7 |

Small jobs gain nothing. Six epochs of `dsgd train` on 50M rows and 6 threads took 1.90 s before and 1.89 s after for plays (medians
of 7, in random order), and 1.88 and 1.82 s for ratings (of 11, range 1.6 to 2.2). With a burst that prefetched for reading, ratings took 1.87 s,
and lost 8 of 10 pairs by about 6% on 100M rows, so that kernel's burst prefetches for writing.

## What failed

- A lookahead of 24 to 48 ratings in the old loop, in place of 12: no change. With 6 it was 11 to 32% slower.
- Whole rows to L2 only, non-temporal prefetches, another order of a row's lines, a row's prefetches spread over the loops, and a burst that
  also touches each row's last line: no gain.
- A shorter dependency chain for items, with the dot product in all lanes and no broadcast: 0 to 4%, not kept.

## Two stages

On Zen 3 and Ice Lake, a burst of one line per row gained nothing for ratings. Both kernels now prefetch whole rows to L2, 48 to 64 ratings ahead, and
then to L1. Only the solvers keep the burst. CPU ns per update, with variants alternating every 8 blocks on 8 threads of a Zen 3 virtual machine (the
median of five) and on 5 of a shared Ice Lake. "Large" has 8 stripes per thread, and "small" is one stripe of 50M ratings. No variant changed a bit.

| Ratings | Zen 3: small | large | Ice Lake: small | large |
|---|---|---|---|---|
| Before | 53.8 | 129.4 | 51.9 | 146.3 |
| Windows decoded with Highway, since GCC left part of that loop scalar | 52.4 | 128.5 | 50.1 | 145.7 |
| That, and a burst of whole rows per window | 55.7 | 117.0 | 52.6 | 116.5 |
| That, and only L2, in the users' steps | 53.7 | 139.2 | 50.0 | 126.5 |
| **That, L2 during the dot products and L1 during the users' steps** | 55.3 | 109.5 | 49.4 | 107.0 |

| Plays, Zen 3 | Users: small | large | Items: small | large |
|---|---|---|---|---|
| Before | 70.7 | 150.5 | 66.5 | 114.6 |
| Bursts of whole rows | 73.9 | 133.8 | 69.4 | 111.1 |
| Two stages without the burst | 72.2 | 130.2 | 67.2 | 139.2 |
| **Two stages and the burst** | 72.9 | 112.6 | 66.6 | 104.3 |

So rows that are in the cache lose up to 5%. These gained at most 4% in one case, and lost or gained nothing in the others: prefetching three of a row's five lines,
dividing the lines between the two loops, a distance of three windows, overlapping the steps of two items, and keeping a solved user's widened row.
Rows that are aligned to cache lines would gain about 6% on Ice Lake.

**The change of basis with AVX2** took 9% of a local cluster's time on Zen 3, because GCC computed all products of the unrolled loop first and spilled
them. On Ice Lake with AVX2, a row took 414 ns, with `-fno-tree-reassoc` 418, with `-fno-tree-ter` 301, and with both 283. The kernels' times did not change.

## Not done

- **The change of basis** takes 123 to 168 ns per row, against 85 for its 512 VNNI instructions on an otherwise idle core.
- **Random initial rows** were 0.4% of a worker's busy time, and a core start reads them. The cost of that pass is the first use of the rows' pages.
