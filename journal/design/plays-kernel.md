# A faster kernel for plays

**Status: a design with measurements. The product still has the kernel of [solver-kernel.md](solver-kernel.md).**

**Problem.** An epoch of plays writes one side and only reads the other, but its kernel visits blocks in (item, user) order and fetches a
user row of five cache lines for every pair. The goal is 12 ns per pair in place of 35, with the same memory and with bits that
depend on no segment, thread or instruction set.

Figures are CPU ns per pair at rank 128, on one thread of a shared Zen 5 virtual machine with a load average of 5 to 6. Several
of these programs ran at once and shared the memory system. The three programs have different data, so only the rows of one table compare.

## The present kernel

| `kernel_benchmark --benchmark_filter=Large`, three runs | 4 stripes | 43 stripes |
|---|---|---|
| Users | 31.8, 34.7, 37.4 | 51.9, 53.4, 52.2 |
| Items | 37.1, 34.5, 38.8 | 43.6, 44.9, 50.7 |
| Only fetching each user row | 13.0, 10.6, 26.6 | 19.3, 20.3, 24.3 |

Fetching alone takes about the whole goal, or more. No change to the arithmetic can reach it while this order and row size stay.

## Options

An earlier prototype with AVX-512 intrinsics had 0.8M users, 49M pairs and 10.7M items. These are its own medians of five rounds.
"Alone" adds one change to user-major order, and "without" omits it from the final design.

| Change | Users: alone | Users: without | Items: without |
|---|---|---|---|
| *The product* | 33.5 | | 32.3 |
| User-major or item-major order, and nothing else | 29.7 | | 28.4 |
| 8-bit rows on the side that is read | 25.4 | 17.7 | 17.3 |
| 32 interleaved users | 25.8 | 28.5 | |
| Integer steps | 33.3 | 16.0 | |
| Rows prescaled by the penalties | 29.5 | 12.2 | 10.0 |
| Prefetching | | 43.4 | 24.8 |
| **All changes** | | **10.4** | **9.6** |

A repetition of its user epoch took 15.3 (12.7 to 16.5), and only fetching its rows 8.8. Against single precision, it lost 0.4% of NDCG@10 on
Last.fm and 0.9% on ml-latest-small with both 16 and 8 bits, and 0.7% and 1.9% with 4 bits, which rules those out. Ordering the item table by
popularity gained 1 to 4%. Sorting users by activity lost 0.9% of NDCG.

## Waves of columns

The prototype needs all item rows at once: 7.7 GB for 60M items. A **wave** is a range of consecutive sub-epochs whose item rows are resident together.
An experiment on Highway solved 524,288 users of 64 plays against 8.4M random 8-bit rows with Zipf popularity, 32 users at a time. Every user had the
same number of plays in each wave, so it omits padding, and also block decoding, row conversion, the prior and the loss.

| Three rounds | 1 wave | 4 | 16 | 64 |
|---|---|---|---|---|
| AVX-512 | 14.5, 14.1, 16.6 | 8.9, 8.3, 8.4 | 14.1, 13.9, 14.2 | 20.2, 22.2, 22.7 |
| The same, beside the three variants below | 15.6, 14.7, 15.7 | 13.3, 13.5, 10.4 | 14.2, 16.5, 16.0 | 26.2, 30.1, 25.1 |
| AVX2 | 15.3, 18.5, 19.6 | 17.5, 17.8, 16.7 | 19.9, 20.2, 19.8 | 34.1, 29.8, 29.6 |
| No prefetching | 70.1, 41.7, 36.4 | 36.8, 39.1, 41.2 | 38.0, 36.5, 37.2 | 35.2, 35.2, 35.7 |
| 4,096 items, which stay in the cache | 8.8, 5.9, 5.8 | 7.4, 7.6, 7.4 | 10.6, 10.4, 9.6 | 24.2, 21.8, 18.1 |
| Calculated: bytes of user rows read and written per pair | 8 | 32 | 128 | 512 |
| Calculated: GB of 60M item rows per wave | 7.7 | 1.9 | 0.48 | 0.12 |

Four waves were no slower than one, probably because a smaller table misses the TLB less. With one play per user and wave most of the gain is lost,
so a wave needs at least about four. The users were not prefetched.

**Bits.** For 1,024 users, five Highway targets (SSE2 to AVX-512 with VNNI) with 1, 4 and 64 waves gave the rows of a scalar oracle, which shares only the
formula of a step's coefficient. A dot product is an exact integer, and a user's whole state is its 16-bit row after every step. So only the order of
a user's own plays matters, and neither the waves nor the other users of its batch do.

**Roofline.** A pair takes about 30 vector instructions, or about 3 ns at four per cycle and 2.6 GHz; with cached rows it took 5.8. Fetching two random cache lines took
5.5 to 8.8 in the prototype. Memory is thus the limit, and the experiment with four waves is within 1 to 2.5 times of it.

## The design that remains

None of this is built or measured.

- **Order.** A user takes its plays in today's order, by sub-epoch and then item. The wave size is then a choice of each worker, from its free memory.
- **Layout.** A second, user-major copy of the pairs would break the memory limit. Instead, decode a stripe's blocks of one wave and sort them stably by user into a buffer of the
  thread. This must cost under about 3 ns per pair. Group users by their count in the wave, which changes no bit and avoids most padding.
- **Rows in transit.** The home stripe rotates, prescales and rounds an item once per user epoch, with the scale and norm in 16 low bits. It keeps the 16-bit row, so nothing has to return.
  The 128 bytes exceed the 55 of a [compact row](compact-rows.md) that is only read, and links are the next limit. So the codec must pack these bytes, and decode directly into the wave's table.
- **Ranges.** A user's range is fixed before its first step, from its sum of weights, in place of a new one after each step.
- **Item epochs.** The prototype's mini-batches span a segment, so its bits depend on the segments. They must end with the block, and an item must be rounded to its stored form there.
  A large job has only three plays per run, so the prototype's 9.6 is optimistic. The alternative is fixed groups of stripes that no segment divides, which limits the number of workers.
- **Memory of item epochs.** An 8-bit copy of the users adds 128 bytes to 272. At the learning rate 1, the next epoch starts them from zeros, so the copy could replace them.
  Checkpoints, validation, early stopping and a last epoch that solves items still need the 16-bit rows.
- **Engine.** `Pass::RunBlock` runs one block. With waves, a block is finished only when its wave is, and a promoted standby may repeat a wave, where P4 allows one sub-epoch.
  This needs the replacement of the lag rule first.

Quality by market and for tail items has not been measured with 8-bit rows.
