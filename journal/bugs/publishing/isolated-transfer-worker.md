# One isolated worker failed a transfer after 600 s

**Found by** an independent tester (a language model).

**How it showed.** One of six workers reached the leader but no other worker. A publication with `--top-k`, or an import, made no progress, blocked all
other transfers and then failed. Every node was `live`.

**Cause.** Only a worker that had lost its session was replaced. The isolated one held the only copy of an item chunk or an imported shard, or waited
for the blobs of others.

**Fix.** If a step that exchanges blobs makes no progress for 25 s, the transfer starts again without the workers whose new blobs were never copied, or
else without those whose tasks are unfinished. They must be a minority, so an outage of the output storage excludes nobody. The timeout doubles with each
attempt, and the last attempt has the full 600 s.

**Cost.** A worker that is silent for 25 s for another reason makes the transfer repeat its work.

**Test.** The first of `tests/cluster/test_transfer_partitions.py`.
