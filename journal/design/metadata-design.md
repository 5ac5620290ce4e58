# Design of the metadata: etcd, leadership and recovery

Jobs, placements and version manifests live in etcd. Each meta node runs one etcd member as a child
process and one coordinator, and one coordinator leads. Use an odd number of meta nodes: five
tolerate two failures, three tolerate one, and one tolerates none. Both etcd ports require a
certificate from the cluster's authority. The disks of meta nodes must finish a sync well within
etcd's election timeout of 500 ms.

## What happens after a failure

With five meta nodes:

| Event | Result |
|---|---|
| The leader crashes, pauses or is cut off | Another node leads after about 1 s. |
| One or two nodes are down | The cluster keeps working. |
| A node returns with an intact, old or empty disk | It copies the data from the others, and then votes again. |
| Three or more nodes restart, as after a power loss | The cluster resumes once **all five** are up. Two disks may be old or empty. |
| Three or more restart and one stays away, or three disks are lost | The nodes wait and log why. See [forced recovery](../../docs/troubleshooting.md#forced-recovery). |

A node logs each change of state as `etcd member NAME: ...`. Until it votes, it counts as failed and
`cluster status` shows it as `joining`, so wait for `live` between the steps of a rolling restart.

etcd's errors are in `etcd.log`, beside its data directory `etcd/`. [The other directories](../../docs/operations.md#the-etcd-directories)
are those that it replaces.

## Leadership

The keys are under `/dsgd/CLUSTER_ID/`:

| Key | Content |
|---|---|
| `leader` | The leader's name. Its revision is the **term**. |
| `heartbeat` | Rewritten by the leader every 150 ms, on a thread that does nothing else. |
| `sequence` | The number of transactions that the term has committed. |
| `key_digest` | A digest of the keys under `data/`, which [shows a missing record](../bugs/metadata/missing-meta-record.md). |
| `data/...` | The coordinator's records, in checksummed chunks of 16 KiB, because etcd's gateway returns at most 4 MiB. |

A follower that sees `heartbeat` unchanged for 1 s replaces the leader with a compare-and-swap. A
leader that gets no heartbeat acknowledged for 2 s steps down, as does one whose coordinator hangs for 30 s.
Each term beyond the fourth within
30 s doubles both timeouts, up to eight times their length, so an overloaded cluster settles.

Safety does not depend on these timeouts. Every transaction compares the term, and every write also
compares and increments `sequence`. So a deposed leader can neither write nor confirm a read, and a
request that is retried or delayed applies at most once and in order. The client relies on that: it
sends a request that is unanswered after 150 ms, or four times the recent latency if that is longer, to the
next member too.

## Catching up before voting

etcd lets a member with an old or empty disk vote, which loses acknowledged writes. The supervisor
therefore trusts no disk after its member has stopped, and starts it in one of two ways. The rules
are the pure functions in `src/meta/supervisor_policy.h`.

**Replacement**, if a quorum is running. The leader's node removes the stopped member and adds a
learner with a new id, which starts from an empty directory and is promoted once it has caught up.
A voter is removed only while there are five. Four voters also have a quorum of three, so
every acknowledged write reaches three disks.
The old directory [stays valid](../bugs/metadata/meta-logs-discarded.md) until the new one has caught up and its checksums match.
Stopped nodes are admitted in round-robin order, and each removal [is recorded first](../bugs/metadata/overlapping-member-removals.md).

**Restart round**, otherwise. Once all nodes are in contact, they stop their members and exchange the
last (term, index) of their raft logs. Each stop draws a random nonce, and the nodes act only after
all have reported the same five nonces, so they act on the same logs. At most two of a write's
three copies are gone, so the most up-to-date log has every acknowledged write.

- If no disk has any history, the nodes bootstrap a cluster. Nothing else ever does.
- Normally the nodes with that log start, together with at most two others. Every quorum then
  includes that log. The remaining nodes are replaced.
- If those disks form no quorum, because the outage interrupted a replacement, one node starts a new
  cluster from that whole log, and the others join it. No coordinator serves until it has four voters.
- The same happens if the round [is forced](../bugs/metadata/forced-recovery-stale-seed.md), or [skips a disk](../bugs/metadata/no-leader-with-intact-disks.md) from which etcd cannot start.
- Disks [of different clusters](../bugs/metadata/foreign-meta-disk.md) form no round.

## Damaged databases

etcd's database file has no checksums, so [each chunk has one](../bugs/metadata/damaged-meta-record.md). With three or more endpoints, the
leader also reads each page from several members and uses an undamaged one on which two agree. It resigns if that
takes more than 5 s after the first answer, unless the cluster has a single voter.

A new leader also checks each manifest's shard list against the model's digest, and deletes no unreferenced blob
while a damaged manifest exists.

Each disk also records which incarnation of the etcd cluster it belongs to, without a checksum. If fewer than a quorum
claim the newest but another disk has a newer log, a restart round waits and names the nodes.

## Database size

etcd compacts all but the last 1,000 revisions every five minutes and reuses the freed pages. A
member is defragmented when its file exceeds 1 GiB and is three quarters free. There is [no quota](../bugs/metadata/etcd-quota-blocks-election.md).
