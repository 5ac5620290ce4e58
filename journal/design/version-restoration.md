# A publication is a copy

**Problem.** After every worker had been replaced by an empty one, the next night failed on its warm start, although the version's publication was intact. `cluster status` had no
warning, and `model versions` listed the version as usual. `model import` gave the model a new number and left the lost one in place.

A directory lacks the optimizer's state, so a shard that is rebuilt from it has the same factors and another digest. Every reader of a version uses only the factors.

| Option | Result |
|---|---|
| Each reader falls back to the directory | Ingest, exports, queries, top-k and rollbacks each need it, clients need the workers' mounts and credentials, and the copies never return |
| Publish the shards beside the Parquet files | The digests would stay. A publication grows by half (272 bytes per row beside 529 at rank 128), and existing ones could not be used |
| Import the directory as the next version | The number changes, and an old version would become the newest |
| **Rebuild the lost shards and replace them in the manifest** | It reuses the import's tasks and `shard_list_digest`. Readers wait, and must read the manifest again |

None of the first three was built.

## Decisions

- **Only shards without a holder are rebuilt.** Each part's footer has the model's digest, and a checksum of its rows, side and stripe, so it is verified alone. The manifest changes
  only once the new shards are durable.
- **No holder is ever declared gone for good.** A restoration starts after 10 s with a worker in service, and ends if the holders return. A needless one costs a read of the directory.
  The version's known items are [published beside the directory, and never forgotten](../bugs/storage/version-loses-trained-pairs.md).
- **Locations have their own records, by digest.** The records of transfers are forgotten after 4,000. The digest also covers rollbacks, and makes an import of a moved directory restore the version.
- **It is not a transfer.** A stored request would need cancellation and retention, while a new leader finds the loss again in the inventories. A failed round is repeated after 10 s, doubling to 320 s unless a reader waits.
- **A job ends its ingest, and waits without memory.** An ingest excludes large transfer tasks, so each would otherwise wait for the other. The run's state has a digest of the shards that its ingest
  fetches, so that a new leader notices a replacement too.
- **Old versions yield** to those that a reader waits for, and to queued transfers.

## A wrong guess

An import was assumed to be exact. For ratings, `bias / value_scale` does not always invert the export's multiplication: it missed for 425,144 of 5,000,000 random scales when the bias was the float
just above `1 / value_scale`, whose product is often a power of two. That is rare per row, but a model has hundreds of millions of rows, and one miss gave an import a new digest and would
have refused a restoration. `NormalizeBias` tries the next float too.
