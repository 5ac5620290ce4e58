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

Seconds of reports in the loop's queue would still delay heartbeats and the renewal of the leader's lease,
so reports wait in their own queue and are applied one per turn of the loop.

What remains is the pause to load the manifests, which grows with the number of retained shards, and
excludes parsing their JSON here. Loading them in slices, with deletion suspended meanwhile, is the next
step if clusters keep thousands of large versions.

## Replies without a second copy of the state

Nothing uncommitted may be visible. The coordinator could keep committed and pending state apart, and
apply each change in its transaction's callback. It instead changes its one copy at once, computes
each reply at once, and holds the reply until an empty transaction behind all earlier ones confirms the
leadership. Transactions commit in order and a lost term discards the state, so a delivered reply
shows only committed changes. It costs one more etcd read after a write; reads needed it anyway.
