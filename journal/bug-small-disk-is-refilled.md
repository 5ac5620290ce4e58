# A small disk that was alone in its rack was filled and emptied without end

Found by an independent tester (a language model).

**Symptom.** In a cluster with three racks, a worker that could not hold every shard became `faulty` and `live` 12 times in 70 s. Jobs still committed
equal models. A small disk in one of three workers had the same effect.

**Cause.** Each of three racks needs a copy of every shard. A full node's copies were replaced and deleted, which cleared its fault.

**Fix.** A full worker's copies are still replaced, but it keeps those that the placement would return to it: for its rack, for its host, or in place of
a meta node. They are deleted as before if fewer than three workers are eligible and at least as many are full, since jobs then need those workers.

**Cost.** The worker stays `faulty` until versions are deleted or its disk grows. Meanwhile its shards have a fourth copy.

**Tests.** `BlobDirectoryTest.*SmallDisk*`, which failed before.
