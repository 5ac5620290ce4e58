# Kernel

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

**Not tried.** Reducing a window's 16 dot products in one transposed tree, and computing its 16 steps
as one vector.
