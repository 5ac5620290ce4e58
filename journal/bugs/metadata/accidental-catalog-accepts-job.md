# An accidental catalog accepts a job

Found by a developer (a language model) in the [fix for empty meta disks](request-before-catalog-check.md). If all meta nodes start with empty data
directories and every worker with shards is down, they accept a job. It is lost when the operator puts the real directories back.

**Cause.** Every running node then has the configuration and the empty directory of a first start, or of the manual's restore from a publication. In those cases
the job must be accepted. No rule can accept it there and refuse it here, since the nodes' inputs are the same.

**Options.** Each adds an input. All were rejected at first, and the last was adopted in the end.

| Option | Why not |
|---|---|
| Record the catalog id beside `node.json` | That directory may be read-only or copied anew. The restore from a publication, which empties only the data directories, would be refused |
| Require all configured workers, or three | A new cluster of three workers would accept no job while one is down |
| Require a command that creates the catalog | It would close the gap, but every existing procedure that starts or restores a cluster would wait for ever |

**A first, partial fix,** since removed. An unused catalog waits up to 12 s for `initial_worker_count` workers, and no longer for any one, so a running worker with shards is heard in time.
That also delays a first start at which a worker is missing. The job [does not get a real job's id](reused-job-id.md) until that many have joined.

An independent tester (a language model) showed that the wait was too short in an upgraded cluster, which has no `initial_worker_count`, and in a grown one.

**Fix.** [`cluster create`](../../design/catalog-lifecycle.md). Requests fail at once with its name, so no procedure waits for ever.

**Test.** `test_empty_meta_disks_accept_no_job_beside_an_empty_worker`.

**Upgraded clusters,** as a further tester found, lacked the marker that makes `cluster create` refuse empty meta nodes. `cluster replace-credentials`, which is a step of the upgrade, now writes it.
Running `cluster create` as a step was rejected, since the volumes may be missing just then. `test_an_upgraded_cluster_gets_no_second_catalog` shows it.
