# The etcd supervisor: old and empty disks

## Problem

Members A and B are down; C, D and E acknowledge a write and stop; E returns with an old or empty
disk, together with A and B. etcd elects a leader among them, and the write is gone. An old copy
cannot be told from an intact disk locally. [The design](metadata-design.md) describes the solution.

## Options

Only the chosen combination was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| Always rejoin as a learner | Chosen while a quorum runs. It cannot restart a stopped cluster. |
| Keep the member id if the disk looks current | Rejected: the node may have forgotten a vote or an acknowledgement. |
| Restart from the freshest logs of four reports | Rejected: with D and E both old and C absent, the four reports look like those of an ordinary outage. |
| Restart from the freshest logs of all five reports | Chosen. The price: after an outage, one dead machine needs the operator. |
| Always grow a new cluster from the freshest log | Only the fallback: it needs three joins before it serves, and rewrites the log. |

`--force-recovery` gives up the wait for all five. It is off by default because it can lose a write.

## Measurements

`meta_failover`, five nodes on loopback with almost no data, 40 trials, until all five vote and a
write is acknowledged. The 32-core machine was shared, with a load average of 40 to 90.

| | Median | Worst |
|---|---|---|
| First bootstrap | 0.75 s | 1.46 s |
| One killed node rejoins | 0.73 s | 1.52 s |
| All nodes killed and restarted | 0.95 s | 2.22 s |

Bootstrap first took 2.38 s (worst 4.72 s, 12 trials). A new member asks its peers whether it already
exists, and waits a second for each one that listens but does not serve yet. Starting the member with
the lowest URL 200 ms early removed that.

## What the random crash test found

- A learner never campaigns, so it reports a raft leader for ever. It did not stop for the restart
  round, and the cluster stayed down. A learner now counts as having no leader.
- In 4 of 18 runs, an outage with two wiped disks interrupted a third node's replacement. No write was
  lost, but only two valid members remained and the cluster waited. Hence the fallback to a new
  cluster. `--force-new-cluster` discards entries after the commit index on disk, which lags
  acknowledged writes, so the supervisor first appends a record that commits the whole log.

After these fixes 54 of 54 runs passed. The slowest took 57 s, against about 20 s for most; its log
was not examined. A disk of a removed member is expected to cause such delays, since it is noticed
only when two rounds have timed out.

## Other etcd versions

The supervisor parses etcd's log and appends to it, so it accepts a list of versions and not a minimum. All 50 tests of the
module passed on 3.5.16 without a change to the supervisor, among them a rolling and a simultaneous upgrade from 3.4.16.
3.6 was not tested.

A decoder test of the log found that a damaged record advanced the scanner's checksum. The commit record that is appended
after a torn write then had a wrong checksum. The crash tests had missed it.

## A learner on a slow host

With a load average of 200 on 32 cores, two tests never finished rebuilding a cluster from one member. Its learner counted as a
leaderless minority, and was stopped after 1 s, before etcd had answered. The timeout is now that of an election, 10 s, while any
member has a raft leader.
