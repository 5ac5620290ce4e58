# The copies to the standbys

**Problem.** No block may train before three workers have its segment. With 5.9M users and 406M pairs per worker, the copies took 19 s on 8 machines and 34 s on 128,
where the median worker needed 11 s. In one night they also stalled a worker's event loop for over 1 s, so that the leader declared it dead.

## Roofline

A worker receives two segments, 2.6 to 3.1 GB in a cold job, and sends at least one. Most hosts moved 200 to 370 MB/s each way. About ten of 128 lost half of their
CPU time to other tenants under network load, and moved about 105 MB/s: 25 s. One sent only 30 to 70 MB/s, and its standbys finished last. Those two already
took half of the parts from each other, so the slow owner sent each part once. dsgd's own code used 3% of the cores, and the tunnels and the kernel most of the rest.
So the slowest link is the limit, and only fewer bytes, an earlier start or smaller segments near slow hosts can shorten the phase.

## The stall

In the first 2 s of that night's copies, the stalled worker's link carried under 90 MB/s. The event loop allocated all buffers of a copy at once, by one `mremap` for each cached huge page.
Meanwhile four threads touched new pages for the rows, at 3 s per GB, in the mapping that those cached pages came from. Each `mremap` must wait for the faults in its memory area.
This cause is inferred from the samples and the code. It was not reproduced: a single machine recycles its pages, whose faults are then 20 times as fast.

## Changes

| Change | Its own effect |
|---|---|
| Parts are encoded and decoded on up to four threads of their own, which allocate each buffer at its first part | The event loop neither maps nor touches a segment's pages. The threads of training would delay each part of a repair by a task |
| Reserved pages are touched in mappings of their own, with a gap between mappings | No `mremap` waits for those faults. Not measured alone |
| Slices of 32 KiB are compressed with zstd at level 1, instead of dropping the byte positions that are 0 | A cold job's segment takes 86 MB instead of 115, and a night's 240 instead of 278 |
| Within a part, compression of a buffer ends at the first slice that loses less than an eighth | Compressing all would give 83 and 222 MB, at 2 ns per byte |
| A night touches as many bytes as its snapshot has while it reads the new day | Calculated: 1 s. New pages took 7.7 of the merge's 62 core-seconds, and reading leaves half of the cores idle |
| The rows' pages are reserved up to three quarters of the memory limit, instead of half | Calculated: 1.5 s. A night of 19 GB per worker spent half of its first pass on new pages |

The sizes are of one of three segments of `synthetic:users=900000,items=1500000,days=30`, computed from its stored files. Text ids shrink to 0.44, counts to 0.13, routes to 0.06 and blocks to 0.95.
The target has fewer items per user, so its calculated saving is 15%, or 4 s on a slow host. With four workers on four busy cores, where bytes are free, the phase took 1.2 s instead of 0.8, in one run each.

On 16 machines, with all but the last change, a night's copies took 10 s on the median worker and 23 s on the last, a receiver that lost 10 s to other tenants. No worker was declared dead in three jobs.

## The night of 400M users

On 64 machines a worker received 3.84 GB, in 16 s on the median worker and 31 s on the last. Two hosts exchange about 125 MB/s each way however many connections they use, and a host with three peers about 260.
The bytes per unit below are of one segment of a second night (`synthetic:users=400000,items=480000`, 4 workers) after compression. The last column is calculated from them.

| Buffers | Bytes | Share at that size |
|---|---|---|
| Training blocks | 2.7 per pair; 3.3 with the larger stripes | 73% |
| The previous version's item rows, with their ids | 260 per item | 14% |
| User ids | 20 per user | 7% |
| Routes, item ids, counts, groups, trends and the samples | | 6% |

The first pass reads the rows, and nothing else can be rebuilt once two holders are lost, so none of it can wait. A block has 21.4 bits per pair, and its gaps and codes have an entropy of 18.6.

**Blocks now travel while the stripes are built.** Each half of a segment's stripes goes to the standby that would fetch it from the owner, on the stream of ingest. The copy omits the buffers that have arrived, and nothing else depends on them.
On four local workers with links of 20 MB/s, the copies took 2.0, 1.9 and 1.9 s instead of 2.3, 2.2 and 2.3, which is about the time from the first built stripe to the placement. That time is 4 to 6 s on 64 machines (calculated).
A standby holds at most one segment's blocks more during the last rounds, and drops them when ingest lacks memory.

**A worker sends its own segment first.** A slow host had given half of its link to parts that it only forwards, so its two standbys were late too. Until they have requested every part, it forwards one part for four of its own.
On five local workers with links of 5 MB/s, one of which sends 2 MB/s, the copies took 11.0 and 10.7 s instead of 12.7 and 13.4. With equal links they took 7.0 s twice, instead of 6.9 twice.

## Not built

| Option | Calculated effect | Why not |
|---|---|---|
| Start the first user epoch once two workers have each segment, with the third as a late replica | 7 s | Two crashes would lose ratings that computed blocks depend on, and with them the attempt |
| Entropy coding of blocks in transit | A tenth of the bytes | It costs more CPU time than their transfer, and the last hosts lack CPU time |
| Train the first user epoch while the blocks arrive | Up to 15 s | One crash would lose ratings that finished blocks depend on, against P4 |
| Start the passes that train nothing without the slowest standby | None | It must then run them, or fetch rows that are larger than the ratings |
| Standbys read the previous item rows from their own shards | 0.4 GB of 4 | They would verify 4 GB of shards for those, and columns change between nights |
| Transpose the bytes of rows and words before compression | 2% of the bytes | Ids gained 0.02 of their size |
| Keep freed pages for the whole job | Under 1 core-second per GB | The kernel that we inspected returns a free page to its host only after 60 s. Until then a huge page costs 0.1 s per GB, about as much as moving it |
| Keep them between jobs | About 4 s | A worker would hold 14 GB for a day |
