# Two unexplained stalls and five flaky tests

All were admitted in the notes of 0.6.0. The runs below were on four CPUs of a machine with a load average of 100 to 300.

## A pass of 81 s on lossy links: reproduced

Ten workers in network namespaces trained 40,000 users and 60,000 items of rank 128. `tc` capped each at 24 Mbit/s with a queue of 20 ms, which holds seven packets of 9,000 bytes. In an item epoch one worker crashed and one lost its outgoing packets.

| Run | That pass, and a later one | Healthy workers excluded in it |
|---|---|---|
| Only the sending side capped, and a smaller job | 3.8 s, 1.2 to 1.9 s | 0 |
| Both sides | 34 s, 7 s | 0 |
| The same again | 84 s, 7 s | 3, for "a broken link" |

In the last run, each exclusion started further copies on the saturated links, and the leader logged nothing for up to 10 s while it waited for them. No work was repeated in a second attempt, and the two full runs ended without help.
The likely cause of the exclusions is TCP's backoff after repeated losses: a connection that acknowledges nothing for seconds looks like a broken link. That was not traced. The detector is unchanged, since such a link does stall the job.

The bug is open. `KnownIssue.CongestionExcludesHealthyWorkers` simulates that likely cause: if the links between six workers deliver nothing for 4 s while heartbeats arrive, a worker loses its replicas in each of 100 seeds. It models neither the bandwidth nor the 84 s.

## A recovery of 123 s: not reproduced

The original runs sent all traffic through one Python thread, which was seen to starve. Without that proxy, 15 nodes in network namespaces were killed and started six times. Each recovery took 2.0 to 2.2 s, with no resignation.

## Tests

| Test | Cause | Change |
|---|---|---|
| `test_all_replicas_of_a_segment_pause[committing]` | By reading: it paused the first three workers, which are no longer a segment's replicas after a replacement | It takes them from the job's status |
| A port in use | By reading: only clusters that were configured separately reserved their ports, so another test could take those of a stopped node, or of `choose_base_port` | Both reserve them. A few milliseconds remain between the choice and the reservation |
| `test_ingest_spills_to_the_data_directory` | Reproduced, and a bug of the product: ingest spilled only while a tenth of the file system was free, however large that is | The reserve is at most the spill's own budget, or 1 GiB. The test now sees a disk that is 95% full |
| `Candidates`, seed 62, over 5 minutes | Not reproduced with GCC: it takes 2.4 s, and seeds 56 to 95 pass. Clang draws other numbers, and was not tried | None |
| `EarlyShards.BypassAStalledDiskBeforeTheCommit`, seed 53 | Bad test data, as supposed: the drawn input had no usable validation row, so the gate refused both jobs | The tests have a fixed input |
