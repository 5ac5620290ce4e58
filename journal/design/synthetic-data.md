# Synthetic data

The distributions behind [`dsgd generate`](../../docs/input.md#synthetic-data). The [event log](synthetic-event-log.md) has its own.

- **Pairs** never repeat without `--repeats`, and are ordered by user. Ids have random gaps.
- **User activity** is log-logistic: the median is 30 ratings and the limit 10,000. Users with the lowest
  ids are 1.7 times as active as the mean.
- **Item popularity** is proportional to 1 / (rank + 3), and the lowest ids are the hits. At 20M ratings
  the top item reaches about 45% of users, and equal id ranges put over 50 times the mean into one block
  of a 128 x 128 grid.
- **Taste clusters:** there are up to 32, and a user draws 60% of items from their own.
- **Ratings** are 3.5 + user bias + item bias (deviation 0.3 each) + a rank-8 product (0.7) + noise, in
  steps of 0.01 and not clipped. Biases alone reach an RMSE of about 0.86. **Plays** are heavy-tailed counts
  that grow with the same score.
- **`shape=spectrum`** has 128 dimensions whose strength decays slowly. Popularity is proportional to 1 / (rank + 50).
  The clusters are up to 128 leaves of a binary tree, and each user has four. Half of the draws come from one of
  those leaves, and the others from its ancestors. Half of the variance of the product is in dimensions 9 to 128,
  with an equal share for each doubling of the rank.
