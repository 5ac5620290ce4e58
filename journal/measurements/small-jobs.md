# Jobs of a few million plays

**Problem.** On real sets of 1M to 6M plays, training to the quality of `implicit` was only 7 to 19 times as fast as its ALS, and the
whole job took two to three times as long as its training.

Figures are from `perf record -F 10000 dsgd train --objective plays` at rank 128, on 5 threads of a shared Ice Lake virtual machine.

## Timeline before the changes

30Music: 1.8M plays, 4 epochs, d = 16, one run.

| Phase | ms | Busy threads | Limit |
|---|---|---|---|
| Starting the process, loading Arrow | 24, 80 | 1 | Each symbol is searched in the executable's 85 libraries first |
| Reading | 132 | 1 to 2 | The file has two row groups |
| The rest of ingest | 36 | 4 | |
| Initial rows | 16 | 3 | Page faults, while `malloc_trim` unmaps the heap of ingest |
| Four eigendecompositions | 24 | 1 | SSE2 |
| Four epochs | 122 | 5 | The solvers |
| Shards, Parquet and `fdatasync` | 30 | 2 | |

An item's step has about 90 vector instructions. On two ports they take 16 ns, or 32 ns if the sibling hardware thread does the same.
`kernel_benchmark` has 31 to 35 ns per play in runs of 64, and 90 to 105 ns in runs of one. Yelp has fewer than three plays per item and
stripe. So the solvers leave at most a factor of two in long runs.

## Changes

Neither changes a bit of a model.

- **Matrix operations at the CPU's vector width.** They are element-wise and not fused, so the width does not affect a result. Alone,
  it took 30Music's training from 131 ms (126 to 157) to 128 ms (119 to 132), in five alternating runs, which is within the noise.
  A decomposition took 3.5 ms before and 2.3 ms after, in one profile each.
- **No `malloc_trim` after an ingest of fewer than 16M rows per worker,** in place of 1M. The rows reuse those pages at once.
  Its own gain was not measured separately.

## What failed

- Computing the next play's direction and divisor one step early in the item solver: 32 to 39 ns against 31 to 35 in runs of 64.
- Huge pages for the heap (`glibc.malloc.hugetlb=1`): 124 ms (120 to 141) against 128.
- Summing the mean item only in the last epoch, which is 2% of Yelp's training: the users' prior needs it in each of their epochs.

## Not done

- `RTLD_DEEPBIND` would shorten the symbol search, but it bypasses a preloaded allocator and the sanitizers.
- Decoding is about a third of reading, so other threads could hash and store the batches of one row group.
