# Packed ratings

## Problem

A rating took 8 bytes in each of three replicas. On 8 machines, copying 500M ratings to the standbys took 14 of ingest's
19 s, and the ratings were 60% of the memory that 25B need.

## Format

The keys of a block, (item, user), ascend, so Elias-Fano coding takes about 2 + log2(items * users / ratings) bits for
each, whatever the block's size. Its header has 6 bytes. Fixed-width item deltas were not built: the largest gap of a block
would set their width, about 5 bits where the bitmap takes 2.

A stripe with at most 4,096 distinct values stores a table of them, which is exact. Other training values are rounded to
a power of two of at most 1/256 of their standard deviation, or [1/8 for plays](ingest-rounds.md#rounding-of-play-values), after outliers are clipped. Validation values stay exact.

| Rejected without building | Why |
|---|---|
| 12 bits over each stripe's range | One outlier would flatten the stripe, and clipping needs the statistics of all stripes |
| 12 bits over the global range | A heavy tail would coarsen the bulk. With a fixed spacing it costs bits instead |
| Packing ids, counts and routes | Together they are 0.2 to 0.55 bytes per rating, except on a small sparse matrix. Each has many readers |

Wrong guess: that `synthetic:` ratings are continuous. They are hundredths, so they take the exact table, and a first
comparison of rounded and exact values gave equal digests.

## Size

`ingest_benchmark INPUT --workers 8`, in bytes per rating. Blocks took 8 before.

| Input | Blocks | Routes | All that a standby fetches |
|---|---|---|---|
| `synthetic:`, 100M | 3.03 | 0.04 | 3.37 |
| The same on 64 workers | 3.00 | 0.25 | 3.55 |
| MovieLens 10M | 1.63 | 0.02 | 1.80 |
| goodbooks | 1.49 | 0.03 | 1.71 |
| 30Music | 1.92 | 0.09 | 2.36 |
| Yelp 2018 (1.2M) | 1.47 | 0.43 | 2.81 |

With 200,000 users per stripe and 6,000 or 50,000 ratings per block (`block_codec`), 5 levels take 2.75 bytes, 1,000
levels 3.62 and normally distributed floats 3.87. Blocks of 20 ratings take 0.7 more, with their offsets.

## Quality

`bench/value_rounding.py`: validation RMSE on 4M continuous ratings with a signal of standard deviation 1, one run each.

| Noise | Rounded | Exact |
|---|---|---|
| 0.5 | 0.52205 | 0.52204 |
| 0.1 | 0.11398 | 0.11409 |
| 0.01 | 0.02769 | 0.02752 |

## Time

`block_codec` on an AMD EPYC that was shared, in nanoseconds per rating. Packing takes 7 to 10. The first decoder took
1.1 to 1.2, and 1.8 with 1,000 levels. Later, at a load average of 35, the three versions were timed alternately, twice:

| Decoder | 5 levels | 1,000 levels | Grid |
|---|---|---|---|
| A table lookup per byte of the bitmap, and a gather of the levels | 2.3, 2.3 | 3.4, 3.2 | 2.4, 2.4 |
| A byte compress per 64 bits of the bitmap (AVX-512) | 1.9, 1.2 | 3.0, 2.5 | 2.1, 2.0 |
| And scalar loads instead of the gather (chosen) | 2.1, 1.3 | 1.7, 1.9 | 1.5, 1.7 |

A block is decoded whole into a buffer of the thread, which the kernels read as before. In a profile of `dsgd train` on 50M
ratings, the first decoder took 8% as long as the kernel, and it is 4% of the 45 ns that an update takes on a cluster.
Decoding in the kernel's stream was not built. It could save only the stores and loads of that buffer, a tenth of the
decoder's profile, and the kernels look ahead by whole runs, of any length, which several threads may share.

## Escape codes

Play counts have over 1,000 levels in a large stripe, so their codes took 11 bits, although 94% of them are at most 16.
Levels are now sorted by frequency, and the highest short code is an escape to a 16-bit one. Blocks of 200M generated plays
went from 3.62 to 2.86 bytes per rating. A code width per block was not built: nearly every block has a rare level.

## Groups

Elias-Fano coding gave every key of a block the same width, although more than half of the ratings belong to items with many users in the stripe.
A block now stores the gaps between keys, and the value codes, in groups of 16 with their own widths. That also replaced the escape codes.

| Bytes per rating in blocks | Elias-Fano | Groups (chosen) |
|---|---|---|
| 400M generated ratings of 4.8M items, d = 96 | 3.64 | 3.20 |
| The same as plays | 3.01 | 2.68 |
| Uniformly random pairs with 5 levels (`block_codec`) | 2.75 | **2.89** |

On a busy Ice Lake machine, decoding took 1.0 to 1.8 ns per rating instead of 0.7 to 1.2, and packing 11 to 18 instead of 9. The guess had been 18% fewer bytes.
The real data sets above were not measured again. Rice codes would save a further 0.75 bits (calculated), and keep the bitmap.

## Logarithmic values of plays

A decayed play is a weight, so only its relative error matters. Its multiple of the spacing now has three significant bits: 10 levels in place of 60 at a half-life of 14 days, as a table that the format already had.
That saves about 2.6 of 23 bits per pair (calculated). NDCG@10 on an event log of 100,000 users was 1.002 and 1.001 of the linear grid's at half-lives of 14 days and 1 day, one run each.
A coarser linear grid would save nearly as much, but also raises the least weight of an old play.
