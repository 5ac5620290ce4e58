# Passes, attempts and what etcd holds

**Problem.** The first plan let stripes cross an epoch boundary at different times, with the
coordinator naming checkpoint and stopping epochs in advance. It also restored checkpoints without
the input. Each needed its own recovery logic, and the plays objective needs a global reduction
between epochs in any case.

These choices were made by reasoning, before there was code to measure; the alternatives were not
built. [cluster-epoch.md](../measurements/cluster-epoch.md) has the barrier's measured cost.

| Question | Choice | Rejected, and why |
|---|---|---|
| Epoch boundary | One barrier per pass. The Gramians, early stopping, checkpoints and the digest comparison all use it, and no parcel crosses it | A per-stripe cut saves the pipeline's drain, but only for an objective without a reduction, and both objectives now have one |
| Where the schedule's state lives | In the `PassSpec` that workers hold. A new leader asks a worker for it, or has the previous pass reported again | etcd: 130 KB per epoch at rank 128, and several MB at rank 1024 or with sampled user rows |
| First standbys | Built by the repair path, so that path runs in every job | Sending each rating to three workers during the shuffle: the same bytes, and a second path |
| A failure during ingest | A new attempt | Resuming the shuffle: every round would need retention and replay, to save part of the shortest phase |
| Restart from a checkpoint | Ingest again and match rows by id, as a warm start does. It works on any number of workers | Writing ratings to three disks in every job. The price of our choice: if the input has changed, the job fails although a checkpoint exists |
| Message loss | The transport resumes streams across connections | Retries in each of four protocols |
| Column slices | None: a segment has several stripes, so one column is sent while others train | Slices help only when a segment is one stripe |

**Wrong guesses.** The destructor of a run released the workers, which lost their state when a
leader was deposed between a job's end and its commit. Unreachable replicas were dropped one by one
during a partition, which turned a pause into repairs. The simulator found both
([simulation.md](simulation.md)).
