# Publishing and importing

The choices follow from the failure cases.

**A task after the commit, not a phase of the job.** Writing from the training state would save one read of each shard, but
an unreachable bucket would then hold the workers' memory and the queue, and could not be retried without training again.
A transfer works from the version's blobs. Its record is written in the transaction that commits the version.

**No stored progress.** A new leader starts the transfer again. Storing each stripe's completion would cost an etcd
write per stripe to save at most one publication's time after a rare event.

Recommendations have [their own entry](published-top-k.md).

## Delayed writers

A worker that was declared dead may resume at any time, between any two system calls. In 0.3.0, one that was paused after
staging `model.json` recreated its staging directory while syncing it, and exchanged the empty directory with the model that
the retry had published. Checking a lease before the rename cannot help, since the pause can follow the check.

**Directories.** Every visible change is a rename from or into the attempt's own staging directory: the model, `latest.json`,
the previous model on NFS, and expired versions. The next attempt renames that directory, so all of them fail. Only `Prepare` creates
it, and the leader confirms its term after `Prepare`, so a directory that a delayed `Prepare` creates is never filled. Attempt ids
are ordered, so a delayed attempt does not fence a later one either. Whoever removes a staging directory first restores a previous
model in it whose target is missing.

**S3.** The options for a delayed part of another model:

| Option | Result |
|---|---|
| Abort the earlier attempts' multipart uploads | Needs three more permissions, and a request per part to catch a writer that has not started its upload |
| Remember failed prefixes in etcd | The user cannot clear that by emptying the prefix, and other clusters and exports do not see it |
| **A claim object reserves the prefix for one content** | A delayed write repeats existing bytes. No new permission. A failed prefix takes no other model |

`latest.json` is the only object that changes. A conditional `PUT` would fence it, but Arrow does not offer one and not every
S3 server does. Instead `Prepare` stages its content, `Commit` copies that, and the next `Prepare` deletes it. This assumes that a
copy whose source the server has already read does not outlast the whole publication of the next version. Deletions cannot be fenced, so
`first_retained_version` only increases and lower versions are refused. What remains: a delayed writer can leave a claim, or a
part without `model.json` in an expired version. The next publication removes the latter.

The copy also has `If-Match`, which fences one that the server has begun. Some servers ignore that header, so the submission and each `Prepare` copy a probe with a wrong ETag, and refuse the root if
that succeeds. Only `If-Match` is probed; the first publication of a root relies on `If-None-Match`.

`tests/simulation/transfer_test.cc` injects seven kinds of fault at every file operation of a publication. It fails with each of these
changes: recreating the staging directory before its sync, not restoring the previous model, writing `latest.json` in place, and ignoring claims.

## Readers

pandas and Polars list a table and then open its parts by name, so names that repeat mixed two versions. Names now hold the digest. The
cost is that an interrupted S3 export of another model can no longer be overwritten without `s3:DeleteObject`. Polars refuses a directory
with any file that is neither Parquet nor empty, so the empty `_SUCCESS` replaced `_table.json`.

pandas can still get an empty table at the moment of an exchange. The first guess, that the old files are deleted too early, was wrong. PyArrow reads
the old directory's names, looks each up by its path, which now leads to the new directory, and skips those that are missing.
`bench/replaced_directory_reads.py` reads a table 3,000 times while it is exchanged every few milliseconds (one run each):

| Part names | Previous directory | Whole | Error | Empty | Mixed |
|---|---|---|---|---|---|
| **With the digest** | **Deleted** | 2,100 | 867 | 33 | 0 |
| With the digest | Kept | 2,100 | 864 | 36 | 0 |
| Repeated | Kept | 2,371 | 0 | 0 | 629 |

An old name is either missing from the new table or one of its files, so no layout turns that lookup into an error. A symbolic link is resolved again for
each lookup too. Only a path that is never replaced is safe for such readers, which is what `{version}` gives.

So replacing a directory needs `--overwrite`, and the final rename enforces that. Retention has the same race, since PyArrow treats every error that a removed path can give as absence.
It is safe for a reader that finishes within one publication, unless only one version is kept, so that needs the flag too. Always keeping two would have changed what the option means.

## Imports

Shards also hold the optimizer's accumulators, which an export omits and a warm start ignores, so the digest cannot be recomputed
from a directory. Each part therefore has a checksum of its decoded rows, its side and its stripe, and `model.json` has its own.
Parquet's page CRCs were the alternative; they miss a part that was copied over another. The version keeps the digest if all
checksums match and the rebuilt factors are equal bit for bit. The manifest has the shards' own in `shard_list_digest`.

Directories of 0.1.0 to 0.3.0 have nothing that could reveal a flipped sign bit. Their import checks what is redundant in them, which is the row
counts, the grid size, distinct parts and the fixed-point grid of each row, and gives the version a new digest. Since damage can pass, every reader of them needs `--allow-unverified`.
