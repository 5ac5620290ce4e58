# A refused model is a candidate

**Problem.** A job that failed the quality gate discarded its model. An operator who judged the alarm false had to train again with the gate turned off, which took the
night's time again and also turned off the checks that were right. So each false alarm became an exception in the gate's code. TFX keeps an unblessed model and lets a person decide.

| Option | Result |
|---|---|
| Commit a `held` version, which readers skip | Every reader of "the newest version" needs the exception, also programs that list versions. Releasing it after a later version would put an old number in service, or need a second number |
| Keep the job's last checkpoint, and resume the job on request | A promotion would take a refit's time, need the input or the stored segments, and could fail. The job would have two final states |
| Publish the refused model to a side location, and `model import` it | It needs a location, loses the known items and the trained pairs, and the next night's paired check would be skipped |
| **Finish the job, and store its manifest without a number** | Promotion is one catalog transaction. A refused job costs as much as a committed one |

Only the last was built.

## Decisions

- **The run does not act on the verdict.** It trains, refits and saves as without a gate, and hands the refusal to the queue with the shards. So the digest is that of an ungated job by
  construction, and a failed check of the input needs no path of its own. The cost is that such a job reports its failure at its end; `checks` in the status shows it after the ingest, and `job cancel` stops it.
- **One candidate per model, under `catalog/candidates/MODEL`.** A newer one overwrites the key. Any new version, also a rollback or an import, deletes it in the same transaction, so a
  promotion can never put an older model on top of a later decision. There is no timeout: the bound is one model's size per name.
- **The blobs have a version's reference** in the blob directory, so repair, drains, handovers and failovers needed no code. A backup copies every key. A candidate has no publication, so it cannot be restored
  from one; `cluster status` names one that has lost a shard.
- **The job id is the request id.** The promotion's transaction adds the version and its publication, deletes the candidate and writes the number into the job's summary. A repetition finds the number
  there, or in the version if the job is forgotten. If both are gone it is an error, never a second version. Expiry is not stored: it is the absence of the record.
- **The job stays failed** (P1), with `version` null. The alert and `dsgd_model_last_job_failed` end with the promotion, since the operator has then handled it.
- **A promotion resets the level of `metric_drop`.** With the older versions in the median, an accepted lasting drop would be refused for three more nights.
- **A running job pins its warm start and baseline.** It relied on no other job applying retention meanwhile, which a promotion with `--keep-versions` breaks. Refusing the promotion until the job ends
  would block it for hours, and postponing the retention would differ from what the job would have done.
- **A promotion does not restart a running job,** which keeps the baseline that it started with, as after a rollback. A queued job takes the promoted version.

## A wrong guess

The first simulation promoted within 1.5 s and counted the durable copies of each shard. It passed although a planted bug referenced no shard of a candidate: unreferenced blobs are deleted
after 3 s, and a removal is not synced, so the count did not fall. With promotions after up to 20 s, 8 of 48 seeds find that bug. Without the pins, 4 of 16 seeds failed.
