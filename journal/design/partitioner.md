# Partitioner

**Problem.** A sub-epoch lasts as long as its largest block. With a plain seeded hash (equal numbers of rows per stripe
and column, as in textbook DSGD), the largest block of 100M generated ratings at d = 128 held 12,588 ratings, where the
heaviest row and sampling noise force about 6,451. Users have already been shuffled by hash when their exact counts
become known, so each user that the partitioner places elsewhere is sent twice.

**Options.**

- A: hash only (`Partitioning::kEqualWidth`).
- B: heavy rows and hash buckets stay in their hashed part if they fit, and otherwise go to the lightest part.
- C: heavy rows always go to the lightest part, by descending cost; buckets as in B.

Largest block from `ingest_benchmark synthetic:... --grid-size D`, with the bytes sent per rating on 8 workers in
parentheses. Block sizes are deterministic. A was not run where the cell is empty.

| Ratings, seed, extra hit item | d | Forced | A | B | C |
|---|---|---|---|---|---|
| 100M, 0, none | 128 | 6,451 | 12,588 | 6,874 | 6,734 |
| 20M, 1, none | 64 | 5,171 | 8,000 | 5,366 (6.7) | 5,208 (6.9) |
| 20M, 1, none | 256 | 624 | 1,018 | 675 (6.9) | 630 (7.5) |
| 20M, 1, 1.2% | 64 | 5,171 | 8,714 | 5,406 (6.7) | 5,275 (6.9) |
| 20M, 1, 1.2% | 256 | 1,041 | 1,285 | 1,199 (6.9) | 1,106 (7.5) |
| 20M, 2, 0.8% | 1024 | 206 | | 245 (7.4) | 206 (9.0) |
| 2M, 2, 1% | 256 | 110 | | 137 (7.4) | 108 (10.1) |

**What failed.** B was the first design, on the guess that equal rating counts per stripe suffice. It reached 1.25 times
the forced size. The block of a hit item grows with the stripe's number of users, not of ratings, and in B a stripe
that happened to have no heavy user was filled with many light ones.

**Choice.** C. It stayed within 1.07 times the forced size in all 13 configurations measured, and at the default grid
size it sent 3% more than B.

An item's cost is 8 per rating plus 1 per stripe that it can visit. That ratio is reasoned, not tuned: it bounds at 1/8
the excess of ratings in a column whose rows are cheap to move.
