# Writing a model as Parquet

Problem: `dsgd train` and `model export` end by converting half-precision shards to float32 Parquet. At
50M ratings the model is 490 MB and an epoch takes about 0.3 s, so a slow writer would cost several epochs.
The limit is the disk: `dd conv=fsync` wrote 490 MB in 0.24-0.31 s.

All figures are for rank 128, from three runs each on a shared 32-core AMD EPYC with a load average of
20 to 90.

## Encoding

| Writer, one thread | MB/s of float32 rows | Bytes per row |
|---|---|---|
| Arrow's table writer, defaults (dictionary, Snappy) | 77-134 | 254 |
| Arrow's table writer, zstd | 200-300 | 458 |
| Arrow's table writer, plain | 479-722 | 529 |
| Assembled pages, scalar `_Float16` conversion | 370-380 | 529 |
| **Assembled pages, SIMD conversion** | 920-970 | 529 |

The Arrow rows are `pyarrow.parquet.write_table` into memory, from a table that is already float32. The
last two are the whole commit phase of `dsgd train --threads 1` on 10M ratings into tmpfs, so they also pay
for the conversion and the file system. The comparison favors Arrow.

Arrow's column writer takes a repetition and a definition level for every value. Our lists have one length,
so the levels of a page are 5 bytes per row, built once, and the values are converted straight into the
page. Arrow still writes the page headers, the other columns and the footer. The reader skips the levels in
the same way, which is why it accepts only parts with our digest in the footer.

Two guesses were wrong:

- The conversion looked negligible. Without F16C in the baseline instruction set, a `_Float16` cast is a
  library call, and it took 60% of the writer's time.
- A dictionary looked useless for floats. These floats come from 16-bit values, so it halves the file. It is
  also 7 to 12 times slower, and would pay only where a thread's share of the disk or link is below about
  60 MB/s (calculated). We chose plain pages.

## Result

With 8 threads, the commit phase for 490 MB took 0.27-0.32 s including fsync, against 0.29-0.31 s for `dd` in
alternating runs, and 0.35-0.42 s with the scalar conversion.

## Queries on a cluster

A query first downloaded whole shards, of which 87% is user rows, and cached 128 MiB of them between its
user lookup and its item scan. Now a holder verifies the shard and sends one side, filtered by id.

| 806,451 users, 119,904 items, 8 local workers, 8 threads, shared machine | Seconds (3 runs) | Client memory | Client CPU |
|---|---|---|---|
| `recommend --user`, whole shards | 0.37-0.41 | 193 MB | 0.85 s |
| `recommend --user`, filtered rows | 0.28-0.32 | 50 MB | 0.39 s |

The second row includes the linker change below. Holders still read and hash each shard twice per query,
so a query costs time in proportion to the model. Scoring on the holders would save the item traffic but
not that read, and was not built.

## Process start

`dsgd --version` took 117 ms, of which symbol lookup through 166 shared libraries is 85% of the
instructions. Linking with `--as-needed` moves Abseil's libraries to the end of the search and gives 90 ms
(medians of 15 alternating runs). Listing libstdc++ first gained nothing more. The rest is mostly the cloud
SDKs that conda-forge's libarrow links; avoiding them needs a second executable or a custom Arrow build.
