# Publishing and importing

Nothing here was measured; the choices follow from the failure cases.

**A task after the commit, not a phase of the job.** Writing from the training state would save one read of each shard, but
an unreachable bucket would then hold the workers' memory and the queue, and could not be retried without training again.
A transfer works from the version's blobs. Its record is written in the transaction that commits the version.

**No stored progress.** A new leader starts the transfer again. Storing each stripe's completion would cost an etcd
write per stripe to save at most one publication's time after a rare event.

**Delayed workers.** A worker that was declared dead may resume a task at any time.

- In a directory, each attempt has its own staging directory, and a new attempt renames the older ones before it deletes
  them. A delayed write or commit then finds no path. Repeating only the commit would be wrong, since a second exchange
  puts the previous model back, so a failed commit starts a new attempt.
- On S3, an export begins by deleting leftover parts. A delayed worker could do that to a committed model, so a
  publication deletes only parts that it will not write. All its other writes are idempotent.

**An import keeps the digest.** Shards also hold the optimizer's accumulators, which an export omits and a warm start ignores, so
rebuilt shards hash differently. A new digest would hide that the model is the same. Workers compare the rebuilt factors
with the parts bit for bit; if all are equal, the version keeps the digest, and the manifest has the shards' own in
`shard_list_digest`.

Recommendations have [their own entry](published-top-k.md).
