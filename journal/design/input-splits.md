# Splitting and reading input

Figures are from `input_benchmark`, on one core of a 32-core AMD EPYC that other builds shared. Single
runs unless a range is given.

## Listing

Listing is serial and precedes all other work. Splitting Parquet by row group needs every footer: about
1,500 S3 round trips for 25B ratings in 128 MB files (calculated, not built). Instead a split is a byte
range that owns the row groups whose midpoints it holds, and the listing samples one file per extension
for its rows per byte. Row estimates were within 2% for Parquet and 5% for CSV on generated data, and
100,000 local files list in 0.75 s. The cost: with uneven row groups, a split may hold none or two.

Arrow's recursive local listing silently omits dangling symbolic links, which would train on part of a
data set. A test caught it, and local directories are now walked with `std::filesystem`.

## CSV ranges and quoted line breaks

A range cannot know whether it starts inside a quoted field. The options were to forbid line breaks in
fields, to scan each file serially first, or to guess and verify. We guess the first line start from which
the next 128 KB parse cleanly. The previous range ends at the same offset and fails if it is inside quotes,
so by induction from offset 0 a wrong guess cannot succeed. Row numbers are computed only for an error, by
counting rows from the start of the file.

Arrow's `BlockParser` is used directly, because it runs on the calling thread and leaves ids as text. Its
`ParseFinal` is avoided, so that an unclosed quote is left over and reported. Arrow's parser is 31% of the
CSV profile and number parsing most of the rest; we left it at 8M rows/s, as large jobs use Parquet.

## Parquet (20M rows, 48K items)

| Change | Million rows/s |
|---|---|
| Row by row, for all column types | 12-14 |
| Whole columns when ids are non-negative integers and values are valid; 32K-row batches | 22 |
| The generator writes item ids with a dictionary, as other writers do | 62-78 |

Writing plain item ids was a wrong guess: Snappy then took 45% of the read. With 480K items the dictionary
overflows anyway, and the rate is 26-36.

## Synthetic source

Drawing each row independently would repeat pairs often, since the top item reaches 45% of users. So a
chunk of 65,536 rows is divided among consecutive users, and each user draws distinct items.

| Duplicate check | Million rows/s |
|---|---|
| Open-addressing hash set | 14-16 |
| Direct-mapped table without branches, where a collision drops the draw; draws inlined | 26-29 |

At 1M ratings, rank-8 ALS reached a test RMSE of 0.552, against 0.855 for biases alone and a floor of 0.5.
At 2.5M plays, a rank-32 SVD of the binary matrix reached a recall@20 of 0.201, against 0.128 for popularity.

## Idle memory

Arrow runs on an inline executor and the system allocator. After reading 20M rows and `malloc_trim`, the
process held 4-5 MB of anonymous memory and 2 threads; after S3, 8 MB and 3 threads. So ingest needs no
child process.
