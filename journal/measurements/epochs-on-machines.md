# Waves and visits on separate machines

**Question.** On one machine all workers share the cores, and a byte costs almost nothing. So only separate machines can show whether, with waves and visits,
the median worker waits for under 25% of the training or else has a full link, and what limits a night there. Visits need about 12 workers to save bytes, so the cluster has 16.
