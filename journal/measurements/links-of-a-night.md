# What limits the links of a night

**Questions.** In item epochs and copies the links idle with full queues, at about 100 MB/s. Is that the window, the number of connections or the number of peers?
What do a worker's cores do on such machines? Loopback has neither limit, so this takes 12 workers of 8 cores.

`bench/link_rate.py` for 2 s, with all hosts sending at once. Each figure is one run.

| Connections | MB/s sent: slowest host, median, fastest |
|---|---|
| Two to one peer | 57, 127, 222 |
| Six to one peer | 113, 131, 313 |
| Three each to two peers | 103, 222, 313 |
| Two each to three peers | 179, 245, 331 |
| One each to six peers | 187, 307, 378 |

**The limit is per pair of hosts.** A night of 14M users and 10M items took 37.6 s with a window of 3 MB per peer, and 37.6 s with 12 MB. So [visits now use several peers](../design/visit-parts.md#limits-between-two-hosts).
The first touch of new pages was the largest entry of the profile in the read and the copies, at a third of their CPU time.

**Further question.** Sketches, sampled short items and sliced tail items act most where the tail is long. Do they keep the NDCG at half of the brief's size, which takes 32 workers?

Cold jobs on `synthetic:users=200000000,items=32000000,seed=931` with the nightly options, built to rank 87,000 users and their groups' additions. One run each.

| Commit | Seconds | GB sent in training | NDCG@10 | Recall@20 | Light users' NDCG@10 |
|---|---|---|---|---|---|
| 8e847ccd, before those changes | 249 | 175 | .01063 | .02202 | .0051 |
| 1884f102 | 196 | 78 | .01061 | .02186 | .0057 |

The 16 markets had 0.91 to 1.19 of their earlier NDCG@10, and the five largest 0.97 to 1.05. The later commit also has another choice of the trend.
