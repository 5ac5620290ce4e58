# A second outage after a skipped disk blamed the healthy seed

An independent tester (a language model) found it by reading the [fix for a damaged seed](no-leader-with-intact-disks.md), and a test confirmed it.
A round skipped the longest log, whose database was damaged. If all nodes stopped again before three had joined the new cluster, they waited and told the
operator to discard the healthy seed.

**Cause.** The seed recorded the end of its own log as the point of the fork. The skipped, longer log then looked as if the old generation had continued.

**Fix.** The seed records the end of the longest log of its generation in the round. A generation that really continues elects a raft leader first, so
its log is still later.

**Cost.** None beyond that of skipping the disk, whose directory is kept as `etcd.discarded.NUMBER/`.

**Test.** `test_a_second_outage_after_a_skipped_disk_needs_no_operator`.
