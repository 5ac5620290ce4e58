# Design of the ring

How a job moves rows and replicates its state. [Architecture](../../docs/architecture.md) defines the terms. The ring runs the passes of
ratings. The epochs of plays share its placement, generations and joins, but move rows in [waves](waves.md) and visits.

## A job

One job runs at a time, and the others queue.

1. **Ingest.** Workers read input splits and shuffle the ratings into **segments**, runs of
   consecutive stripes. Up to min(workers, d) segments form a ring, with sizes that follow the
   [workers' speeds](fault-tolerance-design.md#slow-workers); further workers are spares.
2. **Replication.** Each segment's ratings are copied to two **standbys**, its two predecessors in
   the ring. Neighbours are in different [failure domains](failure-domains.md) where possible, and the
   [workers of one host](shared-hosts.md) take every third position.
3. **Passes.** An epoch is one pass; validation may add passes that train nothing. A [core start](../../docs/model.md#core-start)
   adds two without a rotation: the last segment's replicas train the core, and the next pass carries its item rows to every worker. Inside a pass
   there is no barrier and the coordinator takes no part. At its end every replica reports a digest,
   and the coordinator audits the ledger, commits the epoch to etcd and releases the next pass. The Gramians
   are summed over a tree of workers, so the coordinator receives them from eight.
4. **Commit.** Each replica writes its stripes' shards to its own disk, which makes three copies
   without a transfer. One etcd transaction then creates the version ([storage](storage-design.md)).

## The ring

Worker i owns segment i and is a standby of the next two. Item rows move to the right, and from the last
segment to the first:

```
 worker 0   [S0 owner]   -> [S1 standby] -> [S2 standby]
 worker 1                   [S1 owner]   -> [S2 standby] -> [S3 standby]
 worker 2                                   [S2 owner]   -> [S3 standby] -> [S4 standby]
 worker 3                                                   [S3 owner]   -> [S4 standby] -> [S5 standby]
```

The arrows stay inside a worker, so it receives each row once. Only its owner needs rows from the network: S3 on worker 3
takes the output of S2, which workers 0, 1 and 2 all compute.

## Rotation

User rows stay on their segment. Item rows pass between a segment's stripes in memory. After the
last stripe each row goes straight to the next segment that has a rating for it, at most 32 segments
ahead. Routes are computed at ingest and both ends list rows in the same order, so rows travel
without ids.

- **Encoding.** If item rows are [compact](model-design.md#compact-item-rows), compute threads pack a parcel's
  factors into as many bits as each group of 16 needs (`src/model/rows/row_codec.h`). The encoding is
  lossless, but omits the step state in an epoch that only reads the items. Otherwise a parcel is an array of rows.
- **Evaluation routes.** The last pass of a validated ratings job only reads rows. A row then goes just
  to the segments with a validation rating for it, and does not return. Ranking plays moves no rows.
- **Feeders.** A replica takes a parcel from a replica on its own worker or host if there is one. Otherwise it requests it: the
  previous segment's from the replica with the fewest outstanding requests, so that a slow link carries less, and all others from
  every third worker, so that they share packets. It avoids a worker whose threads are much busier than those of the source's
  other replicas.
- **Connections.** A packet of 128 KiB or more is divided among six connections, because networks limit single flows.
- **Hold and combine.** Parcels for a destination g sub-epochs ahead wait for up to g / 2 sub-epochs, or until other rows
  leave for the same worker. A worker's replicas acknowledge and request parcels together, about twice per window.
- **Flow control.** A segment leads a destination by at most a window plus max(4, g) sub-epochs. The window
  is d / 16 or 128 MiB of columns, whichever is less, and at least 8 and the stripe count plus 4.
  Receivers always accept.
- A block waits only for its stripe's previous block, its item rows, flow control and, on an owner, the lag rule.

## Replication

A segment is a deterministic state machine whose input is parcels. Its owner and its standbys
apply the same input to private rows, so training never copies user rows. A sub-epoch is finished when the owner has
finished it. Standbys wait for no other replica and are usually ahead, so no sub-epoch waits for a round trip.

| Rule | Purpose |
|---|---|
| **Lag rule:** an owner starts a stripe's sub-epoch s only when all other replicas have finished s - 1 | A promoted standby repeats at most one sub-epoch |
| **Owner's lease:** its standbys must have answered a message that it sent within 0.5 s, or within two sub-epochs | A superseded owner that wakes trains at most two sub-epochs, on rows that nobody accepts |
| A standby that is promoted while it is ahead reports its sub-epochs only as the lag rule and the next rule allow | Both hold across promotions |
| An owner starts a column only when the owner before it has finished with it | Columns have one owner at a time, whichever replica delivered the rows |
| Every replica retains a parcel until all replicas of its destination have consumed it | Any survivor can send it again |
| Each change of placement is a new **generation**, committed to etcd first | Packets from an older generation are rejected; those from a newer one wait for it |
| Each generation repeats acknowledgements, unconsumed parcels and reports | Nothing depends on what a failed node had received |
| Digests cover all rows at the end of a pass and every parcel | A replica with bad memory is found before its epoch commits |

A new replica goes through three stages. While **copying** it fetches the ratings from the owner and one other replica, beside training.
While **joining** it fetches the owner's snapshot, which outlasts generations, and its sources retain its parcels. Its segment keeps training as far as memory
allows, and then waits for it to catch up. Once the owner confirms that the lag rule holds, it is **in sync**. Failed, returning, drained and slow workers all use this
path; a worker that is still running is dropped only after its replacement is in sync.

A **checkpoint** is written between two passes, in up to 16 batches for which the replica waits, so that it holds
no second copy of its rows. If the disk is slow, the replica queues the remaining shards in memory, or
leaves them to other replicas if the memory limit has no room for that. It stores no further checkpoint until
its queued shards are on disk.

If a segment loses all its replicas, digests differ, a parcel cannot be decoded, or a worker that fails during
ingest [cannot be replaced](ingest-design.md#lost-workers), the job starts a new **attempt**. It loads its [stored segments](../../docs/operations.md#stored-segments) or else ingests
again, and continues from the last checkpoint or else from the start. [Promises](../../docs/promises.md) gives the limits.
