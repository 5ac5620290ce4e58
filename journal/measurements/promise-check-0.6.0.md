# The independent check of release 0.6.0

A language model that had written none of the code checked [the promises](../../docs/promises.md) on real processes. No person has repeated it. [Earlier checks](promise-check.md) have the same form.
Everything ran on six CPUs of a shared machine, whose load average was 55 to 350, so no time here is a benchmark.

**No history broke a promise.** There were two findings, and both are fixed.

| Finding | Before | After the fix, by the same script |
|---|---|---|
| [The default five epochs did not train a regional market](../bugs/model/five-epochs-lose-markets.md) | 8% own tracks in its top 10, against 92.5% in 0.5.0 | 92.7% |
| A snapshot that was malformed before its digests were computed was rejected, but loaded again by every attempt and every later job | 10 of 20 such jobs failed, and their retries too | 0 of 8 failed; 4 ingested again without the cache |

## Method

Builds: A is `70e3810a`. B is `e51d7fe7`, with the changes to restoration, worker speeds, the catalog's format, the first replication and the snapshots of visits. C is `a44e9cb6`, with both fixes above.

**Nights.** A throwaway driver gave five meta nodes and each worker a network namespace, dropped packets with `nft`, and capped links with `tc`. The election timeout was 1,500 ms.
Each night moved a window over Parquet day partitions with text ids (12,000 users, 700,000 plays), with `--warm-start`, `--refit`, groups, the gate and `--keep-versions 2`.
A reader listed and exported versions throughout. Faults were aimed at ingest, an epoch or the commit, and some lasted until the job had ended. One night in 12 had a threshold that the gate must refuse.

| Build | Workers | Faults | Nights | Jobs | Failed or filled nodes | Reads |
|---|---|---|---|---|---|---|
| A | 12 in 3 racks | Two failures; 6 lost racks; cut-off minorities; SIGTERM to half of the workers; 2 power cuts; 19 damaged caches; 8 suspensions | 45 | 56 | 124 | 606 |
| A | 10 | SIGTERM to half of the workers, which then lose their disks, while the leader is cut off from most or all others | 14 | 14 | 107 | 206 |
| A | 8 | Disks that fill up during the night, some with a further failure | 34 | 34 | 163 | 400 |
| A | 16 | Links of 24 Mbit/s, with two failures, suspensions and SIGTERM | 7 | 13 | 16 | 174 |
| B | 8 | Crashes, restarts and broken links in ingest and the first replication | 15 | 15 | 35 | 188 |
| C | 9 | Two adjacent failures, their repair, and two more in the same job | 4 | 4 | 8 | 54 |
| C | 12 | Links of 80 Mbit/s, with two failures in an epoch | 8 | 8 | 12 | 122 |
| C | 3 | As on build B | 6 | 6 | 12 | 98 |

A failure is SIGKILL with an intact, empty or old disk, SIGTERM, a pause, a machine that vanishes, a broken link, or a full, inbound or outbound partition.
A cache had a flipped bit, or a file that was truncated, zeroed, extended, deleted, stale, swapped or copied from another worker. The first two nights of each run had no fault.

**`bench/promise_check.py`** now also sends SIGTERM.

| Build, seed | Workers | Faults | Client operations (unavailable) | Jobs, all committed | With visits | Violations |
|---|---|---|---|---|---|---|
| A, 601 | 11 | 20 | 2,745 (1) | 33 | 14 | 0 |
| B, 602 | 10, two per host | 14, of which 7 SIGTERM | 2,136 (31) | 32 | 16 | 0 |
| The release's code, 701 | 10 | 44, of which 4 SIGTERM | 3,573 (0) | 55 | 21 | 0 |
| The same, 702 | 10, two per host | 33, of which 4 SIGTERM | 2,802 (18) | 45 | 21 | 0 |

In seed 602, all links stalled at once for about three minutes, and leaders resigned in turn. The proxy's thread was runnable and got 5% of a CPU. The cluster continued by itself after that thread's priority was raised.
A second such tester ran the last two rows. In seed 702 the recovery from killing all nodes took 123 s, with nine resignations, at a load average near 275. Connections between all nodes failed meanwhile, as in 602, but the cause was not confirmed.

## Results of the nights

| Promise | Check | Evaluations, none violated |
|---|---|---|
| P1 | A repeated request id gives one job, which ends within 300 s and keeps its final state. It commits unless the gate must refuse it | 150 jobs, of which 9 were refused |
| P2 | An export equals the files of `dsgd train`. A list has only committed digests. No read is older than a version that was seen before it started | 924 exports, all successful; 921 lists, and 3 that timed out after 3 s |
| P3 | The ledger has every block once in each epoch. Traces have one owner per segment, and one trainer per part of a column | 150 jobs |
| P4 | No pass runs in two attempts, also across a suspension. At most one sub-epoch is repeated, by the status and by the traces | 135 jobs |
| P4 | The new version exports right after its commit, in some nights before the failures have ended. After the recovery each shard is on three disks, and in three racks where there were racks | 124 exports; 257 counts of a version |
| P5 | A cut-off meta node accepts no job and lists no version. A cut-off worker trains nothing after its lease | 40 requests; 16 checks of traces |
| P6 | The digest and metrics equal those of `dsgd train`, along the whole chain of warm starts | 124 nights; 17 jobs of higher priority |
| P7 | The epochs of a night without faults send under 100 KB on the channels `ingest` and `repair` | 18 nights |

The comparison of `model.json` leaves out `previous_version_ndcg_at_10` and the file's checksum, since `dsgd train` has no gate. The limit on repeated work was not applied to power cuts, or to SIGTERM beside a cut-off leader.

## Recent changes

| Change | Result |
|---|---|
| Two stages of eviction | With room for the version only after the segments, the snapshots stayed and the next night reused them. With less, all 8 workers evicted both, and the next night read every day. Every digest was right |
| No handover while the leader is cut off | All 60 workers exited with code 0 before their grace period ended, after the leader had resigned. No version was lost |
| The checkpoints' clock | After an ingest of 55 s, with an interval of 4 s, the first shard appeared 3.6 s after the job was seen training. Three power cuts, each with two lost disks, lost at most 3.7 s |
| Deferred repairs | **Barely reached.** One job committed with three under-replicated segments. Its digest and its export were right |
| Restoration | With five or all eight workers away, also with a new leader or repeated restarts, the version exported from its publication and kept its known items. It gave them up only after the disks were lost |
| Catalog format 2 | A request id of 0.5.0 returned its job after the upgrade. Release 0.5.0 then got no leader and deleted no blob, and 0.6.0 promoted its candidate afterwards |

**Not explained.** On links of 24 Mbit/s that dropped packets, a pass with a crash and a one-way partition took 81 s instead of about 3 s. Healthy workers missed heartbeats, senders dialed again and again,
and the leader logged nothing for 28 s. The job repeated no work and had the right digest.

**Not promised.** Bytes that are wrong before a snapshot's digest is computed, as after a memory error, can pass the validation: 7 of 28 such nights committed another model without a warning. No node crashed.

## The reproduction scripts of earlier testers

All 159 ran on build A, with an added `dsgd cluster create` where their shared code lacked it. `workers_double` started with 10 workers instead of 20. 134 passed, one showed the market's bug, and 24 are outdated.

| Script | Its last lines | With the script updated | The project's test |
|---|---|---|---|
| `core_start_loses_small_market` | **The bug above** | | `test_regional_market.py` |
| `future_rows_erase_log`, `one_held_out_code_blinds_gate`, `outlier_codes_blind_gate`, `outlier_codes_trained_silently`, `warm_start_rotation_not_closest` | Replacing an output needs `--overwrite` | Pass | |
| `retry_in_order_leaves_old_model` | The same | Passes | `test_retries_in_order_end_with_the_newest_model` |
| `retention_deletes_user_tables`, `s3_unfinished_copy_counts_as_published` | `--keep-versions 1` needs `--overwrite` | Pass | |
| `s3_delayed_copy_moves_latest_back` | The same | Fails, since its proxy ignores the copy's condition | `test_a_slow_copy_does_not_move_latest_back` |
| `gate_warning_changes_model_json` | Needs `--overwrite` | The gate refuses the second job: the refitted version has trained on every validation row | `test_a_gate_warning_is_not_part_of_the_model` |
| `warm_start_leaks_validation` | The same | The same refusal, after a warning that the rows were not continued | `test_a_warm_start_continues_only_without_the_validation_rows` |
| `recorded_metric_of_other_fraction` | The same | The worse model is refused. The equal one gets that refusal too | `test_a_larger_fraction_does_not_hide_a_regression` |
| `history_check` | Needs `--overwrite`, and compares `reused_partition_count` | That refusal twice, and no other violation in 17,065 evaluations | `test_a_version_that_trained_on_all_validation_rows_cannot_be_compared` |
| `fault_sweep` | Compares `reused_partition_count` | Passes | |
| `isolated_worker_blocks_commit` | Needs `cluster create` | Passes | |
| `full_disk_top_k_ignores_delete` | Two versions no longer fit into its 115 MiB | Passes with 130 MiB | `FullDiskTest.DeletingAVersionUnblocksTheKnownItems` |
| `slow_syncs_block_cluster` | No job is accepted at the default election timeout | Passes with 5,000 ms | `test_three_slow_meta_disks_work_with_a_longer_election_timeout` |
| `single_member_answer_trusted` | The damaged node does not become the leader | Passes without that assertion | `test_a_leader_that_reaches_only_its_own_damaged_member_resigns` |
| `foreign_meta_disk_erases_cluster` | The cluster refuses to start, beyond the script's timeout | Passes: no blob is lost | `test_a_disk_of_another_cluster_replaces_nothing_and_is_not_replaced` |
| `import_accepts_damaged_old_model` | The intact old model is refused too | Passes | `test_a_directory_without_checksums_is_read_only_on_request` |
| `forced_recovery_picks_stale_seed` | Both versions exist, but the second has a time as its number | | `test_forced_recovery_ignores_a_seed_that_never_ran` |
| `replaced_credentials_rename_workers` | It follows a procedure that was deleted | | `test_replacing_the_credentials_keeps_every_node_with_its_data` |
| `s3_delayed_request_changes_export` | No part is deleted, so there is no request to delay | | `test_delayed_requests_do_not_change_a_complete_export` |
| `literal_version_placeholder` | The export is refused. It also expects a transfer's `location` without `{version}` | | `test_only_a_publication_takes_the_version_placeholder` |

## Changed tests

The verdicts are from reading the changes, on build A.

| Change | Verdict |
|---|---|
| `bench/promise_check.py` counts jobs with visits | As strict: it only adds two counters |
| `AReplacementMergesMoreRowsThanItMayRetain` retains 600,000 bytes instead of 1,000,000 | As strict: a lower limit, with the same assertions |
| `Candidates` has the seeds 0 to 55 | As strict: it keeps every earlier seed |
| `HoldsNothingOfExpiredDays` runs one more night | Weaker: it measured the rows only after that night, so expired rows could stay for one job |
| `TraceChecker::CheckRestart` exempts a suspended job whose checkpoint is unavailable | Weaker: a checkpoint that was on no disk counted, even without any failure |
| `FailureTracker` keeps disk failures while a job is suspended | Slightly weaker: it allows fewer faults, and a lost version earlier |

The last three have since been made strict. A second reading confirmed that: a lost checkpoint now needs three failed disks, and a new check refuses a resumption from an older one.

The second tester reviewed three later changes. The ranges of seeds that now run four at a time are as strict, and `test_regional_market.py` is stricter.
`test_two_workers_die` had compared sub-epochs, which are rounded up, with blocks, and failed when half a block was lost. Its new assertion accepts only that further case.

## Not tested

Several machines, more than 20 workers, and nights of over 700,000 plays. Nights on S3 under faults, lost unsynced writes, and clock skew. Faults during an upgrade.
A suspended job whose input changes. The new plan of speeds was only exercised by the nights above. The earlier testers' scripts were not repeated on B or C, except the market's.
