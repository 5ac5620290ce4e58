# Blob storage: soft locations, batched syncs and a cheap takeover

A version is 2,048 shards at the target size, each on three of 1,000 nodes, and a cluster may keep
hundreds of versions. Writing the shards is on the path from submit to commit.

All figures come from `build/release/blob_storage` on a 32-core AMD EPYC virtual machine with ext4,
shared with compilers and other tests (load average about 14). The ranges show the noise.

## Where locations are kept

Locations could be in etcd, or be reported by the nodes to each leader. The first was not built: it
costs 6,144 location writes per version and more for each repair, in a store that takes 100 writes per
transaction, and a node that returns with an old disk makes those records wrong, so the nodes would have to report
anyway. With reports alone, a commit is one transaction. The price is the takeover below.

## Syncing the directory

A copy counts only after write, fsync, rename and an fsync of the directory. Time to make 96 blobs
durable, as median (range) of 7 interleaved runs, in ms:

| Blob size | Disk threads | One directory sync per blob | One per batch of renames |
|---|---|---|---|
| 64 KiB | 1 | 143 (78-209) | 78 (62-292) |
| 64 KiB | 4 | 70 (43-98) | 37 (27-76) |
| 4 MiB | 1 | 697 (376-1110) | 594 (494-872) |
| 4 MiB | 4 | 318 (230-351) | 240 (218-542) |

Batching halves the median for small blobs; for large ones the difference is within the noise. Four
threads gain about 2x at either size. The store batches without a timer: whatever became ready during
one directory sync goes into the next, and into one report. That single task also orders removals and
renames, which removes the race between a deletion and a new write of the same digest.

## Takeover by a new leader

With 300 versions (614,400 blobs, 1.8M copies) and 1,000 simulated nodes, in three alternating runs:

| Seconds on the event loop | Ordered maps and sets | Hash tables and FIFO schedules |
|---|---|---|
| Referencing the manifests (one pause) | 1.11, 1.22, 1.34 | 0.89, 0.60, 0.55 |
| Applying the inventories, heartbeats included | 17.7, 14.5, 20.8 | 8.0, 4.6, 3.1 |
| Longest single event in that time | 0.31, 0.32, 0.31 | 0.38, 0.24, 0.21 |
| Handling the death of one node | 0.012, 0.011, 0.014 | 0.006, 0.008, 0.005 |

The first version used `std::map` and `std::set` throughout, on the wrong guess that logarithmic lookups
would not matter. Each reported copy walked several large trees, and every blob entered and left the
repair schedule before its third copy arrived. The second version uses hash tables, keeps due times in
the blob's entry beside a FIFO queue, and reviews all blobs in slices and only once the term has settled.
These changes were measured together only.

## A year of versions

That design still read and indexed every manifest before the leader served anything, and a job's shard reports waited behind all
inventories. Now the snapshot has only the manifests' keys and summaries. The leader pulls inventories, at most about 8,192 copies at a time, and
sends the nodes the digests that jobs and readers need as a query. The table has 1,024 partitions, so no rehash, review or destruction
is long.

`bench/stored_versions.py` kills the leader of three meta nodes and three workers, all on two cores of a busy machine. Seconds until a small job has
committed, and until `model versions` answers, in three consecutive kills:

| Injected manifests | 0.3.0: job | Now: job | Now: versions | Without summaries: versions |
|---|---|---|---|---|
| None | 1.9, 1.8, 1.8 | 2.2, 2.3, 2.3 | 2.3, 2.3, 2.3 | 1.9, 2.0, 1.8 |
| 1,000 of 2,048 shards | No leader within 60 | 2.9, 2.9, 3.1 | 24.9, 3.0, 3.2 | 23.1, 20.9, 21.5 |
| 1,000 of 4,096 shards | No leader within 60 | 3.1, 3.4, 3.4 | 35.4, 3.5, 3.5 | 32.7, 36.5, 32.6 |

The first attempt, in the last column, stored no summaries, on the wrong guess that etcd's gateway would deliver all manifests in 5 s. Only the first leader after an upgrade
pays that now. That column also predates the relayed heartbeats.

Injected manifests have no copies, so `blob_storage` measures those: 1,000 versions on 1,000 simulated nodes, in seconds on one thread, one run
each. The new figures include the nodes' work of listing, encoding and answering, which the old ones mostly did not.

| | Before, 2,048 shards | Before, 4,096 | Now, 2,048 | Now, 4,096 |
|---|---|---|---|---|
| Longest callback | 3.0 | 6.0 | 0.030 | 0.037 |
| Until a job's shards are located | Up to 21.7 | Up to 44.9 | 2.0 | 2.1 |
| Until all inventories are applied | 21.7 | 44.9 | 31.1 | 54.8 |
| Longest callback at a node's death | 0.034 | 0.061 | 0.008 | 0.008 |

The leader's total work and memory still grow with the copies, and it reads one manifest per model before it starts.

## Replies without a second copy of the state

Nothing uncommitted may be visible. The coordinator could keep committed and pending state apart, and
apply each change in its transaction's callback. It instead changes its one copy at once, computes
each reply at once, and holds the reply until an empty transaction behind all earlier ones confirms the
leadership. Transactions commit in order and a lost term discards the state, so a delivered reply
shows only committed changes. It costs one more etcd read after a write; reads needed it anyway.

## Direct writes

**Problem.** The commit of 25B plays on 48 machines of 8 cores took 12.6 s, with 30% of all cores in system time. Each
worker copied 7.4 GB of shards into the page cache, and a virtual machine's host must first supply every new page.

Sixteen files of 62 MiB, each written and synced by one thread of the shared machine (ext4), in three alternating runs:

| | Seconds | CPU seconds |
|---|---|---|
| Through the page cache | 3.72, 0.91, 2.94 | 3.29, 0.56, 2.51 |
| **`O_DIRECT`** | 0.47, 0.43, 0.44 | 0.024, 0.026, 0.019 |

`PosixDisk` now writes the whole huge pages of a buffer directly, and the tail and small files as before. The cost is that
the first read of a new shard, by an export or a query, comes from the device.
