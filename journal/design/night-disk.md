# A night's disk space and its commit

**Problem.** A worker of the largest job has 26 GB of free disk. On 8 such machines, a night filled it and lost its cache of partitions, so the next night read all 28 days.
The commit took 7 to 10 s there. On 128 machines it took 31 s, although the median worker wrote its shards in 2.7 s.

## Space

| GB per worker, with 5.9M users and text ids | |
|---|---|
| One version, with three replicas | 6.5 |
| Three versions, at a commit with `--keep-versions 2` | 19.5 |
| A snapshot of the partitions | 2.7; about 3.7 with all 100M items (calculated) |
| Three stored segments | About 6 |
| A fourth replica's shards, after a failure | 2.2 |

A night is shorter than the interval of checkpoints. The cache could take half of the free space, and the shards that then found the disk full evicted all of it.
Now the job tells the store the size of its version, with the replicas that failures add. Segments and the entries of other jobs get only what that leaves. The job's own snapshot keeps the earlier rule.
So a steady night writes 10 GB instead of 16, and 23 GB are in use at its commit. It then has no stored segments, and a restart ingests again from the snapshot and the input.

That reserve was not enough at the full size. The cold job lasted over 300 s, so it also wrote a checkpoint. That filled 19 disks and evicted their snapshots, which have 4.5 GB, and the next night read all 28 days.
A full disk now evicts the segments first, and the snapshots only if that frees too little. The interval of checkpoints starts with training, since none saves the work of ingest.
Three versions and a snapshot still fill 24 GB, so such disks need `--keep-versions 1`.

**Not chosen:** to store no segments in any night. With room, they are written during the epochs for under 1% of the CPU time, and a tested promise needs them: a warm job survives a power cut
and a lost disk without its input.

## The commit

Disks of the 128 machines wrote 5.9 GB in 1.5 to 12.6 s, but two needed over 30 s. The leader did order copies from other holders, but only after 11 s, when no first or second copy had been
reported for 1 s. Those moved 23 GB until second 21. It chose targets in turn, so probably some were the slow disks themselves: the last copy followed only after the timeout of a replication.

| Change | Its own effect |
|---|---|
| Nodes report whether their own blobs wait for the disk. Once most hosts are idle, missing copies go from idle holders to idle targets | In a simulation of 12 workers, three of whose disks need 12 to 15 s, the shards are durable within 4 s. Calculated for the run above: 8 s instead of 31 |
| A compared job encodes its shards before the comparison, which then reads views of them | The comparison's time, 1 s on 8 machines. On four shared cores the commit went from 0.9 to 0.1 s, and the comparison took as much longer |
| Each batch of shards goes to the disk when it is encoded | The disk starts up to 1 s earlier. Not measured alone |
| Known items follow the shards, and are queued in memory behind a slow disk if they fit | Their replica would otherwise not report, and no copy could be ordered |
| A job reads its earlier version with `O_DIRECT` | Copying from the page cache took 4.5 of that round's 6 core-seconds. Not timed afterwards |

Workers of one host may share a disk, so a host is idle only if all of them are. The first version avoided busy targets at all times. A test of even placement failed, because the first idle nodes got every copy.

On 16 machines afterwards, the last worker finished 7 s after a night's comparison, and the median one 0.5 s. Cold jobs took 9 to 10 s, with a median of 5 to 6 s. No disk was as slow there as in the large run.

**The benchmark's commit of 3 to 4 s** is the disk. That night writes 2.6 GB of shards. One virtual disk took them in 1.1 s, and minutes later sustained only 0.9 to 1.5 GB/s.
The guesses of a token bucket, of discards and of new blocks were wrong: idle time, deletions and overwriting did not change the rate. Why release 0.5.0 met the fast state more often is not known.

## Several slow disks

On 64 machines a night's commit still took 19 to 26 s: about six disks wrote at 190 MB/s, and 34 GB moved in 15 s. Two next jobs waited 25 s for such a disk.
`BlobSlowDiskTest` has that commit with a thousandth of the bytes and rates. Its links need 7 s after the 2 s of the fast disks, since two slow disks share four neighbours. Simulated seconds, for three seeds:

| Change | Reason | Commit |
|---|---|---|
| Before | | 24.6, 28.2, 25.8 |
| Writes wait in the store's queue. Replications start in the order of their digests. The leader cancels a queued write once the blob has enough copies | The rename of a slow disk's first shard had waited behind all its writes, so none counted until the end. The order of the segments had kept the neighbours of only two slow disks busy at a time | 12.9, 16.3, 15.7 |
| A node serves its queued blobs from memory, and each replication gets the source that has the fewest | A segment on two slow disks had one source for two copies | 10.1, 10.0, 10.0 |
| Replicas report their digests when they are encoded, before the comparison | The copying, and that of a lost replica's shards, starts 1 to 4 s earlier (calculated) | Not in this test |

A slow disk is idle about a second after the commit, so no job waits for it. The cost is that it lacks most of its own shards, which the next night fetches from other workers during its early rounds.

## Not built

| Option | Calculated effect | Why not |
|---|---|---|
| 8-bit user rows in shards | Half of the space, and 3 s | A new format for every reader, and another model |
| Align the rows before their validation, and write from then on | 1.6 s | It changes the schedule and the metrics' bits |
| Write item rows one epoch earlier | A tenth of the bytes | The alignment still rotates them, and a shard holds both sides |
