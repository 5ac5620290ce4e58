# Creating, copying and restoring the catalog

**Problem.** A leader took an empty etcd for a new cluster. Meta nodes whose volumes were not mounted therefore
[accepted a job](../bugs/metadata/accidental-catalog-accepts-job.md), and the only backup was a copy of stopped data directories, whose age
[only the workers could show](../bugs/metadata/upgrade-with-old-backup.md). In both cases the nodes lacked a fact that the operator has.

## Creation

`CatalogTerm` starts no coordinator on an empty store until `cluster create`. Any record under `catalog/` counts as a catalog, so clusters of earlier
releases need no step. This replaced the wait of 12 s for the configured workers.

| Option for `cluster start` | Result |
|---|---|
| Always create | The same inference again |
| Create if no node has a data directory | An interrupted first start would never create, and moved directories would |
| The file `new`, which the first successful start deletes | Chosen |

Two defences stay, since they need no wait. A catalog that has never had a version refuses requests while a node of another catalog asks to join, which covers a
mistaken `cluster create`. Job ids keep their [suffix](../bugs/metadata/reused-job-id.md) while a worker is down, which covers old disks that are put back by hand.

## Backup and restore

A backup is one linearizable read of all records through the leader. An etcd snapshot would hold the members' identities, need all meta nodes stopped, and
not work with a shared etcd.

A restore exceeds one transaction. The leader destroys its coordinator, writes a marker, writes the differences, and removes the marker together with
recording the request id. No term opens a marked catalog, and the client repeats the request at the next leader. Staging the records first would let a
successor finish alone, but doubles the writes for a case in which the operator has the file anyway. The next term continues
[as after lost writes](../bugs/metadata/catalog-rollback.md): numbers jump to the time, unfinished jobs fail, and the workers retain their shards, so a newer backup can still be restored.

An operator may run `cluster create` before remembering the backup. So a restore may replace another catalog that has had no job, and a node stays free to join
another catalog until its own has been used.

Measured once, with five meta nodes and three workers on four shared cores, on 20,500 records of 110 MB: the backup took 10 s, the restore 29 s, and a restore that deleted them
15 s. Commits wait during a backup. The backup of a cluster with one small version has 22 kB.

## Numbers after a forced recovery

A forced recovery recorded lost writes only if fewer than three disks looked valid. With two nodes absent, one old copy among the other three and new workers,
version 2 was committed twice (`test_forced_recovery_from_an_old_disk_reuses_no_number_without_the_workers`). Recording lost writes at every forced recovery
would fail the queued jobs and retain all shards, although usually nothing is lost. So such a recovery raises only the floor of the version numbers. The counters stay, so a worker that
remembers more still shows the loss.

## The read token

It is an HMAC of the token. A random one would need a new field on every node, and a restart of existing clusters.

**Tests.** `test_catalog_backup.py`, `test_read_token.py`, and `CatalogTermTest`, which ends the term after each transaction of a restore.
