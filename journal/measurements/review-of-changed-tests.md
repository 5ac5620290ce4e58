# Review of changed tests

An independent reviewer (a language model) read every change to an existing test from 15398afa to 9ff74826. "Passes" means that the earlier or stricter form was run on 30893e21, or on ded38b3d with real processes. The stricter checkers ran on the default seeds and the tests of repairs, late replicas and item epochs.

| Change | Verdict |
|---|---|
| `IngestContinuesWithoutAWorkerInACrashLoop` | **Weaker:** the expected failure had a deadline of 60 s, and it allows 5 minutes. Restore `deadline_seconds = 60` for six workers. That passes, in about 14 s |
| `BlockedWorkerDetectorTest.KeepsTheLastWorkers` is deleted | **Weaker:** the rule moved to `WorkerMonitor::SelectBlockingWorkers`, and the test did not. Restore: if both of two workers are blocked for 90 s, neither is excluded |
| `CheckEndedPasses` lets an item epoch end early | **Weaker:** only joiners may be late, but it accepts any replica. Require that every `IN_SYNC` member has finished an item epoch that ends. That passes |
| `CheckSnapshotLag` uses `last_uncommitted_pass` | **Weaker:** it checks nothing if the coordinator omits that field. Require `next_pass() - 1` there in a new generation with uncommitted passes. That passes |
| `test_wrong_rows_of_one_country_on_the_newest_day` accepts `unknown_rows:JP` | Justified for plays. **Weaker** for ratings, whose ids are intact: restore the set of two checks. That passes |
| The expected failures of an album, a long hit, rank 1024 and a final 0x1A have other workloads | As strict: the first three originals pass, and the fourth list is refused with its line |
| The other expected failures are inverted and moved | As strict |
| `test_two_workers_die` and `TraceChecker` accept a reported sub-epoch that was not repeated | Justified: P4 now says that `max_sub_epochs_repeated` "bounds" the repeats, not that it reports them. Both gained a lower bound, and the limit is still 1 |
| `RepairCost.*`; `AnEarlierLeadersFastClockDefersNoRepair` is deleted | Justified: no repair is deferred |
| `RingOrderTest` runs one more night, twice | Justified: `kMoveCost` doubled |
| `ACopyYieldsItsSpaceBeforeTheOwnSnapshot` has a larger copy | Justified: a copy may take three quarters of the space |
| The estimate at rank 1024 must exceed 241 MiB, not 446 | Justified: the peak fell, and an upper bound is new |
| The gate's history may have 340 KB, not 240; `rating_scale` is `newest_rows` | Justified: five more numbers per group, and a merged check |
| An open list ignores appended lines | Justified: deliberate, and edits and truncation are still detected |
| A job waits for a removed worker until `initial_worker_count` is lowered | Justified: the earlier test asserted the bug |
| `test_holder_of_the_core_dies_with_another_node` accepts the dead owner in the ledger | As strict: the traces must show that a survivor trained the core, and the earlier assertion stays with `--audit-fraction 1` |
| `test_shards_do_not_take_the_disk_space_that_etcd_needs` expects a warning, not a fault | Justified: a full meta node now stays live, and it must still hold no shard |
| `TheNewestVersionStaysUntilTheCommit` has another workload; Ctrl-Z is ignored, not refused | Justified: the earlier inputs have new tests of the changed behavior |
| The alert's text is no longer compared | Stricter: promtool evaluates it, and CI installs promtool |
| `test_all_replicas_of_a_segment_pause`, reserved ports, a fuller disk for spills, early blocks, small workers, renamed items, retained shards, trends, repeated publications | As strict or stricter |

## Earlier changes

| Change | Verdict |
|---|---|
| `StopsBeforeAnOverallLoss`, from 3% to 4% | **Weaker:** the rule accepts a loss of 2% (before, 1%). Restore -0.03 in `AcceptsNoLargeLossForNewItems`. By the constants, that passes |
| The simulation accepts a refusal for too few users (e7aee1ca) | **Weaker:** it checks the count, but not that it is small. Require that it is at most `kMaxEmptyDayShare` of the usual count in the error, unless the reference has no metric |
| Repeated blocks of user epochs are counted per process (456d6151) | Justified: the earlier count took a late replica's first run for a repeat. Only the simulation sees a repeat by another worker |
| Fifty items must reach .99 of popularity, not .995 (394e66d7) | Justified in part: a seed of 0.5.0 missed .995 too. But all five seeds now do, so the model lost about 0.1%. The lowest has .9930, so .992 would do |
| Flags and an option replaced expected failures (2e2191e7, 60188bc6) | Justified for the three flags: the default now refuses, and that is tested. **Weaker** for slow meta disks: the default still blocks, and no test shows it. Restore `test_three_meta_nodes_with_slow_syncs_accept_a_write` as an expected failure. The test of old meta directories was not reviewed |
| `test_two_workers_die` rounds up (e680f4c6) | Justified: it had mixed units |
| The skewed job's memory (ab3e6ef5), and the guest's rows (50b47df3) | Justified: ingest now spills. The kernel's peak is still checked without spilling |
| The leader's delay (2604f5e4), and a further cut link (21aba91b) | As strict: the delay covers all meta nodes until the job has ended, and the cut ensures the intended loss |
| An error's waiting reason (5baec9e4), and cut-off recipients (4b885bb0) | Justified: one exact suffix, and nodes that the leader cannot reach |
| 24 outdated reproduction scripts | Justified by their recorded causes, but not rerun. The one that still fails simulates a server that is now refused |
| Copies in visits, from 1.1 to 1.15 (bb592a48) | Justified: a deliberate second copy, whose cost is recorded |
| `UsersSurviveTheirPlanes` (21a3e655) | As strict: only the new 4-bit planes have 16 times the tolerance |
| The retimed second loss in `AReplacementMergesMoreRowsThanItMayRetain` (f6a95f70) | Justified: the assertions are unchanged. With the earlier timing all eight second losses recover, so none reaches the refusal that the test requires |
| A split's size (fc0fd811) | Justified: the bound is one location, and the bug would repeat several |

## What was restored

Every check that is marked as weaker above is restored, with two exceptions: the simulation's bound on a refusal for too few users, and the expected failure for slow meta disks.
