# Row format

**Problem.** Rows are what the kernel reads at random and what the network carries, so their size
bounds both. Rounding them must not cost quality.

**Options.** Factors in fp32, fp16 or bf16, with fp32 arithmetic. `bench/experiments/row_format.sh`
builds all three. The quality below is from the same three builds on the validation splits described
in `step-schedule.md` and `plays-objective.md`, at rank 128.

| | bytes per row | ml-latest-small RMSE | warble RMSE | clean RMSE | Last.fm NDCG@10 | clustered NDCG@10 |
|---|---|---|---|---|---|---|
| fp32 | 528 | 0.8551 | 0.6240 | 0.1097 | 0.1898 | 0.1261 |
| **fp16** | 272 | 0.8550 | 0.6240 | 0.1097 | 0.1902 | 0.1260 |
| bf16 | 272 | 0.8559 | 0.6238 | 0.1103 | 0.1894 | 0.1260 |

Rows with millions of ratings lose nothing either. On
`synthetic:ratings=100000000,ratings_per_user=20,hit_share=0.04` at rank 64, one item has 4M ratings.
fp16 and fp32 both give an RMSE of 0.65009, and an NDCG@10 of 0.0788 and 0.0781.

Million updates/s on one thread (`kernel_benchmark`, 400,000 users, three alternating runs). The
machine was shared and heavily loaded, so only the gap to fp32 is indicative.

| | 1 rating per item | 4 | 64 |
|---|---|---|---|
| fp32 | 6.7, 9.5, 8.0 | 11.1, 17.9, 12.5 | 20.0, 10.6, 14.9 |
| fp16 | 18.4, 8.4, 9.3 | 27.8, 17.4, 17.6 | 33.0, 32.4, 16.0 |
| bf16 | 9.6, 8.4, 16.4 | 13.6, 13.5, 23.3 | 16.5, 16.4, 30.8 |

One run of the script itself, on 20M generated ratings, after the kernel's tuning. The load average
was 70 to 210, so its times show nothing.

| | RMSE | Plays, NDCG@10 | Plays, recall@20 |
|---|---|---|---|
| fp32 | 0.5528 | 0.0923 | 0.2038 |
| fp16 | 0.5528 | 0.0921 | 0.2053 |
| bf16 | 0.5527 | 0.0840 | 0.1992 |

**Choice.** fp16: it equals fp32 in quality at half the size, while bf16 loses up to 0.5% on data with
little noise. An item row stays in fp32 during its run, so a hit's small updates add up before they
are rounded.

The 16 bytes of state make a row 272 bytes, which always spans five cache lines. Padding to 320 bytes
would span the same five and send 18% more. The row carries 1 / sqrt(its rating count) because item
rows travel without ids, and the regularization needs the count.
