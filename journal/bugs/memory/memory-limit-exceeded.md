# Workers used up to twice their memory limit

**Found by** an independent tester (a language model), who sampled the workers' private memory. With the default limit, each case is an OOM kill.

| Case (single runs, MiB) | Before: limit, peak | After: limit, peak |
|---|---|---|
| `--grid-size 1`, at the lowest limit that admits the job | 709, 983 | 1052, 978 |
| One user has half of 30M plays, and the job is refused | 500, 926 to 971 | 500, 541 |
| Five of nine workers return after a power cut | 485, 735 | 485, 433 |

## Causes

- Ingest compared only estimates with the limit. They assume even stripes, and lacked the sorted copy of a block, which is all ratings in the first case.
  In the second, the peak came from compacting the large user's log while rows still arrived, not from the later rounds as first guessed.
- The coordinator checked memory only at admission. A restart or repair gave every segment three replicas, however few workers remained, and a replica
  also holds a checkpoint's rows during its first pass.

## Fix

Memory is checked where it is taken.

- Each large allocation of ingest is first compared with the process's measured private memory (`ingest/memory_guard.h`). Without room, the worker returns
  free pages, drops the bundles that it keeps for replacements, waits about 1 s, and refuses the job. The estimate includes the block's copy.
- Loading and placement give a worker no more replicas than its own limit holds, counting a checkpoint's rows until the first pass has ended. If the stored
  segments do not fit even once, the job ingests again or waits for workers. A cluster's only worker starts from epoch 0 if the checkpoint does not fit.
- `dsgd train --warm-start` had the same fault: its estimate now includes the model that it holds, and ingest returns its free pages before training.

## Costs and limits

- The enforced amount is the limit plus 32 MiB for the process, and at least 256 MiB. Small allocations and network buffers count at the next measurement.
- Training is bounded by its estimate, not by measurement.
- Near the limit, segments have fewer replicas during the first pass after a restart, and while more than two workers are missing. Crashes can then cost
  the work since the checkpoint. A drain for which the others lack memory waits for the job's end.
- One thread now touches the pages of a growing dictionary. The cost in speed was not measured.

**Tests:** `tests/cluster/test_memory_limit.py`, the warm start in `test_train_command.py`, and the tests of capacities in `tests/unit/coordinator/placement_policy_test.cc`.
