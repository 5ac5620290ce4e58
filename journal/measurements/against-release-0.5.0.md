# Against release 0.5.0

Commit 12058720 against 0.5.0 (bde0fff), in three alternating rounds on one virtual machine with 32 AMD EPYC cores (no AVX-512) that ran nothing else.
Both releases used the newer commit's scripts and generator, and a new cluster for each job or pair of nights.
Every cell lists the rounds in order. Each job's digest was the same in all rounds. [The release's figures](release-0.6.0-figures.md) are later.

    dsgd generate --days 30 --users 560000 --items 2000000 --seed 151 --output LOG
    bench/nightly_job.py LOG/train --dsgd DSGD --directory DIRECTORY --cluster-options "--workers 8 --threads 4" --nights 2
    bench/submit_jobs.py --dsgd DSGD --directory DIRECTORY --workers 16 "synthetic:ratings=400000000,seed=152 --objective plays --validation ..."

**The host was busy, and more so during the runs of 0.5.0.** The virtual CPUs waited 1,090, 1,392 and 652 s for it during those, and 963, 115 and 101 s during the others;
they used 4,549, 4,566, 6,052 and 2,501, 2,445, 3,614 CPU seconds. So the ratios of the medians probably flatter the newer commit.

| Goal | Ratio of the medians | Round 3, with the least waiting | Result |
|---|---|---|---|
| The second night 6 times as fast | 4.1 | 3.2 | Missed |
| The same with `--initialization previous` | 4.0 | 5.0 | Missed |
| Its ingest in 0.25 of the time | 0.23 | 0.32 | Not shown: rounds 1 and 2 meet it, where 0.5.0 waited most |
| The first night's ingest in 0.5 of the time | 0.56 | 0.70 | Missed |
| 400M pairs 3 times as fast | 2.2 | 2.5 | Missed |
| At 0.99 of the NDCG@10 | 0.986 | 0.986 | Missed |
| Slow workers cost at most 1.25 times | 1.39 | 1.45 | Missed |
| `refresh` reads 10M events/s on 8 cores | 7.2M, in round 2 | | Missed |

## Nights

The log has 100,717,623 plays in 30 days. Seconds on 8 workers of 4 threads:

| | 0.5.0 | Defaults | `--initialization previous` |
|---|---|---|---|
| Night 1 | 37.4, 36.3, 25.3 | 10.3, 8.8, 8.1 | 10.2, 8.7, 8.1 |
| Ingest | 5.0, 5.6, 3.7 | 3.8, 2.8, 2.6 | 3.2, 2.8, 2.5 |
| Training | 31.6, 29.7, 20.4 | 5.6, 4.9, 4.4 | 6.0, 4.7, 4.6 |
| Commit | 0.8, 1.0, 1.1 | 0.9, 1.0, 1.1 | 1.0, 1.1, 1.0 |
| Epochs; the job's own NDCG@10 | 12; .01405 | 5; .01443 | 5; .01443 |
| Night 2 | 44.7, 49.3, 36.6 | 11.0, 9.0, 11.3 | 11.6, 11.2, 7.3 |
| Ingest | 9.4, 7.3, 5.0 | 2.1, 1.7, 1.6 | 1.8, 1.7, 1.7 |
| Training | 34.6, 40.9, 30.4 | 8.6, 6.9, 7.0 | 9.1, 9.1, 4.8 |
| Commit | 0.7, 1.1, 1.2 | 0.1, 0.1, 2.5 | 0.5, 0.1, 0.5 |
| Epochs; the job's own NDCG@10 | 12; .01389 | 5; .01298 | 3; .01321 |

Night 2 takes longer than night 1 with the defaults, despite its cached input. The 3 epochs of `previous` took 9.1 s twice and 4.8 s once; the cause was not examined.

## Quality on the following day

The jobs' own metrics come from each release's own holdout. For equal terms, night 2 was repeated with the same digests, exported and scored on the same 108,654 users:

    dsgd evaluate MODEL --test LOG/train --train LOG/train --time-column day --since 2027-01-02 \
        --validation-after 2027-01-30 --user-groups LOG/groups --top-k 10 --sample-users 150000

| NDCG@10 | 0.5.0 | Defaults | `--initialization previous` |
|---|---|---|---|
| All users | .01373 | .01404 | .01455 |
| Light users | .0094 | .0098 | .0096 |
| New items | .0000 | .0000 | .0000 |
| The lowest market | .0088 | .0097 | .0095 |
| The largest loss in a market | | 15%, market 15 | 19%, market 14 |

Markets 1 to 16, in units of .0001. The largest standard error of a market is 20 to 23 units, so one seed does not establish those losses.

    0.5.0     151 113 113 166 143  91 100 151 145  88 162 170 166 118 142 146
    defaults  155 117 110 169 138 114 111 155 134  97 163 166 160 118 120 152
    previous  161 123 115 179 149 107 116 151 142 101 156 175 175  95 116 147

The default chose a trend exponent of 0, so `--trend-exponent 0` gave the same digest, and this log shows no gain from trends.

## 400M pairs

| Seconds on 16 workers of 2 threads | 0.5.0 | Defaults |
|---|---|---|
| Total | 53.6, 64.6, 57.2 | 33.3, 25.7, 22.8 |
| Ingest | 4.1, 5.2, 4.6 | 5.6, 4.0, 4.0 |
| Training | 47.5, 57.0, 49.9 | 22.7, 16.6, 16.1 |
| Commit | 2.0, 2.5, 2.6 | 5.1, 5.1, 2.7 |
| Epochs; NDCG@10 | 6; .08314 | 5; .08196 |

## Slow workers

Twelve workers, each with one thread and two CPUs of its own, train 8 epochs on 200M generated plays (seeds 153 to 155) after an untimed job.
Three of them are stopped for 10 of every 20 ms, and those three are drawn again every 2 s. The ideal ratio is 1.14.

| Seconds of training | 0.5.0 | Defaults |
|---|---|---|
| Without slow workers | 39.5, 42.4, 41.7 | 26.6, 20.9, 20.1 |
| With them | 62.2, 59.3, 59.8 | 33.9, 29.0, 29.2 |
| Ratio | 1.57, 1.40, 1.44 | 1.27, 1.39, 1.45 |

The ratio 1.27 is from the round with a busy host, whose job without slow workers took 6 s longer than in the others.

## Refresh

`taskset -c 0-7 bench/refresh_speed.py DSGD`, medians of three runs in seconds. The rate omits the reading of the model.

| Events | Users | Model | Ingest | Solve | Write | CPU seconds | MiB | M events/s |
|---|---|---|---|---|---|---|---|---|
| 12,024,308 | 1,253,596 | 0.29 | 0.73 | 0.43 | 0.54 | 9.60 | 1094 | 7.2 (7.0-7.2) |
| 3,006,077 | 833,988 | 0.24 | 0.30 | 0.30 | 0.33 | 5.18 | 861 | 3.4 (3.2-3.7) |
| 480,972 | 291,691 | 0.19 | 0.12 | 0.14 | 0.14 | 2.75 | 552 | 1.2 (1.2-1.4) |
| 12,024 | 11,651 | 0.15 | 0.02 | 0.03 | 0.02 | 1.30 | 357 | 0.2 (0.1-0.2) |
