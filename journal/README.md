# Journal

The record of why dsgd is as it is: each decision with its options, numbers, failures and wrong guesses. An entry describes the code of its time.
[The tutorial](../docs/manual.md) and [the architecture](../docs/architecture.md) describe today's product.

| Directory | One file for each |
|---|---|
| [design/](design) | Key decision |
| [measurements/](measurements) | Series of runs, such as a release's figures, a profile or a comparison with a peer |
| [bugs/](bugs) | Bug, with its cause, fix and test |

| Area | Start with | Bugs |
|---|---|---|
| Input | [Input checks](design/input-design.md), [files](design/input-files.md), [ingest](design/ingest-design.md), [its rounds](design/ingest-rounds.md), [its bytes](design/ingest-bytes.md), [the cache of days](design/partition-cache.md) | [input](bugs/input) |
| Model | [The model](design/model-design.md), [the optimizer for plays](design/plays-optimizer.md), the kernels for [users](design/plays-kernel.md) (with [sketches and samples](design/user-epoch-bytes.md)) and [items](design/item-kernel.md) (with [their tail](design/item-tail.md)), [one training per night](design/single-training.md), [the short schedule](design/short-schedule.md), [trends](design/item-trends.md), [the validation's ranking](design/validation-ranking.md), [warm nights](design/warm-nights.md) | [model](bugs/model) |
| Training on a cluster | [The ring](design/ring-design.md), [waves](design/waves.md), [visits](design/visits.md) and [their parts](design/visit-parts.md), [fault tolerance](design/fault-tolerance-design.md), [late replicas](design/late-replicas.md), [the cost of failures](design/late-repairs.md), [racks](design/failure-domains.md), [simulation](design/simulation.md) | [training](bugs/training), [memory](bugs/memory) |
| Storage | [Storage](design/storage-design.md), [a night's disk](design/night-disk.md), [segment copies](design/segment-copies.md), [handover](design/handover.md), [publishing](design/publishing.md), [restoration](design/version-restoration.md) | [storage](bugs/storage), [publishing](bugs/publishing) |
| Metadata | [etcd, leadership and recovery](design/metadata-design.md), [creation and backup](design/catalog-lifecycle.md), [priorities](design/priorities.md) | [metadata](bugs/metadata) |
| Quality gate | [The gate](design/quality-gate.md), [candidates](design/candidates.md), [groups](design/user-groups.md) | [gate](bugs/gate) |
| Between the nights | [Refresh](design/refresh.md), [the items of a group](design/group-items.md), [deleting users](design/excluded-users.md), [top-k](design/top-k.md) | |
| Clients and operation | [Times of commands](measurements/command-times.md), [the status page](design/status-page.md) | [clients](bugs/clients), [operations](bugs/operations) |
| Speed | [Against 0.5.0](measurements/against-release-0.5.0.md), [The new epochs](measurements/epochs-on-machines.md), [separate machines](measurements/scale.md), [a cluster's epoch](measurements/cluster-epoch.md), [build time](measurements/build-time.md), [CI](measurements/ci-time.md) | |

| Area | Further entries |
|---|---|
| Input | [Layouts](design/input-layout.md), [planning](design/input-planning.md), [splits](design/input-splits.md), [times](design/time-formats.md), [Delta and Iceberg](design/table-snapshots.md), [S3 faults](design/tables-and-s3.md), [dislikes](design/signals.md), [the half-life](design/half-life.md), [synthetic data](design/synthetic-data.md), [the event log](design/synthetic-event-log.md) |
| Ingest | [The shuffle](design/ingest-shuffle.md), [on a cluster](design/ingest-cluster.md), [event logs](design/ingest-events.md), [spilling](design/ingest-spill.md), [item ids](design/item-id-exchange.md), [the partitioner](design/partitioner.md), [packed ratings](design/packed-ratings.md), [stored segments](design/stored-segments.md) |
| Model | [The objective for plays](design/plays-objective.md), [sparse users](design/sparse-users.md), [steps](design/step-schedule.md), [penalties](design/ratings-penalties.md), [outliers](design/outliers.md), [the core start](design/core-start.md), [its epochs](design/epochs-after-core.md), [warm starts](design/warm-start.md), [refit](design/refit.md) |
| Kernels and rows | [The first kernel](design/kernel.md), [large stripes](design/solver-kernel.md), [block order](design/block-scheduling.md), [the row format](design/row-format.md), [compact rows](design/compact-rows.md) |
| Training on a cluster | [Passes and attempts](design/passes-and-attempts.md), [standbys](design/recovery.md), [packets](design/ring-packets.md), [the transport](design/transport.md), [failure detection](design/failure-detection.md), [dead workers](design/dead-workers.md), [faulty machines](design/faulty-machines.md), [stragglers](design/stragglers.md), [unequal segments](design/unequal-segments.md), [shared hosts](design/shared-hosts.md) |
| Storage and output | [Blobs](design/blob-storage.md), [Parquet export](design/model-export.md), [published top-k](design/published-top-k.md), [evaluation](design/evaluate-id-lookup.md) |
| Metadata | [The supervisor](design/etcd-supervisor.md), [elections](design/leader-election.md), [an unreachable leader](design/leader-unreachable-by-clients.md) |
| Measurements | [The largest night](measurements/where-the-time-goes.md), [its passes](measurements/passes-of-a-night.md), [its links](measurements/links-of-a-night.md), [other runs at the limits](measurements/runs-at-the-limits.md), [a review of changed tests](measurements/review-of-changed-tests.md), [scaling](measurements/cluster-scaling.md), [small jobs](measurements/small-jobs.md), [memory](measurements/memory.md), [the cost model](measurements/cost-model.md), [the leader's load](measurements/leader-load.md), [repairs](measurements/repair-cost.md), [the promises](measurements/promise-check.md) and [their check for 0.6.0](measurements/promise-check-0.6.0.md), [Spark ALS](measurements/spark-comparison.md) |
| Releases | [The baseline](measurements/baseline.md), [0.2.0](measurements/release-0.2.0-figures.md), [0.3.0](measurements/release-0.3.0-quality.md), [0.4.0](measurements/release-0.4.0-figures.md), [0.5.0](measurements/release-0.5.0-figures.md), [0.6.0](measurements/release-0.6.0-figures.md), [its peers](measurements/peers-0.6.0.md) |
