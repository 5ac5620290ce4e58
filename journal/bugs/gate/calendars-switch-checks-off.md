# Ordinary calendars switched the gate's checks off

**Found by** two independent testers (language models).

**How it showed.** After a skipped night, or the promotion of one, a log whose ids were all exchanged committed. With `--keep-versions 2`, NDCG halved over 11 nights. Exchanged ids that were refused twice passed on the third night.
A rerun of a night of 13 days ago replaced the newest version. If the holders of a version's trained pairs were away for a minute, `regression` was skipped.

**Cause.** The baseline was whichever versions were kept and had the job's number of held-out days, and a check without one was skipped.

**Fix.** A model has one stored [history](../../design/quality-gate.md#a-history-per-model) of 7 days, in figures that do not depend on the holdout's length. `newest_rows` applies at any age, to both kinds of holdout and to groups.
`window_end` refuses an older window. A job waits up to 15 minutes for dead holders of the trained pairs, and then fails with a candidate.

**Cost.** A record of about 1 KB per model, and at most 240 KB with 256 groups, which each job's start rewrites. A backfill needs `model promote`, or its own model.

**Tests.** `test_gate_history.py`, and `RestorationTest.TheGateWaitsForADeadHolderOfTheTrainedPairs` and `TheGateKeepsACandidateIfOnlyTheTrainedPairsAreLost`.
