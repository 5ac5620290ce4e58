# The order of blocks, and the grid size

The serial order fixes each row's updates, but a block (w, t) needs only blocks (w, t - 1) and
(w - 1, t - 1). The engine is free to choose among the ready ones, and the choice decides which rows
are in the cache.

All figures: 100M synthetic ratings (1.6M users, 240K items), rank 128, 272-byte rows, 16 threads of
a 32-vCPU AMD EPYC virtual machine. **The machine was shared**, with a load average of 12 to 55.
Orders alternated from epoch to epoch in one process, so compare within a row of a table.

## The limits

| Measured on this machine | |
|---|---|
| Read and write one random row, 16 threads, 0.5 or 2 MB of rows per thread | 8 ns |
| The same with 8 MB, and with 128 MB | 13 ns, 54 ns |
| One cache line from core to core | 220-310 ns |
| One 512-bit FMA; one conversion between fp16 and fp32 | 0.2 ns; 0.3 ns |

An update needs at least 32 multiplications and 16 conversions, so 6 to 11 ns, depending on how they
overlap. Rows from memory would cost five times that. A stripe is 3.4 MB at d = 128.

## Orders

- **Stripe** (chosen for one segment). A thread stays on its stripe while it is ready, and otherwise
  takes the lowest ready stripe. Stripe w can run w + 1 blocks before it needs a column that has
  wrapped around, so the threads form a pipeline over the lower triangle of the grid and then over
  the upper one. This is a skewed tile as long as the dependencies allow: user rows enter a cache
  twice per pass.
- **Step.** The lowest sub-epoch runs first, the last stripe before the others.
- **Column** (chosen for a ring, see `cluster-epoch.md`). A thread carries a column from stripe to
  stripe.
- **Tile.** A thread carries a column through four stripes, then the next column through the same.

Median milliseconds per epoch, first kernel (one rating at a time), five epochs each, load 12-15:

| d | Stripe | Step | Column |
|---|---|---|---|
| 64 | 275 | 293 | 290 |
| 128 | 307 | 363 | 342 |
| 256 | 333 | 486 | 373 |
| 512 | 387 | 649 | 380 |

The kernel with windows of 16 ratings, three epochs each, load 42-55:

| d | Stripe | Step | Column | Tile |
|---|---|---|---|---|
| 32 | 391 | 405 | 449 | 421 |
| 64 | 407 | 393 | 437 | 408 |
| 128 | 442 | 507 | 494 | 452 |
| 256 | 523 | 765 | 711 | 578 |
| 512 | 596 | 764 | 613 | 606 |
| 1024 | 747 | 1253 | 761 | 1451 |

A barrier after each sub-epoch (`--scheduling barrier`) took 670, 596 and 573 ms at d = 128, against
475, 488 and 435 ms in alternating runs without one.

With the tuned kernel, in seconds for three epochs on 16 threads (three alternating runs each):

| Configuration | Largest block | Load average 18 | Load average 150 to 230 |
|---|---|---|---|
| Default | 6,574 | 1.27, 1.14, 1.12 | 6.90, 3.94, 3.36 |
| `--scheduling barrier` | 6,574 | 1.86, 1.65, 1.50 | 9.97, 6.92, 9.48 |
| Textbook: also `--partitioning equal-width --rotation whole-column` | 12,164 | 1.63, 1.70, 1.55 | 6.58, 5.37, 5.91 |

Barriers cost 1.4x. The other two options add nothing in one process: no row is sent, and with eight
blocks per thread and sub-epoch, a block of twice the mean size delays nobody.

## Ring against random strata

`bench/experiments/strata_order.cc` trains the same blocks in the ring order and in a new random Latin
square in every epoch (two seeds), with 1% held out:

| Data | Epochs | Ring | Random |
|---|---|---|---|
| 100M ratings, RMSE | 2 | 0.5798 | 0.5729, 0.5730 |
| | 6 | 0.5551 | 0.5535, 0.5534 |
| 20M plays, NDCG@10 | 16 | 0.0925 | 0.0916, 0.0922 |

Random strata are 0.3% better at the default length for ratings, 1.2% after two epochs, and no better
for plays. The ring stays, because sparse rotation and the standbys need fixed neighbours. Whether the
gain comes from the order of the columns or from that of the stripes was not measured.

## Grid size

The guess was that a stripe that fits in the 1 MB L2 cache (d = 512) would be fastest. It is not:
time rises with d throughout, because an item row is loaded, updated and rounded once per block, and
its runs get shorter. One process would gain about 10% from d = 64. The default stays at blocks of
about 6,000 ratings (d = 128 here), because it may not depend on the cluster and has to leave several
stripes per worker: 16 for 8 workers at 100M ratings, 9 for 64 at 2B, and 4 for 500 at 25B. Clusters
cannot run in stripe order and pay a round trip per sub-epoch, so a larger default would cost them more.

**With the fixed-point kernel** an item's step costs about four times a user's, so larger blocks gain more. Seconds
per epoch at 100M ratings on 16 CPUs of the shared machine:

| | d = 32 | 48 | **64** | 128 |
|---|---|---|---|---|
| `dsgd train`, three alternating runs | 0.287, 0.299, 0.279 | 0.277, 0.250, 0.252 | 0.243, 0.241, 0.223 | 0.319, 0.256, 0.265 |
| 8 workers with validation, two runs | | | 1.31, 1.23 | 1.45, 1.39 |
| 8 workers without, two runs | 0.99, 1.07 | 1.25, 1.19 | 1.21, 1.23 | |

The default is now 64 from 20M to 100M ratings, and grows with the power 5/8 to the same 2,048 at 25B. With 32
threads on a machine that is bound by memory, d = 64 was 3 to 15% slower than 128 (`kernel.md`).

## Batches and the lock

A task runs consecutive blocks of a stripe until it has accessed 512 KB of rows, and only then takes
the lock. Batches of 256 KB and 1 MB were within noise of each other. With 4 MB the pipeline ran
empty at d = 512 (572 against 387 ms). Returning the thread to the executor after every 10 MB, which
replicas need in order to share it, cost at most 4% (307 against 294 ms at d = 128, the worst case).

Under the lag rule a batch is one block. `bench/scheduler_benchmark.cc` measures that case, in
thousands of blocks per second (one run each, at a load of 20 and 30, so 32 threads did not have 32
cores):

| Threads, block time | `std::set`, `std::mutex`, atomic step counts | Flat arrays, spinning lock | Ideal |
|---|---|---|---|
| 8, 20 us | 147 | 276 | 400 |
| 16, 20 us | 163 | 418 | 800 |
| 16, 100 us | 95 | 128 | 160 |
| 32, 20 us | 130 | 138 | 1,600 |

The first design let a task read its neighbour's progress without the lock, but each readiness test
under the lock then missed the cache several times. The second keeps 10 bytes per stripe under the
lock and needs no atomic step counts. The two changes were not measured separately.

## What remains

The kernel takes 94% of the samples, digests 1% and the scheduler 0.4%. Stalls on prefetches are 8%
of the kernel and the rest is spread evenly over its instructions: it is bound by their number, not
by memory. Three kernels at d = 128, in three alternating runs (load 30-40):

| Kernel | ms per epoch |
|---|---|
| One rating at a time, one decay rate per row | 375, 273, 280 |
| The same bits, in windows of 48 with step sizes and sums vectorized across ratings | 276, 278, 275 |
| Windows of 16, item rows and gradients in memory, one decay rate per dimension | 430, 423, 426 |

The second was meant to hide the latency of the square root and the division. On one thread and 2M
ratings its best epoch took 19 ns per rating against 27, but it gained nothing on the loaded machine,
probably because a sibling hardware thread already fills those stalls.

## Against LIBMF

`kernel.md` has a later comparison.
`bench/compare_libmf.py LIBMF_DIRECTORY --directory DIR --max-epochs 10` at commit cc9c3bd (the third
kernel above). Both programs read one TSV file. The target RMSE was 0.5685, which took LIBMF (AVX
build, `-l2 0.02 -r 0.1 -n 40`) 6 epochs and dsgd 3. Most of LIBMF's total is parsing and printing
text. The load varied between about 10 and 40 during these runs, which are listed in order:

| Program | Seconds per epoch | Seconds to the target | Seconds from file to model | RMSE |
|---|---|---|---|---|
| LIBMF | 1.07 | 6.41 | 110.5 | 0.5666 |
| dsgd | 0.45 | 1.35 | 5.4 | 0.5660 |
| LIBMF | 1.15 | 6.88 | 121.4 | 0.5667 |
| dsgd | 1.37 | 4.11 | 11.9 | 0.5660 |
| LIBMF | 1.65 | 9.92 | 124.6 | 0.5664 |
| dsgd | 0.72 | 2.16 | 8.8 | 0.5660 |

## Tiles in a ring

Standbys wait for no other replica, so the tiles that failed under the first lag rule (`cluster-epoch.md`) now stay together. A thread runs
several consecutive columns on a stripe, and then carries them to the next stripe. Seconds of training in a local cluster with three
replicas; each row is another Zen 3 virtual machine of 8 cores:

| Columns per tile | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 50M ratings, 3 epochs, 8 workers of 1 thread | 7.48, 8.19 | 8.49 | 8.24, 7.96 | 7.46, 7.83 |
| | 5.57, 5.64 | 5.77 | 5.22, 5.27 | 5.13, 5.11 |
| | 4.85, 5.79 | 5.30 | 5.15, 5.62 | 5.05, 4.95 |
| Stripes and blocks of the size of 2B ratings, 2 epochs, 3 workers of 3 threads | 17.67 | | 14.24 | 13.93 |
| | 19.55 | | 16.21 | 15.18 |

The second input is `synthetic:ratings=100000000,seed=11,ratings_per_user=14,ratings_per_item=96` with `--grid-size 96 --initialization random`.
A tile has the segment's stripes divided by the threads, and at most 8 columns. Wider ones were not measured.

## The core

The core had a scheduler of its own, with a barrier after each sub-epoch. It now runs in the engine, in stripe order. A task may not wait for
another one, so `BlockingExecutor` runs the engine's tasks on the waiting thread too. Seconds for 30M rows with `--initialization core --epochs 1`,
on 5 CPUs of a shared Ice Lake, with equal digests:

| | Barriers | Engine |
|---|---|---|
| Ratings | 2.19, 2.02, 2.45 | 1.80, 1.74, 2.09 |
| Plays | 2.52, 2.56, 2.51 | 2.08, 2.20, 2.34 |
