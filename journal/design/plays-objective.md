# The objective for plays

The loss still holds. [The optimizer](plays-optimizer.md) and the constants have been replaced since.

**Problem.** Squared error on observed plays ranks worse than popularity, and a block cannot sample
negative items, because it sees only the rows that it has ratings for. The loss of implicit ALS needs
no negatives: its sum over all pairs depends only on the two Gramians, and becomes a decay per
dimension in the basis where both are diagonal.

**Settings.** NDCG@10 on validation splits, rank 128, 20 epochs, one seed. Each row changes one value
of the first: rate 0.3 without decay, regularization 0.5, alpha 15 N / (U I). "Clustered" has 2.2M
synthetic plays of 45k users and 7k items; "sparse" has 1.3M of 60k users and 60k items.

| | Last.fm | clustered | sparse |
|---|---|---|---|
| Start | .1865 | .1211 | .0576 |
| Rate 0.5 | .1880 | .1204 | .0602 |
| Regularization 0.35 / 0.7 | .1823 / .1854 | .1165 / .1247 | .0534 / .0620 |
| Alpha 8 / 25 | .1821 / .1879 | .1110 / .1238 | .0541 / .0622 |
| Item rate halved / doubled | .1794 / .1851 | .1082 / .1225 | .0553 / .0596 |
| 8 / 40 epochs | .1758 / .1897 | .1113 / .1229 | .0543 / .0592 |
| Rate 0.5 decaying by 35%, regularization 0.55, alpha 22, 12 epochs | .1877 | .1260 | .0622 |
| The same, default epochs (21 to 33) | .1902 | .1236 | .0623 |

On the test split of Last.fm, that setting gives 0.270 to 0.272 (three seeds; tuned ALS: 0.272 with
`implicit` and 0.277 with Spark; popularity: 0.085).

**Warm start.** With step accumulators of 0.1 per rating, the first warm epoch moved the rows so far
that the cosine between old and new item factors fell to 0.38 after 12 epochs, although the changes of
basis were undone. With 2 per rating it is 0.97.

On generated plays that was not enough, so a warm start also halves the learning rate. Each cell has the
median item cosine, NDCG@10 after one warm start with 9% new rows, and NDCG@10 after four more on the same
input. Smaller steps delay the overfitting of a chain of warm starts but do not prevent it.

| Data (cold start) | Rate x 1 | x 0.5 | x 0.24 |
|---|---|---|---|
| Last.fm (0.271) | 0.99, 0.271, 0.275 | 1.00, 0.270, 0.272 | 1.00, 0.269, 0.271 |
| Generated, 0.5M (0.154) | 0.89, 0.148, 0.148 | 0.97, 0.149, 0.146 | 1.00, 0.151, 0.147 |
| Generated, 2M (0.126) | 0.84, 0.122, 0.118 | 0.98, 0.124, 0.119 | 1.00, 0.124, 0.122 |

## Second version: skewed data at scale

**Problem.** With those settings, NDCG@10 on synthetic plays fell with size, to 0.057 at 100M against
0.052 for popularity, and oscillated on tall matrices. The generator was not at fault: ALS learns it.

- Alpha followed the mean density, which falls with size, but the density of the hit items does not.
  Their scores saturated at 1 for every user.
- The Gramians are an epoch old. A hit item converged many times within an epoch against the old one,
  and the scores swung with a period of two epochs.
- Equal Gramians made item rows far longer than user rows.

**Method.** Rank 128, one seed, 2,048 sampled users. The reference is our own implicit ALS (rank 128, 8
iterations of 3 conjugate-gradient steps, the same confidence weights), with alpha and the regularization
found by a coordinate search on the test split; at 100M only two settings ran. It ranks up to 8,000
other sampled users, so differences of about 3% are within noise. All these sets were used for tuning.

| set | users x items | popularity | before | after | ALS |
|---|---|---|---|---|---|
| Last.fm, validation split | 1.9k x 15k | .054 | .171 | .169 | .169 |
| tall | 100k x 300 | .174 | .223 | .259 | .265 |
| dense | 5k x 1.2k | .154 | .273 | .290 | .289 |
| topics | 30k x 10k | .060 | .082 | .096 | .095 |
| wide | 3k x 40k | .090 | .137 | .141 | .133 |
| synthetic 2M | 32k x 4.8k | .087 | .124 | .127 | .130 |
| synthetic 20M | 323k x 48k | .062 | .080 | .095 | .099 |
| synthetic 100M | 1.6M x 240k | .052 | .057 | .089 | .085 |

**What worked.** Each figure changes one thing in an intermediate setting, with 8 to 11 epochs.

- Alpha from the density of a typical play's item, and an item penalty proportional to its count.
  Together they raised topics from .082 to .092 and tall from .136 to .262.
- Each dimension keeps the ratio of user to item norms that training gave it: .083 to .095 at 20M.
- A previous Gramian's weight of 0.6 instead of 0.3: the last swing of the training loss on dense fell
  from 0.18 to 0.03. The default is 0.65.
- An initial accumulator of (0.03 n)^2 for an item, which bounds its summed steps per epoch. With 0.04,
  the fourth epoch at 20M has .076 instead of .047, and the final figure is the same.
- A warm start at 0.3 of the rate instead of half. The item rows are shorter now, and their median
  cosine with the initial model on 500k plays rose from 0.88 to 0.99. At 20M, NDCG@10 after a warm
  start is .094 instead of .096.
- Long initial user rows and short item rows: .089 to .092 at 20M.

**What failed.**

- Updating users and items in alternate epochs, so that the Gramian in use is exact. It does not
  oscillate, but reaches .089 against .095 at 20M and .075 against .090 on topics, in 10 epochs.
- A rate of 0.2, or an item rate of 0.3 times the users': stable, but topics fell from .092 to .073.
- An item penalty of 0.5 n instead of 0.2 n, which brings the oscillation back at 100M (.082).
- An evolution strategy over 13 constants found nothing beyond noise in 4 generations.

**Limits.** The first three epochs rank worse than popularity. With 20 plays per user and an item that
80% of the users play (100M, rank 64), that takes four epochs, and the 10 default epochs give .079
where a run of 20 peaks at .087. The largest run had 200M plays: .083 against .051 for popularity.

With 2M users, 50 items and 5 plays per
user, NDCG is 0.26 (before: 0.10) against 0.31 for popularity; with 100k users and 50 items of another
generator it is 0.34 against 0.29.

## Third version: six epochs, and sides with few rows

**Problem.** Every epoch is a network pass, and large data needed 10. Four of the 10 plays sets of
`bench/default_quality.py` were also more than 5% below its ALS (10 iterations, coordinate search on the
test split).

NDCG@10 of 0.070 at 2B against 0.089 at 100M is mostly the data: popularity falls from 0.052 to 0.042,
so the ratios are 1.67 and 1.71.

**Cause of the slow start.** Random user rows of norm 2 dominated the user Gramian, and the averaging
kept them there: at 20M, the weakest dimension had 14,000 after one epoch and 2,900 after five, against
about 4,000 for a trained one. That Gramian is the items' penalty, so the weaker true dimensions could
not grow until it had decayed.

**Method.** One seed, on a shared machine. All sets were used for tuning. Large sets rank 2,048 sampled
users, so differences of about 3% are within noise.

| NDCG@10 after epoch | 1 | 2 | 3 | 4 | 5 | 6 | last |
|---|---|---|---|---|---|---|---|
| 100M, before (10 epochs) | .019 | .019 | .044 | .077 | .081 | .088 | .086 |
| 100M, after (6 epochs) | .022 | .040 | .059 | .094 | .092 | .091 | .091 |
| 400M, rank 64, after | .020 | .031 | .049 | .086 | .082 | .082 | .082 |

At 20M, 7 epochs give .099 where 12 gave .095. At 100M with d = 1,024, 6 give .078 where 10 gave .076.

| Percent against ALS | before | after |
|---|---|---|
| Last.fm / ml-latest-small as plays | +1.2 / -0.2 | +1.6 / +0.3 |
| tall / dense / topics / wide | -4.8 / +1.9 / -4.3 / +1.2 | +0.5 / +3.1 / +0.5 / +6.1 |
| 50-items / 1000-items / 100-users | -7.1 / +3.4 / -11.2 | -3.5 / +8.0 / -0.1 |
| bots / generated | -6.2 / -4.8 | -0.5 / -0.1 |
| generated-50-items | -16.0 | -9.6 |

**What worked.** Each figure changes one thing in an intermediate setting.

- Shorter initial user rows. At 20M and rank 64, a norm of 0.7 gives .096 in 5 epochs, and 2 gives .085
  in 6.
- An item accumulator that starts at (0.002 alpha U)^2. An item's decay per epoch grows with U, so a
  rarely played item kept only its last few plays. With 0.0005, the fifth epoch at 100M fell back to
  .077; with 0.002 it stays at .091.
- The square root of the confidence weight. Every held-out play is equally relevant, and with
  log(1 + plays) even a rank-1 model ranked below popularity (.265 against .289 on generated-50-items).
  Halving the weights' spread gained 1.5 to 7.5 points on the synthetic sets, but only 0.6 on Last.fm and
  nothing on ml-latest-small: the synthetic counts say little about preference.
- More regularization when one side has few rows: .319 to .347 on 50-items with twice as much.
  Dividing alpha by the same factor took 100-users from -12.9% to -8.4%.
- Alpha 1.5 times higher: 2 points on dense, topics and generated.

**What failed.**

- A first dimension initialized to popularity: .094 against .096 after 5 epochs.
- Rescaling the rows towards the previous Gramian instead of averaging the Gramians: .081 against .085.
- An evolution strategy on sets of up to 8M plays. It removed the decay of the rate and gained 5% there,
  but oscillated at 20M (.066).
- A penalty on weak or late dimensions against memorization. It fixed the sides with few rows, but cost
  ml-latest-small 5%.
- Constant weights are better still on the synthetic sets (-2.9% on generated-50-items), but ignore the
  counts. Adding a constant to the weights would turn a count of 0 into a play.

**Remaining miss.** generated-50-items has one cluster, so popularity is the best possible ranking, and
tuned ALS is below it too. With 2M users, NDCG@10 is 0.280 (before: 0.256) against 0.308. With constant
weights, f = 2.4 closes the gap (-0.6%), but also removes true clusters of 50-items (-13.5%).
