# The figures of release 0.6.0

[Performance](../../docs/performance.md) has the results and the commands. Each series is three alternating rounds against 0.5.0 (bde0fff), on a new virtual machine with 32 AMD EPYC cores (no AVX-512) that ran nothing else.
Both releases used the newer commit's scripts and generator. Cells list the rounds in order, and nothing was tuned on these seeds. [Separate machines](where-the-time-goes.md) and [the cost model](cost-model.md) have their own files.

## Nights from S3

The log has 719,934,068 plays in 30 days, of which a job reads 28. It takes 17 GB on one SeaweedFS server, which shares the cores and keeps its volumes in memory. Each round has a new cluster, and round N has `--seed N`.

| Commit a64c653d | Cold: 0.5.0 | Cold: now | Next night: 0.5.0 | Next night: now |
|---|---|---|---|---|
| Total, s | 79.9, 74.3, 71.3 | 25.2, 24.8, 24.0 | 74.8, 78.1, 78.9 | 17.2, 17.6, 15.0 |
| Ingest | 25.7, 20.5, 20.2 | 12.9, 13.5, 12.9 | 21.7, 21.2, 21.3 | 3.2, 3.2, 3.1 |
| Training (12 and 5 epochs) | 52.9, 52.4, 49.5 | 9.4, 9.8, 9.3 | 51.8, 55.4, 56.0 | 11.7, 11.6, 11.8 |
| Commit | 1.2, 1.5, 1.5 | 2.9, 1.5, 1.7 | 1.2, 1.6, 1.6 | 2.3, 2.8, 0.1 |
| Busy CPU seconds, with the server's | 2,252, 2,127, 2,031 | 614, 635, 611 | 2,073, 2,188, 2,198 | 388, 384, 383 |
| Steal, s | 31, 6, 6 | 0, 2, 0 | 1, 9, 6 | 0, 0, 0 |
| GB sent in training | 4.81 | 1.16 | 4.81 | 1.15 |
| Next-day NDCG@10 of 361,000 users | .01857, .01867, .01856 | .01957, .01933, .01966 | .01859, .01865, .01863 | .01977, .01956, .01960 |
| Light users | .0132, .0133, .0132 | .0135, .0136, .0137 | .0130, .0131, .0131 | .0136, .0138, .0134 |
| New items | 0, 0, 0 | .0183, **0**, .0188 | 0, 0, 0 | .0186, **0**, .0188 |

The recent chart has .0098 to .0100. Markets 1 to 16 follow, in units of .0001. Their standard errors are from 2 units in market 1 to 21 in the smallest.

    cold   0.5.0  207 160 157 188 208 122 141 219 164 140 153 223 135 139 202 229
                  207 158 161 192 211 126 144 216 166 144 153 237 145 142 199 227
                  205 160 159 189 209 129 146 215 166 135 153 233 137 136 200 230
           now    209 169 177 210 213 143 157 231 182 161 167 296 155 184 261 253
                  209 162 178 211 213 145 155 204 195 156 171 211 172 172 223 261
                  209 166 176 217 219 143 159 233 193 159 181 305 158 187 262 249
    night  0.5.0  205 157 158 201 192 133 151 202 182 147 174 262 156 124 155 254
                  207 155 158 206 188 134 154 198 183 142 172 262 164 125 156 255
                  207 155 158 198 190 131 151 201 181 148 174 254 164 130 160 252
           now    210 166 180 223 200 146 169 230 197 149 179 318 186 172 266 271
                  211 164 179 225 200 150 164 186 204 158 192 290 185 146 154 263
                  208 164 178 222 198 145 161 233 198 152 173 319 170 167 272 279

**Seed 2 recommends no new item.** `dsgd train` on the generator's log chose trend exponents of 0.25, 0 and 0.25 for the cold job. Its validation at 0 and 0.25 was .01946 and .01975, .01950 and .01967, and .01930 and .01975,
and [a gain must exceed its standard error](../design/item-trends.md). That round also has the only losses in a market, of up to 11%.

### After the items' equal norms

Commit 14256e20 starts the five epochs from items of equal norms, so the series was repeated on another machine. The digests of 0.5.0 were those of the first series, so its models were not scored again.

| Commit 14256e20 | Cold: 0.5.0 | Cold: now | Next night: 0.5.0 | Next night: now |
|---|---|---|---|---|
| Total, s | 84.6, 72.3, 69.6 | 27.1, 27.6, 25.7 | 88.4, 76.4, 72.7 | 17.9, 17.8, 19.8 |
| Ingest | 22.8, 20.8, 20.0 | 12.8, 13.3, 12.9 | 24.6, 20.6, 19.9 | 3.2, 3.2, 3.3 |
| Training | 60.4, 50.0, 48.2 | 9.6, 9.6, 9.8 | 62.7, 54.3, 51.2 | 11.7, 11.8, 16.1 |
| Commit | 1.4, 1.5, 1.5 | 4.6, 4.7, 3.0 | 1.2, 1.5, 1.6 | 3.0, 2.8, 0.4 |
| Busy CPU seconds | 2,371, 2,073, 1,962 | 607, 636, 632 | 2,386, 2,122, 2,000 | 394, 394, 410 |
| Steal, s | 51, 4, 1 | 0, 1, 1 | 62, 1, 1 | 0, 0, 0 |
| Next-day NDCG@10 | | .01994, .01984, .01990 | | .01973, .01967, .01992 |
| Light users | | .0139, .0136, .0137 | | .0138, .0139, .0136 |
| New items | | .0210, .0213, .0217 | | **0**, **0**, .0215 |

    cold   now    211 169 182 228 219 142 169 242 184 155 176 300 155 195 262 262
                  209 167 184 229 221 145 170 237 181 158 180 310 160 195 263 262
                  210 166 186 231 220 143 173 240 180 154 189 311 157 186 262 264
    night  now    211 163 183 235 201 148 171 200 205 163 196 293 190 145 180 278
                  210 164 185 235 194 150 164 187 200 162 207 296 191 149 169 269
                  210 166 183 232 198 150 167 243 203 152 185 335 185 161 281 286

Two nights recommend no new item, presumably for the same reason; their exponents were not printed. They have the only losses in a market, 1% and 6% in market 8.
The commit takes up to three times as long as that of 0.5.0, which was not examined.

## Every feature

Commit bd789a0a, with `--users 5000 --seed 173` (small) and `--users 1000000 --seed 174` (large), in seconds. The virtual CPUs waited 123 s for the host in the first round of 0.5.0, and at most 17 s in the others.
A cell is the median of up to five calls within a second. Only the first import of a model writes its shards, and that one falls to the CLI, so its row compares releases but not interfaces.

| Feature | Interface | Small: 0.5.0 | Small: now | Large: 0.5.0 | Large: now |
|---|---|---|---|---|---|
| train ratings | CLI | .35, .30, .29 | .31, .36, .30 | 2.61, 1.62, 1.62 | 1.59, 1.67, 1.69 |
|  | Python | .38, .31, .29 | .29, .38, .27 | 2.22, 1.61, 1.59 | 1.62, 1.63, 1.64 |
| frame ratings | Python | .41, .32, .35 | .35, .39, .31 | 7.77, 4.83, 4.73 | 4.79, 4.82, 4.74 |
| submit ratings | CLI | .84, .67, .69 | .73, .87, .70 | 6.77, 4.19, 4.31 | 4.46, 4.64, 4.40 |
|  | HTTP | .78, .63, .63 | .68, .76, .61 | 5.00, 3.89, 3.86 | 4.02, 4.12, 4.20 |
|  | Python | .79, .66, .68 | .71, .83, .66 | 4.20, 4.21, 4.03 | 4.23, 4.30, 4.28 |
| train plays | CLI | .31, .28, .28 | .28, .30, .25 | 2.31, 2.05, 1.90 | 1.54, 1.75, 1.59 |
|  | Python | .30, .33, .27 | .29, .32, .27 | 1.96, 2.07, 1.90 | 1.55, 1.81, 1.54 |
| frame plays | Python | .42, .38, .35 | .35, .41, .32 | 10.32, 9.37, 8.74 | 8.42, 8.64, 8.47 |
| submit plays | CLI | .87, .72, .71 | .71, .83, .65 | 4.83, 4.96, 4.72 | 3.02, 3.18, 2.99 |
|  | HTTP | .83, .66, .61 | .66, .80, .60 | 4.34, 4.63, 4.37 | 2.97, 2.93, 2.75 |
|  | Python | .85, 2.30, .67 | .68, .80, .63 | 4.64, 4.50, 4.61 | 3.11, 3.03, 3.19 |
| exclude users | CLI |  | .67, .81, .65 |  | 3.00, 3.02, 3.09 |
|  | HTTP |  | .64, .81, .60 |  | 2.92, 2.73, 2.75 |
|  | Python |  | .71, .79, .64 |  | 2.87, 2.99, 2.94 |
| export | CLI | .17, .15, .14 | .14, .15, .17 | .41, .45, .46 | .41, .44, .47 |
|  | Python | .16, .18, .15 | .14, .16, .14 | .42, .45, .47 | .45, .44, .45 |
| import | CLI | .10, .096, .091 | .090, .10, .091 | .62, .63, 1.06 | .63, 1.06, .64 |
|  | HTTP | .056, .036, .028 | .037, .040, .032 | .24, .24, .24 | .23, .25, .23 |
|  | Python | .10, .098, .091 | .10, .097, .091 | .28, .28, .29 | .28, .28, .27 |
| publish | CLI | .10, .099, .091 | .092, .10, .089 | .34, .36, .40 | .36, .38, .38 |
|  | HTTP | .061, .074, .069 | .053, .074, .051 | .31, .34, .44 | .34, .34, .38 |
|  | Python | .10, .10, .093 | .096, .099, .093 | .35, .39, .40 | .40, .39, .37 |
| publish top | CLI | .16, .16, .15 | .15, .16, .15 | 3.10, 3.24, 3.11 | 4.07, 3.92, 3.95 |
|  | HTTP | .12, .12, .11 | .11, .12, .086 | 2.87, 3.15, 2.97 | 3.93, 3.83, 3.85 |
|  | Python | .17, .15, .15 | .15, .16, .15 | 3.01, 3.24, 3.13 | 4.10, 3.72, 3.88 |
| publish groups | CLI |  | .15, .16, .15 |  | 3.12, 2.85, 3.16 |
|  | HTTP |  | .13, .14, .11 |  | 2.90, 2.92, 3.02 |
|  | Python |  | .15, .16, .16 |  | 2.95, 2.96, 2.93 |
| status | CLI | .037, .031, .034 | .031, .035, .031 | .029, .034, .037 | .031, .029, .028 |
|  | HTTP | .009, .009, .007 | .008, .008, .006 | .007, .006, .007 | .006, .006, .006 |
|  | Python | .046, .031, .037 | .031, .040, .029 | .029, .030, .029 | .030, .031, .031 |
| jobs | CLI | .042, .038, .029 | .031, .038, .029 | .033, .032, .028 | .035, .030, .028 |
|  | HTTP | .009, .008, .007 | .008, .008, .007 | .007, .006, .006 | .006, .007, .007 |
| versions | CLI | .042, .031, .032 | .034, .041, .031 | .030, .027, .029 | .037, .038, .031 |
|  | HTTP | .008, .007, .006 | .007, .007, .007 | .006, .006, .006 | .009, .007, .005 |
|  | Python | .037, .032, .034 | .036, .041, .040 | .032, .035, .028 | .040, .033, .034 |
| cluster | CLI | .042, .030, .032 | .034, .039, .035 | .029, .029, .029 | .032, .029, .035 |
|  | HTTP | .009, .007, .007 | .006, .008, .007 | .007, .006, .008 | .008, .005, .006 |
| user | CLI | .086, .077, .076 | .071, .10, .070 | .18, .18, .18 | .17, .18, .16 |
|  | Python | .092, .082, .078 | .080, .090, .084 | .18, .18, .16 | .19, .19, .19 |
| user by name | CLI | .063, .062, .092 | .066, .093, .064 | .16, .17, .17 | .17, .17, .15 |
|  | Python | .091, .11, .10 | .061, .066, .090 | .18, .16, .15 | .17, .18, .17 |
| fold-in | CLI | .10, .096, .11 | .087, .11, .092 | .18, .18, .19 | .19, .18, .19 |
|  | Python | .13, .096, .093 | .10, .11, .095 | .20, .20, .18 | .20, .20, .18 |
| all users | CLI | .12, .12, .11 | .15, .14, .13 | 2.50, 2.65, 2.41 | 3.37, 3.19, 3.27 |
|  | Python | .12, .12, .12 | .11, .14, .12 | 2.47, 2.69, 2.49 | 3.35, 3.23, 3.35 |
| unrated | CLI | .17, .16, .14 | .14, .16, .15 | 3.82, 4.39, 3.66 | 4.08, 3.76, 4.12 |
|  | Python | .15, .16, .15 | .15, .15, .15 | 3.79, 4.26, 3.69 | 4.30, 4.20, 4.10 |
| groups | CLI |  | .13, .12, .12 |  | 2.92, 2.74, 2.60 |
|  | Python |  | .12, .13, .13 |  | 2.82, 2.63, 2.76 |
| table | Python | .14, .15, .13 | .13, .16, .13 | 3.86, 4.13, 3.81 | 4.86, 4.99, 4.76 |
| item | CLI | .086, .076, .073 | .069, .094, .071 | .13, .14, .13 | .15, .15, .14 |
|  | Python | .11, .073, .082 | .088, .079, .094 | .13, .17, .13 | .15, .16, .14 |
| all items | CLI | .15, .11, .11 | .12, .11, .11 | 1.75, 1.99, 1.67 | 2.46, 2.68, 2.28 |
|  | Python | .15, .13, .14 | .11, .14, .11 | 1.70, 1.90, 1.66 | 2.43, 2.53, 2.41 |
| evaluate | CLI | .16, .15, .12 | .13, .16, .16 | 2.90, 3.27, 2.76 | 2.90, 2.84, 2.81 |
|  | Python | .16, .15, .12 | .14, .14, .14 | 2.88, 3.40, 2.83 | 2.91, 2.93, 2.63 |
| load | Python | .12, .091, .094 | .083, .10, .088 | 3.19, 4.29, 3.08 | 3.61, 3.65, 3.27 |
| refresh | CLI |  | .14, .18, .16 |  | .94, .91, .94 |
|  | Python |  | .16, .15, .16 |  | .95, .91, .91 |

`refresh` alone, with `taskset -c 0-7 bench/refresh_speed.py DSGD --shares 1` at commit 190857c1: 12,024,308 events of 1,253,596 users at 10.3M per second (10.0 to 10.9), in 1,074 MiB.
Reading the model takes 0.26 s more. [An earlier run](against-release-0.5.0.md#refresh), on a busy host, had 7.2M.

## The worst gap: a DataFrame

`dsgd.train` took 5.5 times as long on a DataFrame of plays as on their files, and 2.9 times on ratings, in both releases. The package wrote one Parquet file and hashed it, both on one thread. CPU seconds on a busy machine:

| | 12.6M plays with text ids | 15M ratings |
|---|---|---|
| Conversion to Arrow | 0.13 | 0.05 |
| Writing + hashing | 2.26 + 0.30 | 0.88 + 0.12 |
| Without statistics | 1.68 + 0.32 | 0.82 + 0.11 |
| Also without compression, which triples the file | 1.03 + 1.01 | 0.33 + 0.30 |
| Without statistics, with LZ4 | 1.89 + 0.32 | 0.80 + 0.11 |
| Without statistics, with dictionaries | 2.76 + 0.22 | 1.24 + 0.06 |

No setting gains more than a third, so the package now writes up to 64 files of at least 2^20 rows in parallel. The cost is that an error's row number is relative to its file, whose name has the offset.
On three busy cores, staging those plays fell from 3.6, 2.7, 2.7 s to 1.1, 1.1, 1.5 s, and the ratings from 1.1, 1.1, 1.0 s to 0.5, 0.5, 0.6 s.

On the idle 32 cores, with the large input and commit 14256e20, in seconds:

| `dsgd.train` | 0.5.0, DataFrame | Now, with `MAX_FILE_COUNT = 1` | Now, DataFrame | 0.5.0, CLI | Now, CLI |
|---|---|---|---|---|---|
| Plays | 8.70, 8.49, 8.78 | 8.39, 8.81, 8.38 | **2.90, 2.83, 2.84** | 2.24, 1.81, 1.85 | 1.61, 1.46, 1.60 |
| Ratings | 4.72, 4.64, 4.62 | 4.77, 4.82, 4.69 | **2.27, 2.15, 2.28** | 2.01, 1.53, 1.54 | 1.61, 1.53, 1.58 |

## The regression: top-k

Ranking all users took 1.3 times as long as with 0.5.0, and all items 1.4 times. The guess was the search's new masks for `--group-items`. But the executable of 0.5.0 is just as slow on the new model:

| Model of the large log, ranked by 0.5.0 | `recommend --all-users`, s | `similar --all-items`, s |
|---|---|---|
| Of 0.5.0, with 6 epochs | 2.48, 2.43, 2.66 | 1.58, 1.69, 1.71 |
| Of commit 190857c1, with 5 epochs | 3.19, 3.13, 3.23 | 2.38, 2.19, 2.51 |
| The same with `--epochs 8` | 2.79, 2.47, 2.74 | 1.62, 1.44, 1.77 |

So the [search's bounds](../design/top-k.md) probably rule out fewer items of a model with the short schedule; the scanned share was not counted. The search was left as it is, and the items' equal norms did not change the gap:

| CLI, large input, s | 0.5.0 | Commit 14256e20 |
|---|---|---|
| publish top | 2.54, 2.83, 2.76 | 3.86, 3.98, 4.07 |
| all users | 2.32, 2.46, 2.51 | 3.25, 3.00, 3.20 |
| all items | 1.47, 1.56, 1.44 | 2.21, 2.06, 2.33 |
