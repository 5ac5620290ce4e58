# An accidental catalog accepts a job (open)

Found by a developer (a language model) in the [fix for empty meta disks](bug-request-before-catalog-check.md). If all meta nodes start with empty data
directories and no worker with shards has connected, they accept a job. It is lost when the operator puts the real directories back.

**Cause.** Every running node then has the configuration and the empty directory of a first start, or of the manual's restore from a publication. In those cases
the job must be accepted. No rule can accept it there and refuse it here, since the nodes' inputs are the same.

**Options.** Each adds an input or a delay. They were rejected by argument, and none was built.

| Option | Why not |
|---|---|
| Record the catalog id beside `node.json` | That directory may be read-only or copied anew. The restore from a publication, which empties only the data directories, would be refused |
| Wait for all workers, or for three | The meta nodes know no list of workers, and clusters of one or two workers are supported |
| Require a command that creates the catalog | It would close the gap, but every existing procedure that starts or restores a cluster would wait for ever |
| Always wait 12 s for a worker's next hello | It delays every first start, and does not help while those workers are down |

**What was fixed.** The job [does not get a real job's id](bug-reused-job-id.md) unless an empty worker has joined.

**Test.** `test_an_accidental_catalog_accepts_no_job_beside_an_empty_worker` is expected to fail.
