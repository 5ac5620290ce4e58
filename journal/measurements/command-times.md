# Times of reading and of small commands

Measured before release 0.4.0.

## Reading

One core of a shared AMD EPYC, warm page cache, range of three runs of `input_benchmark INPUT`:

| Input | Million rows/s |
|---|---|
| Synthetic | 27-29 |
| Parquet (Snappy) from `dsgd generate`, 48K items | 62-78 |
| The same with 480K items, whose ids no longer fit a dictionary page | 26-36 |
| CSV / gzip CSV | 7.6-8.1 / 4.5-4.6 |

Listing 100,000 local files took 0.7 s.

## Commands

Wall time at rank 128 with `--threads 8`, as the range of three runs on 8 cores of a shared, busy AMD EPYC,
process start included. Small is the Last.fm 2K plays (1,890 users, 15,378 items). Large is
`dsgd generate --ratings 50000000 --kind plays` (806,451 users, 119,904 items, a 490 MB model directory).

| Command | Small | Large |
|---|---|---|
| `model export`, from local workers | 0.13-0.14 s | 0.46-0.52 s, in 92 MB of memory |
| `recommend DIR --user` | 0.08-0.12 s | 0.07-0.11 s |
| `recommend DIR --fold-in` with 20 items | 0.08-0.12 s | 0.09-0.12 s |
| `similar DIR` | 0.08-0.10 s | 0.09-0.11 s |
| `recommend NAME --user`, from local workers | 0.07-0.09 s | 0.13-0.15 s, in 38 MB of memory |
| `model rollback` | 0.04-0.05 s | 0.04-0.05 s |
| `evaluate DIR` | 0.13-0.18 s | 2.0-2.3 s |
