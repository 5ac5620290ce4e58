# Runs at the limits

**Questions.** Does the brief's test work on 1,000 nodes, under faults? Does the manual's whole command work on separate machines and S3? What survives a power loss and wrong clocks?
One machine lacks the memory for the first two, and cannot lose power or have several clocks. [The largest night](where-the-time-goes.md#the-night-of-750m-users) has its own page.

All machines are virtual, on shared hosts, and vary by 2x. **Each time is one run.**

## 2B ratings on 1,000 workers

Commit 15398afa. 25 machines of 8 cores ran 40 workers each, with one thread and a limit of 1.4 GB, and one more ran five meta nodes. `synthetic:ratings=2000000000` with its test split, at the defaults: rank 128, five epochs and 416 training workers.
The workers of the one machine that we sampled peaked at 406 MB.

| Job | Faults during training | Seconds | Repeated sub-epochs | Result |
|---|---|---|---|---|
| Plays | None | 45 | 0 | NDCG@10 .0736 |
| Plays | Two crashes at once, a pause of 30 s, and two more crashes | 44 | 0, which this commit could understate | The same digest |
| Plays | SIGTERM to the 440 workers of 11 machines | 85 | 0 | The same digest. They had left after 18 to 24 s, and all five versions had three copies afterwards |
| Ratings | None | 59 | 0 | RMSE .559, at a noise of .5 |
| Ratings | Two crashes at once, a pause of 30 s, and the 40 workers of one machine killed | 56 | 1 | The same digest |

## The manual's command

Commit 15398afa. Eight workers of 8 cores, five meta nodes, and SeaweedFS on eight more machines. The log has 2.9B events of 16M users in 30 days of Parquet, about 70 GB.
The job is the manual's without `--with-ratings`, with 16 markets, 1M excluded users, licences for two markets, 20,000 withdrawn items, and a top 20 for every user. All lists and the publication are on S3.

| Step | Seconds | |
|---|---|---|
| First night: commit; published | 45; 94 | 977M pairs, 15.0M users, 1.7M items |
| Second night | 22; 64 | One day was read |
| Export of 8.8 GB | 10 | The client peaks at 285 MiB |
| Refresh with the next day, from S3 | 33 | 9.4M users, 5 GB of memory |
| Export after all workers had lost their disks | 32 | The version was restored first, and the files are equal |
| Third night, without a cache | 51; 106 | The gate compared with the restored version. Workers peaked at 7.6 GB |

We read the second publication whole: it has no excluded user, one list of 20 for every user, no withdrawn item and no unlicensed one.
The gate skipped `newest_rows` for 11 of the 16 markets, although each has over 100,000 users.

## Power loss and clocks

Commits cb2fe316 and 8d12c335. A power loss drops all unsynced writes. A client repeats a job of 400,000 ratings at rank 256 and a backup, and records each acknowledgement.
After a restart it checks the acknowledged job, exports the acknowledged version, and compares the digests of equal jobs.

| Cluster | Faults | Jobs | Result |
|---|---|---|---|
| Four clusters of one machine each, which also publish with top-k and export to that machine's disk | 23 power losses each; 87 restarts were followed by a whole check | 1,619 | No job, version, publication, backup or export was lost or damaged |
| Five meta nodes and four workers on nine machines | All lose power together, 6 times before the client stopped | 174 | Nothing was lost, but [one backup hung](../bugs/operations/backup-hangs-after-power-loss.md) |
| The same, with two clocks 3 hours ahead, two 3 hours behind and one 90 s ahead, and `--deadline 600` | 4 such power losses and 5 crashes of the leader | 53 | No job failed, and the commit times were right. The clock that was ahead by hours was not seen to lead |

Faults during an upgrade ran on one machine, in 74 nights of a tester.
