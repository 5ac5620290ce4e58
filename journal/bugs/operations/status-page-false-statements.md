# The status page made twelve wrong or misleading statements

Found by an independent tester, a language model, in Chromium.

| Statement | Cause | Now |
|---|---|---|
| A finish in 4 minutes instead of 20 s, after a pause of 30 s | The rate included the stall | `TrainingWindow` keeps the epochs since the job last waited or changed its leader. A median of epochs was rejected, since those of plays alternate in length |
| A finish in 0.85 s for 100 epochs | It was the duration of the previous job, of 6 epochs | That job must have the same `options_digest` |
| Lasting alerts for cancelled or deleted models | Only a later job ended one | A cancellation or deletion that leaves no version dismisses the failures, also in the metric |
| "queued, running" | Position 0 was called running | "waiting", with the reason |
| A restarted worker waits least | Its counter restarts | Each worker's share of its own time |
| "Last job: failed" after a promotion | The job's state | "promoted" |
| A candidate without a shard is "available" | Only its record was checked | "unavailable", without a command |
| "succeeded" and "failed" for one path | Only one of them had a top-k | Each names its top-k |
| "succeeded, version 3" beside version 4 | | "version 4 is not published" |
| A deleted promotion has its job's end as its time | Only the catalog had the time | No time |
| "Validated users 0" during training | | Empty |
| JSON, or an empty model, for a wrong query | | A page with the error |

**Cost.** After a wait or an election, there is no estimate until a whole epoch has followed. A pause that gives no `waiting_reason` still counts as training.

**Tests.** `StatusPageTest`, `PromotionPageTest` and `test_status_statements.py`.
