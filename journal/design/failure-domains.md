# Failure domains

## Problem

With one rack of 6 workers and seven of 2, or after two replacements in one rack, all three replicas of a segment were in one rack while `under_replicated`
was 0. Losing that rack discarded every epoch. Five functions each had their own notion of spread, and the one that chose the replicas knew only hosts.

## Design

`protocol/copy_spread.h` has the one measure: whether a copy shares a host, a domain or nothing with the others.

| User | Decides |
|---|---|
| `OrderRing` | The first ring. Any three neighbours are in three domains if none has over a third of the workers, and in two up to two thirds |
| `SpreadRing` | Exchanges of two positions, or of a position and a spare, before the first standbys and after every change. It keeps three replicas per worker |
| `ComputeTargets` | The replicas. Whatever the ring is, a segment gets a second domain if the workers outside each domain have the memory for all segments |
| `IsUnderReplicated` | A segment is short until its replicas have the spread of its planned members. The first pass waits for that too |
| `BlobPlacement` | Shards, in as many domains as have room |

A slow worker is not retired if the rest would be in one domain.

| Option | Verdict |
|---|---|
| Only a better ring | No guarantee: a vacancy, a stored dataset or a rack with over two thirds of the workers defeats any order |
| Only the targets | Safe, but each conflict gives a worker a fourth replica, and so an epoch a third more time (calculated) |
| Three domains whenever memory allows | Racks of 7, 7 and 6 would always pay that third. Not built |
| A ring whose size is a multiple of the racks, with the rest as spares | 18 of those 20 workers would train. Not built |
| Build the best ring again after each replacement | It can move most replicas. Not built |
| **Two domains at any load that fits, and three where the load stays even** | Chosen |

So a rack and a further worker can take a segment with them if that rack has over a third of the workers, or if `SpreadRing`, which is a local search, has left a pair in it.
In racks of 8, 1 and 1, each small one holds five of the ten segments and sets the pace.

`RackLoss.*` destroys the rack with the most replicas of a segment as soon as `under_replicated` is 0, and counts the shards' copies on the simulated disks. Six random
layouts all passed on the old code, so two fixed ones reproduce the bug. `DSGD_RACK_LOSS_SEED_COUNT` selects more layouts.

## A rack without space

With three racks, each needs a copy of every shard. One that lacked the space was filled, became `faulty`, was emptied and was filled again.

Each node now reports its capacity: its shards, its free space and its segment cache. The sum does not change when shards are written, so it is rarely sent.
The repair fills 80% of it, and leaves the rest for the shards that jobs write. A worker at that level is no target and its rack needs no copy, but its copies
stay and count. `cluster status` warns. With fewer than three other workers the limit does not apply.

| Option | Verdict |
|---|---|
| A full worker keeps the copies that would return to it | Tried: both workers of a rack stayed `faulty` after one was down for 15 s |
| Learn the capacity from the first failed write | It misses added space, and every leader fills the disk once. Not built |
| Count queued orders toward the level | Excluding the worker cancels them, which includes it again. Not built |
| **Exclude by stored bytes, and hold back the orders that would exceed the level** | Chosen. It needs no second watermark, since the worker's copies are the last to be deleted |
