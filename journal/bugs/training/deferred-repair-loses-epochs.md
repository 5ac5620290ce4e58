# Two crashes repeat every epoch long after an earlier failure

Admitted in the documents of 0.6.0, and confirmed by a tester (a language model).

**Symptom.** One worker crashed in epoch 3 and returned at once. Two crashes six epochs later restarted the job from epoch 0. `max_sub_epochs_repeated` could also be 0 after a lost sub-epoch.

**Cause.** A segment with two replicas got no third while less than eight join times of training remained, which at the target is the whole night.
The count came only from survivors, which do not know the last blocks of a worker that has died.

**Fix.** Every repair starts at once; [the design](../../design/late-repairs.md#repairs-start-at-once) has the rules and their cost.
The coordinator counts one sub-epoch when it removes a failed member in a pass of the ring or an item epoch. That is an upper bound: the lag rule and the windows allow no more.

On 9 real workers with links of 3 MB/s, one was killed after epoch 1 and its two neighbours after epoch 11. The earlier code restarted and repeated 179 sub-epochs; now the job reports 1, with the same digest.

**Tests.** `RepairCost.TwoCrashesLongAfterAnEarlierOneRepeatNoEpoch`, and two tests beside it that hold the snapshots. In every seed, `TraceChecker` now requires the count to be at least what the trace shows.
