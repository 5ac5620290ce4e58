# Design of storage

A version or checkpoint is a list of shards. Each shard is a **blob**: a file named by the XXH3-128
digest of its content. etcd holds the lists. Where the copies are is not stored anywhere: each node
reports its files to each new leader.

## Copies

A blob is **durable** when it is fsynced on three live nodes, in as many failure domains as the nodes in
service and [their space](failure-domains.md#a-rack-without-space) allow. A version commits only when all its shards are durable.

| Situation | What happens |
|---|---|
| Fewer than three workers are in service | Meta nodes hold the missing copies, which move back when workers return |
| The cluster has fewer than three nodes in all | Each node needs a copy. Dead nodes count unless they are drained, so a commit waits for them |
| A node dies, or a copy is corrupt or missing | After 1 s other nodes copy the blob, at most 32 blobs or about 128 MiB at a time per receiver. Last copies go first |
| A node is draining | Its copies move to other nodes; then its state is `drained` |
| A worker gets SIGTERM | It [hands over](handover.md) the blobs with fewer than two copies on staying nodes |
| A node returns with an old or empty disk | It reports what it has. Surplus and obsolete copies are deleted |
| A write fails, or the disk is full | The node is `faulty`, with the reason, and its copies are replaced. It retries every second, and returns once its pending writes succeed |
| No disk operation ends for 15 s, plus 1 s per 10 MiB outstanding | The same, until one ends. An idle node probes its disk every 10 s |
| All copies of a shard are lost | Reading that version fails with an error, and `under_replicated` stays above 0 until a copy returns or the version is deleted |

A node writes `blobs/DIGEST.tmp`, fsyncs it, renames it to `DIGEST.blob` and fsyncs the directory. Only
then does it report the copy.

Every read verifies the digest, on the sender and again on the receiver. A background scrub reads all
of a node's blobs at 8 MiB/s, starting a cycle at most every 10 s: 100 GiB take about 3.6 hours. It reads through
the page cache, so damage on the medium under a cached file is found only after eviction.

A worker's disk needs room for its share of three copies of every retained version, and of two more models
during a job: the last checkpoint, and the next one or the new version. After failures that part grows by a third.

## Deletion

The leader deletes a copy 3 s after no version, lease or job needs it.

| Hazard | Protection |
|---|---|
| A deposed leader does not know the newest version | A leader confirms its leadership with etcd after a copy was reported and before it deletes that copy. Orders die with the node's session |
| A job writes the same blob while an order to delete it is in flight | An order names one write of the blob, and a new write gets a new id |
| The copies that stay are silently corrupt | A surplus copy is deleted only if the three that stay were read and verified in the last 60 s |
| Workers are writing shards whose digests the leader does not know yet | The job suspends the deletion of unreferenced blobs |

## Versions

One etcd transaction takes the next version number, writes the manifest, applies retention and
finishes the job. A model's highest number stays in etcd after all its versions are deleted, so no number is
used twice. A rollback is a new version that shares the shards of an older one.

Every version is kept until `dsgd model delete` or a job with `--keep-versions` deletes it. It then leaves the
list at once, but its shards stay while a reader holds a lease. Leases last 60 s, are renewed by
`dsgd` as it reads, and survive a change of leader. `model delete` refuses a version that an unfinished job
reads: its warm start, or the baseline of its `--max-regression`.

`--keep-versions` applies when the job commits, so it cannot make room for that job. If the disks are full, the
job's status names them in `waiting_reason`, and it commits once `model delete` has freed enough space. After
10 minutes it starts a new attempt, and it fails if no worker is in service for 5 minutes.

A new leader first reads only each model's newest manifest and those that the running job needs, and asks the nodes for the shards that
jobs and readers use. It collects the other manifests and the nodes' inventories in the background. Until a manifest is read,
requests that need it get 503, which `dsgd` retries. Until the inventories are complete, `under_replicated` is too high, no blob is deleted,
and versions that nobody reads are not repaired. With 1,000 injected versions of 4,096 shards, a change of leader takes about 1 s longer than with one version
(`bench/stored_versions.py`, a local cluster on two cores). Inventories of that size take the leader about a minute
(`build/release/blob_storage`, 1,000 simulated nodes; [journal](blob-storage.md)).

## Stored segments

Every replica writes its segment to `segments/` in the worker's data directory, from the first pass on, in the background and only while no
blob is being written. `stored_segment_copies` in the job's status counts the finished copies of the segment that has the
fewest. Each read verifies every byte. A damaged file only loses that copy. If a disk reads less than 30 MB/s, the job uses
another source and the copy stays.

| Situation | What happens |
|---|---|
| A job restarts, as after a power cut | If each segment is on some worker in service, the job loads them and its checkpoint, and does not touch its input. Otherwise it ingests again |
| Some segments are on missing workers, and the input is gone or changed | The job says so in `waiting_reason`, and waits up to 5 minutes for those workers |
| A worker becomes a standby of a segment that it has | It reads its disk instead of fetching the ratings |
| A later job has the same input and ingest options | It loads the segments, and its status has `skipped_ingest`. `--force-ingest` prevents that |

A later job may differ in rank, epochs, learning rate, regularization, item precision, early stopping and the options
of `submit` itself. It needs the same warm start, the same baseline of `--max-regression`, the same number of
workers, and `--publish-top-k` in both jobs or in neither. One worker lists the input first, and every file must be unchanged:

| File | Compared |
|---|---|
| Local | Path, size, modification time, inode and status change time, which no user can set back. A file that changed within 20 ms before the listing (3 s if its times are whole seconds) never matches |
| S3 | Key, size, the server's modification time and the ETag |
| Network mount | [Never matches](input-files.md#file-versions) |

Pass `--force-ingest` in a benchmark of ingest.

The files stay after the job, so **the workers' disks hold copies of the ratings**. A worker keeps the segments of at
most four ingests, and only the newest for the same input and options. It deletes the least recently used ones to stay
within `segment_cache_bytes` of [node.json](../../docs/operations.md#nodejson), to leave as much space free as they take, and to leave [room for the job's version](night-disk.md). Blobs
have priority: one that finds the disk full deletes all stored segments. A new release deletes them too.

`model delete` deletes all segments but those of the remaining versions and of the running job. A worker does the same whenever
it connects to a leader, so one that was down deletes them when it returns.

## Records in etcd

Each is a JSON object with `"format_version": 2`, or [1 up to release 0.5.0](../bugs/metadata/downgrade-deletes-candidates.md). A leader that finds an unknown format version
changes nothing, and answers requests with an error that names the key. For the manifest of an older version, only the requests that need it fail.

| Key | Content |
|---|---|
| `catalog/queue/SEQUENCE` | An unfinished job and its request |
| `catalog/job_sequence` | The last job number |
| `catalog/finished/INDEX` | The summary of one of the last 2,000 finished jobs |
| `archive/catalog/JOB/status` | The whole final status of one of the last 100. A new leader does not load `archive/` |
| `catalog/versions/MODEL/NUMBER` | A manifest: `model.json`, the digests of the shards and [known items](../../docs/manual.md#precomputed-recommendations), and the first retained version |
| `catalog/version_summaries/MODEL/NUMBER` | The manifest without its large fields. A leader adds those that an earlier release did not store; until then, listing the model's versions gets 503 |
| `catalog/deletions/MODEL` | After a `model delete`: the highest version number, and the deleted versions whose manifests were still stored |
| `catalog/leases/MODEL/NUMBER/ID` | A reader's lease |
| `catalog/transfers/ID` | The request and outcome of a [publication or import](../../docs/manual.md#publishing) |
| `catalog/nodes/NAME` | A node's last process, and whether it is draining |
