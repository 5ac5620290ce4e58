# Kernel

## Windows

**Problem.** One update is a chain of a dot product, a reduction, a square root, a division and a
store. The first kernel ran that chain rating by rating, with the item row and its gradient in
registers and mini-batches of 16 within an item's run. It took the same time whether the user rows
were in the cache or not (42 ns with 2,000 users and 50 ns with 400,000), so latency was the limit,
not memory. With one rating per item it took 90 ns.

**Options.** Million updates/s on one thread, rank 128, 25,000 users (`kernel_benchmark`; AMD EPYC with
AVX-512). The machine was shared and heavily loaded: a run's speed varied twofold with the other load.

| | 1 rating per item | 4 | 64 |
|---|---|---|---|
| One fused loop per rating, three runs | 10.6, 12.0, 10.0 | 22.5, 17.8, 19.3 | 26.2, 21.3, 25.9 |
| **Windows of 16 ratings, in phases**, three runs | 19.4, 9.9, 11.3 | 27.3, 15.0, 19.4 | 37.9, 37.4, 19.2 |
| Plays, fused loop, one run | 8.3 | 13.9 | 18.0 |
| Plays, windows, one run | 11.6 | 18.7 | 23.8 |

A window spans items. It computes all errors, then all steps, then all updates, in short loops that
the CPU overlaps, and no branch depends on where a run ends. Its best runs are 1.2x to 1.6x the fused
loop's best; the medians are closer, and a quiet machine is needed to settle the gain. The cost is
that a user who occurs twice in a window is updated from a stale error.

**Hit items.** After 1,024 ratings, a run forms mini-batches of 32,768, in chunks of 512. Runs of
65,536 ratings on average trained at 31M updates/s on one thread and 49M on four (one run, loaded
machine). The item's AdaGrad step uses the norm of the summed gradient, so a mini-batch of any size
moves the row by at most the learning rate.

**Between epochs**, per row on one thread: 0.22 us for the Gramian and 0.27 us for the change of
basis. Planning the basis takes 6 ms at rank 128.

## Limits of one core

An update at rank 128 takes 8 conversions, 8 multiply-adds and 5 additions for its error, and 16
conversions, 32 multiplications and 8 maxima for its step. An item costs about as much again in each
window that holds it; 100M generated ratings at d = 128 have 0.19 items per rating and block.

Measured with assembly loops on one vCPU of the shared machine (Zen 5 at 3 GHz, hyperthreads busy):

| 512-bit operation | ns |
|---|---|
| Multiplication | 0.17 to 0.22 |
| Conversion from or to fp16 | 0.27 |
| Store | 0.43 |
| Division | 0.85 |
| A user's step, all in L1, with the item's gradient in memory | 15 to 16 |
| The same without the gradient's stores, and without the gradient | 13, 11 |

So this update rule cannot take less than about 25 ns on that vCPU: 13 for the step, 6 for the error
and 5 for the item. The windows kernel took 47.

## Tuning

Each variant was a shared library that trained the same blocks (8 stripes of the 100M ratings) on four
threads, alternating every four blocks in one process. The figure is CPU time relative to the windows
kernel; repeated runs agreed within 0.02. The load average was 30 to 40. The loss had the same bits in
all variants but the window of 32.

| Change | AVX-512 | Kept |
|---|---|---|
| Decode windows ahead, so prefetching has no branch per rating; 16 step sizes as one vector | 0.95 | yes |
| Then: loop over an item's ratings with its gradient in registers | 0.88 | yes |
| Then: step the item at once, without storing the gradient | 0.88 | yes, it is shorter |
| Then: prefetch the entries | 0.865 | yes |
| Reduce 16 dot products in one transposed tree | no change | no |
| Windows of 32 | 0.01 slower | no |
| `prefetchw` | 0.02 slower | no |
| Prefetch to L2 only | 0.26 slower | no |
| Prefetch one or three windows ahead instead of two | within 0.015 | no |
| Prefetch a window's items in one burst | 0.05 slower | no |
| Keep the penalties in registers | 0.01 slower, 0.07 with AVX2 | no |
| Branch around the limit on the decay | 0.01 faster, but 0.15 slower with AVX2 | no |
| A separate error loop for windows of one item | no change | no |

A coarser comparison (alternating per stripe, noise 0.04) showed no gain from rows of 288 bytes, whose
vectors never cross a cache line, from 512-bit stores of two rounded vectors, or from keeping the
converted user rows between the error and the step (0.09 slower).

The guess was that the scalar square roots, divisions and mispredicted branches were the gap. They were
5%: the sibling hardware thread had been filling those stalls.

The implicit step for plays, p + (g q - r p) / (1 + r), is now (p + g q) / (1 + r): three operations
instead of six. The final kernel, in ns per update:

| | AVX-512, before | after | AVX2, before | after |
|---|---|---|---|---|
| Ratings | 47.2 | 41.1 | 56.6 | 54.1 |
| Plays | 52.1 | 42.7 | 62.6 | 55.6 |

## Sampled Gramians

The Gramians and the change of basis took 9 of 65 ns per update. The product for the change of basis
is 1,024 multiply-adds per row, 0.17 us at best against 0.2 measured. The Gramian only selects a basis
and penalties, so an estimate is enough: a side keeps at least 131,072 rows and a 16th of the light
ones, and every row with 1,024 ratings or more, since those have the largest weights. On 100M generated
ratings it reads every 12th user:

| | All rows | Sampled |
|---|---|---|
| Ratings, RMSE | 0.555144 | 0.555145 |
| Plays, NDCG@10 | 0.05845 | 0.05852 |

## Whole runs

`dsgd train` on 100M ratings for 6 epochs, on a quiet 32-vCPU Zen 4 virtual machine, in three
alternating runs. "After" (74486c3) has the tuned kernel and the sampled Gramians; "before" is c3ef517.

| Seconds of training | Before | After | Ratio of medians |
|---|---|---|---|
| 32 threads | 2.61, 2.68, 2.41 | 2.37, 2.36, 2.31 | 0.90 |
| 16 threads | 3.66, 3.73, 3.34 | 3.50, 3.16, 3.48 | 0.95, within the noise |
| 32 threads, d = 256 | 2.89, 3.44, 2.64 | 2.96, 2.69, 2.57 | 0.93, within the noise |

That is 125 ns per update and thread, three times the kernel's time on Zen 5. This machine was not
profiled, so the cause is open; it runs 512-bit operations in two halves. Stripes of half the size are
slower, so the default grid size stays. On Zen 5 with 16 threads the kernel takes 54 ns in a whole run,
against 41 on four threads above, and the work between epochs takes 7.

`prefetchw` lost on four threads, but in whole runs item rows come from other cores. There it won seven
of nine alternating pairs on 16 threads (medians 2.29 and 2.43 s, ranges 2.15-2.72 and 2.24-3.40, load
average 30 to 45). It needs a quiet machine to confirm, and is not applied.

## Against LIBMF

`bench/compare_libmf.py LIBMF_DIRECTORY --directory DIR --max-epochs 10` at about commit 4b7323a: 16
threads on the shared Zen 5 machine, with DIR in memory. The target RMSE was 0.5689, which took LIBMF 5
epochs and dsgd 3. The times of dsgd include the initialization of its rows.

| Load average | Program | Seconds per epoch | Seconds to the target | Seconds from file to model | RMSE |
|---|---|---|---|---|---|
| 140 to 45 | LIBMF | 1.14 | 5.72 | 109.4 | 0.5686 |
| | dsgd | 1.04 | 3.13 | 9.8 | 0.5676 |
| 45 to 17 | LIBMF | 1.07 | 5.34 | 109.4 | 0.5684 |
| | dsgd | 0.37 | 1.11 | 3.7 | 0.5676 |
| 10 to 35 | LIBMF | 1.13 | 5.65 | 114.5 | 0.5685 |
| | dsgd | 0.37 | 1.12 | 4.0 | 0.5676 |
| | **Median ratio** | **2.9** | **4.8** | **29** | |

The aim of 5x per epoch is missed. It would be 35 ns per update with everything included, about what
this kernel takes with its rows in the cache. The decay per dimension and the change of basis make an epoch
slower than a plain update rule's, in exchange for fewer epochs.

## Fixed point

`row-format.md` has the design and its quality. Seconds per epoch of `dsgd train`, 100M ratings, 16 threads of the shared
Zen 5 machine, d = 128. Each line has the medians of two to five alternating runs; repeated runs differed by 5 to 15%.

| Change | Before | After |
|---|---|---|
| Fixed point, with the scalar steps left to the compiler, which did not vectorize them | 0.356 | 0.399 |
| Those steps in Highway, for users and items (against fp16) | 0.389 | 0.312 |
| Windows of 32 instead of 16 | 0.338 | 0.317 |
| `prefetchw` | 0.338 | 0.305 |
| d = 64 | 0.299 | 0.260 |
| All of these, and the change of basis in fixed point (against fp16) | 0.373 | 0.241 |

The change of basis fell from about 4.5 to 2.9 ns per rating with VNNI, but only once its loop was unrolled 16 times: GCC
copied every accumulator twice per iteration.

No gain beyond the noise: rows of 320 bytes, which never split a cache line; prefetching two windows ahead, or in the phase
of the dot products, or users for reading only; keeping the item in registers for its dot products; transposing the row
states once per window (kept).

**What is left**, in ns per update and thread at d = 64: the kernel 32, the change of basis 3, first use of the rows' pages
1.6, other work 4 and idle threads 2.5. In the kernel, the dot products with the items' prefetches take 31%, the users' steps
33% and the items' 20%. The hardware threads share cores with other machines' work: one thread ran the same benchmark at 37M
and 53M updates/s within seconds. On that machine a 512-bit store took 0.68 ns and a load across two lines 0.41.

**On Zen 3 (AVX2) with 32 threads, the limit is memory** and fixed point gains nothing. Three alternating runs on an idle
machine, whose host withheld CPU time in the second:

| Seconds per epoch | fp16, d = 128 | Fixed point, d = 64 | Fixed point, d = 128 |
|---|---|---|---|
| 16 threads | 0.580, 0.438, 0.469 | 0.427, 0.649, 0.366 | |
| 32 threads | 0.379, 0.361, 0.347 | 0.415, 0.618, 0.371 | 0.362, 0.583, 0.360 |
| 8 workers, three replicas | 1.87, 2.12, 1.66 | 1.56, 1.88, 1.57 | |

There, 4 threads take 43 ns per update and 32 take 125; rank 32 is four times faster than rank 128; and 45% of the kernel's
samples are on the loads of the dot products. A tile of users and items that fits a shared L3 cache would load a fifth of the
rows (calculated), but needs to know which CPUs share a cache, and a virtual machine does not say.

**With 8 threads on Zen 3, the limit is arithmetic.** For 50M ratings LIBMF takes 170 ns per rating and thread, so 5x would be 34 ns with everything included.
With 2,048 users, whose rows fit the L2 cache, the kernel alone takes 39 to 48 ns on five such machines, and with a whole stripe 49 to 57. On Ice Lake
it takes 37 and 45. Reaching 5x there needs an update rule with fewer operations.

**Not tried:** a change of basis in fewer epochs.

## After tiles and two-stage prefetching

Seconds per epoch for 50M ratings with the options of `bench/compare_libmf.py`, at fixed epoch counts (LIBMF 5, dsgd 3), in alternating runs. They precede
the faster change of basis (`solver-kernel.md`). The cluster has one worker per thread and three replicas.

| | LIBMF | One process: 1a5e2aa | c13edce | Cluster: 1a5e2aa | c13edce |
|---|---|---|---|---|---|
| Zen 3, 8 threads | 1.03, 1.06, 1.09 | 0.45, 0.41, 0.41 | 0.46, 0.45, 0.45 | 2.43, 2.42, 2.46 | 1.89, 1.82, 1.86 |
| Shared Ice Lake, 5 threads | 1.59, 1.60 | 0.67, 0.63 | 0.55, 0.66 | 3.03, 3.24 | 2.74, 2.65 |

In a profile of that cluster on Zen 3, the kernel took 55% of the CPU time (43 ns per update), the change of basis 9%, idle CPUs 6%, new pages 4% and etcd 4%.

Seconds on 8 CPUs of an idle Zen 3, with seed 41:

| | Release 0.3.0 | 8c60760 |
|---|---|---|
| 1M plays with validation, in all | 0.71, 0.79, 0.80 | 0.82, 0.85, 0.89 |
| 20M ratings from Parquet, in all | 1.13, 1.17, 1.16 | 1.16, 1.25, 1.36 |
| 50M ratings, 3 epochs of training | 0.93, 0.92, 0.90, 0.91, 0.87, 0.88 | 0.95, 0.92, 0.91, 0.94, 1.10, 0.91 |
| The same on 8 local workers | 4.24, 5.05, 4.68 | 3.85, 4.16, 4.03 |
