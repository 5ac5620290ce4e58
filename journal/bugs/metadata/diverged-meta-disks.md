# Disks of two histories of one backup formed one etcd cluster

Found by an independent tester (a language model). A backup was restored and started, and the newer directories were then put back
on four of five nodes. All five voted with different databases, and leaders deposed each other without end.

**Cause.** Both histories had the same cluster id, generation and raft terms, so raft took different entries for equal.

**Fix.** Each directory stores its last 64 restart rounds, each with an id and the position of that round's most up-to-date log.
Learners inherit the list. A log that is committed beyond a restart without having its id is of another history, and the round waits and
names both sides. If such a disk joins a running cluster, it is kept as `etcd.discarded.GENERATION`.

An independent tester showed that the first version also waited for one old disk with uncommitted entries, and for one flipped
bit in the list. Only committed entries count now, and a list with a wrong checksum is ignored (`IgnoresADamagedRestartHistory`).

**Cost.** No leader until the operator has chosen a history.

**Tests.** `test_disks_of_two_histories_of_one_backup_form_no_cluster` and
`PlanRestartTest.WaitsOnlyForALogThatContinuesBeyondARestartThatItLacks`.
