# The fixes of 0.7.0 on separate machines

**Questions.** What do the checksum of cached rows and the 17 trend exponents cost a night against 0.6.0? With millions of items, which exponent does the job choose, and what does it do to new items and markets?
One busy machine can time neither, and cannot train that catalog in minutes.

**Method.** 8 workers of 8 cores and one meta node. A generated log of 24M users and 3.6M items (1.58 billion pairs), the tutorial's nightly options with groups, a cold job and then a night that reuses 27 days.
Commit df405ad8 and release 0.6.0 alternate, with a new seed for each pair. Times are seconds from submit to commit. Every job committed in its first attempt.

| Seed | Cold, 0.6.0 | Cold, new | Night, 0.6.0 (ingest, training) | Night, new (ingest, training) |
|---|---|---|---|---|
| 911 | 97 | 121 (the machines' first job) | 60 (21, 39) | 71 (26, 45) |
| 912 | 96 | 99 | 61 (18, 37) | 69 (22, 42) |
| 913 | 86 | 95 | 51 (16, 31) | 55 (18, 35) |

A night takes 8 to 18% longer: 2 to 5 s more in ingest, and 4 to 6 s more in training with its validation. No profile was taken, so the checksum and the exponents are only the likely causes.
The new code always ran first in a pair, and the machines became faster over the runs, so part of the difference may be drift.

0.6.0 always chose the exponent 0. The new code chose 0.25 or 0.3125, with an overall NDCG@10 within 0.3% of that at 0, and at most 0.0002 for new items against 0.014 overall. The worst market lost 2 to 7%.
So the choice now [starts from 0](../bugs/model/no-new-releases.md) if new items gain next to nothing. That rule was not run at this size.
