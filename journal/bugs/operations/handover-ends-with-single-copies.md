# A leaving worker exited while it held last copies, and made no third ones

**Found by** independent testers (language models). Three of six workers on slow links got SIGTERM, exited after 25 s, and the version was unreadable. One clean exit and two crashes
lost a version too. Half of 62 workers left a fifth of the shards with one copy, which no status showed. On 300 workers a restarting ingest starved the handover.

**Causes.** The default of `shutdown_grace_seconds` guessed the provider's notice. The handover stopped at two copies. Only first copies had an order and a
priority. The shards of a version that a job also read got all their copies at once, with the priority of first ones.

**Fix.** By default only the leader or a signal ends a handover, which has three stages ([design](../../design/handover.md)). Until every version has two staying copies, a job starts no
attempt, pass, slot move or segment copy. `tolerated_failure_count` is the fewest staying copies of a shard or a segment, minus one.
Every `node.json` of format 2 states the old default, so 25 in such a file is read as no limit.

**Cost.** A restart [copies the worker's shards and segments](../../design/handover.md#the-cost-of-a-restart). The first version also waited for a leader without a limit, and a tester found that a shutdown then hung; it now exits after 25 s without one.
A pass or an ingest that is running continues beside the handover: pausing it would look like a broken link to the detectors.

**Result.** On the slow links of the report, a handover needs most of an hour now, and the workers stayed up for the 12 minutes that were watched. At five times that rate they exited after 272 s with the version intact, where 0.6.0 lost it.

**Tests.** `tests/unit/coordinator/handover_order_test.cc`, `tests/simulation/handover_test.cc` and `tests/cluster/test_handover.py`. `OneWorkerLeavesThreeCopiesBehind` replaces the test that a restart
copies nothing. The job of `HalfOfTheWorkersHandOverSegmentsAndACheckpoint` has 80 epochs instead of 60, since in one seed it ended before the third stage did.

**Later.** With half of 64 workers leaving, targets waited for busy senders while other links were idle. [The leader now assigns the senders](../../design/handover.md#half-of-64-workers).
Three simulations had been weakened because Clang's builds drew other random numbers. The cause was one product of two draws in the simulated network, whose operands the compilers evaluate in opposite orders.
GCC and Clang now catch all nine planted bugs at the same seeds, with the same messages.
