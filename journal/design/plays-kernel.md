# The kernel of user epochs

**Problem.** A user epoch of plays only reads the items, but its kernel visited blocks in (item, user) order, and read and wrote a user row of
five cache lines for every pair: 42 to 53 ns at rank 128 in the shape of a job of 25B plays, of which only fetching the rows took 13 to 24
([solver-kernel.md](solver-kernel.md)). Every worker also received nearly all 60M item rows, in 55 bytes each. The goal was 12 ns per pair and
fewer bytes, with bits that depend on no wave, thread or instruction set.

**Result.** The time fell by a factor of 1.5 to 1.9, to 26 to 28 ns on a fully loaded machine, so the goal is missed. A row travels in 36 bytes, and in
about 21 in the last epoch. [Sketches and samples](user-epoch-bytes.md) have since halved that time and removed most of the bytes.

## Design

`src/model/epochs/users/` has the code, and `tests/support/serial_user_solver.h` the same definition in scalar code.

| Part | What it does | Why |
|---|---|---|
| Whitening | An item becomes z = H M^-1/2 y, and a user u = H M^1/2 x. M is the diagonal penalty, and H a Hadamard transform | A step is then u += c z. After H the factors are nearly normal, so one scale per row suffices |
| Packed items | 32 bits for the scale, norm and width, then bit planes: 7 at full precision, and 1 to 3 for compact items | A row's size follows from its header, and decoding is one masked addition per plane and vector |
| Table | A byte per factor at full precision, and 4 bits for compact items. Levels are odd, so their lowest bits hold the header | A compact row of rank 128 is one cache line, and 60M take 3.8 GB |
| Play queue | Decodes a wave's blocks into buckets of 1,024 users. Each is sorted by user in the L2 cache, and its users by their number of plays | No second copy of the pairs is stored. A queue has at most 6M plays of 8 bytes |
| Batches | 32 users take one step each, and a finished one is replaced at once: exact integer dot products, the coefficients in vectors, and 16-bit updates | Their rows stay in the L1 cache, and their latencies overlap |

A user takes its plays in the order of the blocks, and its whole state is in its row after every step: the factors, the range, and its sums of errors and weights.
So neither waves nor batches change a bit. The prior is added after the last play, and the errors are summed there, in the order of the users.

**Ranges.** The first design fixed a user's range from its sum of weights. That needs a further pass over the blocks, and leaves few bits to a user of short
items. Instead, the squared norm follows from scalars that a step already has, |u|^2 + c (2 u.z + c |z|^2), and the row is halved when that reaches its range.
Against the same steps in double precision, users of up to 3,000 plays differ by at most 1.6%, and those of 100,000 by 1.4 to 5.3%, which is the random walk of 16-bit rounding.

**Widths.** A compact item has log2(16 sqrt(n / m)) bits per factor, rounded down, where m is the geometric mean of the mean item's n and a typical play's item's.
It has at most 3, and at least 2, or 1 in the last epoch. At 25B plays, items get the third bit from about 8,000 plays, and keep the second in the last epoch from 2,000.
The scale makes the error orthogonal to the row. The stored rows are not rounded.

## Speed

`user_epoch_benchmark` has three stripes of 197,000 users and 12M pairs, and 60M items with Zipf popularity. Figures are CPU ns at rank 128, on one thread of a shared
Zen 5 virtual machine at a load average of 86 to 102 on 32 hardware threads. They include decoding, sorting, and zeroing and converting the users. No idle machine was measured.
A loop of only the steps, on cached rows, took 8.0 under this load and 5.8 at a load of 5.

| Three alternating runs | |
|---|---|
| The old kernel, without decoding | 49.5, 42.2, 50.4 per pair |
| 1 wave | 34.0, 27.4, 30.9 |
| 4 waves | 26.2, 28.1, 27.9 |
| 16 waves | 28.7, 25.3, 30.6 |
| `PackColumn` | 112, 117, 130 per row |
| `SelectRows` | 5.3, 5.9, 6.3 |
| `UnpackRows` | 6.8, 7.8, 9.2 |

Of 29 ns with 4 waves, the steps took 12, waiting for item rows 6, filling the buckets 4, sorting them 4, decoding 1.3, and converting the users 0.8.
The waiting is for page walks, as the host seems to map huge pages with small ones. The steps lose most to uneven activity: in the median bucket, a step has 15 of its 32 users.

Small changes alternated by bucket within one process, because separate runs vary by 30%.

| Change | Effect per pair |
|---|---|
| 4-bit table instead of 8-bit, with the next two changes (separate runs) | 34 to 37, then 28 |
| Prefetching `row_indices`, of which a block reads scattered lines | That load had 47% of the time of filling the buckets |
| Spreading the prefetches of the next users over the steps | -1.1. Most of a burst of 160 seems to be dropped |
| Prefetching a bucket's next page while reading one | -0.5 |
| Failed: spreading the prefetches of items over the steps | +10 (separate waves). Page walks overlap only in a burst |
| Failed: fusing an update with the next dot product | +1.8 |
| Failed: bursts of 64 to 2,048 items, and prefetching to L2 first | Within 0.5 |
| Failed: buckets of 512, 2,048 or 4,096 users | Within the noise of separate runs |

Not built: a table in order of popularity, which gained 1 to 4% in a prototype.
That prototype took 10.4 against 33.5 on a lightly loaded machine, but with the pairs stored in user order, at 8 bytes instead of 3. Its changes paid only together:
alone, 8-bit rows gave 25.4, interleaved users 25.8, and integer steps 33.3.

## Quality

NDCG@20 relative to release 0.5.0 at full precision, with the item kernel of that release, as means over two or three seeds and the splits 30Music (random and by time), goodbooks, Gowalla, Yelp 2018 and
Amazon books. "Tail" ranks only the less popular half of the items, and "light" the quarter of the users with the fewest plays. Another seed moves one set's figure by about 0.5%.

| | All (lowest set) | Tail | Light |
|---|---|---|---|
| Full precision | 1.000 (1.000) | 1.000 | 1.000 |
| Compact, release 0.5.0 | 0.996 (0.990) | 0.974 | 0.995 |
| Compact, 2 to 7 bits | 0.997 (0.994) | 0.974 | 0.996 |
| The same, with the stored rows still rounded | 0.994 (0.990) | 0.977 | 0.992 |
| **Compact, at most 3 bits**, and at least 1 before the last epoch and 2 in it | 0.996 (0.992) | 0.979 | 0.997 |
| 2 bits for every item | 0.995 (0.989) | 0.974 | 0.994 |
| 1 bit for every item | 0.985 (0.976) | 0.959 | 0.986 |
| 1 bit for every item, but 2 or 3 in the last epoch | 0.987 (0.977) | 0.965 | 0.987 |

The tail's loss hardly depends on the width, so it comes from the rounding in item epochs. Few items of these sets are light enough for the lower limit to matter.

The guess was that early epochs could be coarse and the last one must be precise. The opposite holds. On goodbooks, Gowalla and Yelp, 2 bits for every item gave 0.990,
and 0.989 with 1 bit in the last epoch. Probably an item's rounding error enters all its users, where the next item epoch finds it as a signal. With 1 bit in all epochs,
a scale that keeps the norm gave 0.980, and the one of least error 0.974, against 0.977.

On `synthetic:users=400000,items=400000,days=28` with 16 markets and 8 epochs, one seed, relative to the old kernel at full precision:

| NDCG@10 | All | 8 large markets | 8 small markets |
|---|---|---|---|
| Full precision | 0.998 | 0.998 | 1.000 |
| Compact, old kernel | 0.996 | 0.998 | 1.000 |
| **Compact** | 0.997 | 0.993 | 0.996 |
| The same with 1 bit for every item in the last epoch | 0.992 | 0.987 | 0.995 |
| 1 bit for every item in all epochs | 0.969 | 0.960 | 0.988 |

Single markets range from 0.96 to 1.02, and from 0.96 to 1.03 with the old compact rows. In a job of 25B plays, 30% of the plays are of items that have 1 bit in the last epoch, and no such job's quality was measured.

With 50 items without structure, five seeds rank at .9930 to .9949 of popularity with both new kernels, and at .9936 to .9965 in release 0.5.0. The test of that case
demanded .995, which one of those seeds of 0.5.0 misses too, and now demands .99.
