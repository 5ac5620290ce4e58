# Every worker held the token that deletes versions

**Found by** the project's own review (a language model). Each worker's `node.json`, the shared one of spot machines included, had the API token, and every download sent it to a worker.

**Cause.** One token guarded the API and the workers' download routes.

**Fix.** A worker has only the read token and a download token, both one-way functions of the API token. The CLI presents the download token to holders, and the API token only to a server whose
certificate passes `meta_ca_pem`, which excludes workers'. A worker still accepts the API token, by deriving the download token from it, so other programs keep working.
An older worker's file is accepted with a warning: its token has been exposed, so only `cluster replace-credentials` removes the risk.

**What remains.** A worker's key admits it to the peer protocol, where it can relay forged orders or report copies that it lacks, and so destroy shards. Signed orders were considered and would not suffice:
a shared certificate can join as three workers, receive all copies of a shard and drop them. Obeying deletions only from meta nodes would not suffice either, since the leader
itself deletes copies as surplus once others are reported: `FalseCopyReportTest`, an expected failure, loses two of three that way. A proof of possession would not stop a holder that drops its copy afterwards.
A fix needs an identity for each machine and a limit on what unknown machines hold, which spot workers with a shared certificate rule out. The catalog is out of the key's reach, and a publication restores the shards.

**Tests.** In `tests/cluster/test_access_boundaries.py`: `test_a_worker_holds_no_token_that_changes_the_catalog` and the two after it.
