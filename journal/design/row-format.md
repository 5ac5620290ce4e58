# Row format

**Problem.** Rows are what the kernel reads at random and what the network carries, so their size
bounds both. Rounding them must not cost quality.

## Floating point

**Options.** Factors in fp32, fp16 or bf16, with fp32 arithmetic. At commit 9f86ee5,
`bench/experiments/row_format.sh` builds all three. The quality below is from the same three builds on the validation splits described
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

**First choice.** fp16: it equals fp32 in quality at half the size, while bf16 loses up to 0.5% on data with
little noise. An item row stays in fp32 during its run, so a hit's small updates add up before they
are rounded.

The 16 bytes of state make a row 272 bytes, which always spans five cache lines. Padding to 320 bytes
would span the same five and send 18% more. The row carries 1 / sqrt(its rating count) because item
rows travel without ids, and the regularization needs the count.

## Fixed point

**Problem.** The fp16 kernel was bound by its instruction count, about 210 per update, and reached 2.9
times LIBMF against an aim of 5. A user's step alone took 24 conversions and 48 other vector operations.
In 16-bit integers a vector holds twice the factors and nothing is converted.

**Design.** A row is integers times a power of two.

- **Users** keep their range for an epoch and step in integers (`pmulhrsw`, saturating additions).
- **Items** step in floating point and get a new range each time. One range for all would lose the steps
  of a hit (calculated: no decay below 3,500 units) and the whole row of a rarely played item, whose
  factors are about 2.5e-5 at 25B plays. An item's range also gives its norm, which the users' step needs.
- **Integer sums are associative**, so dot products need no fixed order, and the change of basis can use
  VNNI where the CPU has it.

**Quality.** Percent change of the held-out metric from fp16, on 36 small sets (`bench/default_quality.py`
and the real sets), one seed. Lower is better for RMSE and higher for NDCG.

| User's step | "dense" RMSE | "clean" RMSE | "plays-dense" NDCG | 100M ratings, RMSE (fp16: 0.55459) |
|---|---|---|---|---|
| Gradient and decay rounded separately | +1.7 | +0.6 | -4.7 | 0.55511 |
| Both summed at a finer scale and rounded once: 4 more multiplications | 0.0 | +0.1 | +0.1 | 0.55457 |
| **Decays below 1/32 sampled** | 0.0 | 0.0 | 0.0 | 0.55469, with 1/16 |
| Decays below 1/8 sampled | 0.0 | +0.1 | -1.2 | |

A user with hundreds of ratings decays by less than half a unit per step, which rounding discards.
Sampling costs nothing in the inner loop. Its hash covers the rating's error and both rows' accumulators.
With the error alone, every play count of 0 applied the full decay: with 30% such counts the training loss
was 0.67 instead of 0.34. Sampling small gradient steps in the same way improved none of 19 cases
consistently, and was dropped.

**A drift that fp16 had hidden.** With 50 users and 100,000 items (noise 0.1), RMSE rose from 0.135 to 0.17,
although the validation inside the blocks was unchanged. The first guess, an overflow, was wrong. Very heavy
users drifted within an epoch, away from the items trained early in it. The likely reason why fp16 did
not is that it rounded those steps away. A user's accumulator now starts at (c n)^2:

| c | 50 users, two seeds | 8 users and 400,000 items, two seeds |
|---|---|---|
| fp16 | 0.135, 0.137 | 0.369, 1.386 |
| 0 | 0.195, 0.171 | 0.272, 0.935 |
| 0.002 | 0.179, 0.158 | 0.149, 0.148 |
| 0.005 | 0.135, 0.136 | 0.141, 0.141 |
| 0.015 | 0.128, 0.128 | 0.144, 0.141 |

It is 0.006, because 0.01 cost 0.2% on ml-latest-small.

**Overflow.** A dot product wraps if a user's norm passes twice its range within one epoch. The largest
ratio seen was 1.11 on the 36 sets, and 1.43 with ten users whose values were 30 times the others'. The
result would still be the same on every machine, and the next epoch gives the row a new range.

`kernel.md` has the speed. Shards of format 1 hold fp16 rows and are still read exactly.
