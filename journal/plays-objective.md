# The objective for plays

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

**Limits.** With 150k users and only 300 items, NDCG oscillates between epochs. It ended at 0.10, and at
0.16 once the regularization grew with the imbalance of the sides; a regularization of 2 gave 0.22.

On a dense set with 1,200 items and no structure inside its clusters, quality fell with
training: 0.281 after 12 epochs, 0.253 after 25, and 0.206 after 12 and a warm start of 4. It looks
like overfitting, which validation shows and a lower rank or higher regularization should address.
