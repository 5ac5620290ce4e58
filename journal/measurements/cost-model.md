# The cost model of `submit --dry-run`

**Problem.** Its constants described release 0.4.0. Ingest went through relays from 80 workers on, where the code does so above 256, and cost the same for an event log as for its distinct pairs.
`bench/project_cost.cc` also left out visits, and so predicted 175 s for a job that took 244.

**Changes.** The limit of direct connections, the number of a version's copies and the choice of visits now come from the code that applies them. Ingest counts input rows and the text of their ids.
An odd number of epochs has one more for the users than for the items. In an epoch of plays, transfer and arithmetic add up instead of overlapping, which is what the slowest worker's times show.

    build/release/project_cost --link-mb 150 --plays --epochs 5 --workers 128 --threads 8 \
        --ratings 50700000000 --users 749000000 --items 107000000 --rows-per-pair 2.49 --text-ids

The cells are ingest + training + commit, in seconds. **The constants were fitted to the first five rows**, which are single runs from [the largest night](where-the-time-goes.md) and [16 machines](epochs-on-machines.md).
All links are assumed to carry 150 MB/s. The pairs of the smaller logs are taken as 40% of their events.

| Cold job | Machines x cores | Predicted | Measured | Error of the total |
|---|---|---|---|---|
| Log of 750M users | 128 x 8 | 148 + 153 + 11 | 188 + 159 + 13; 367 in all, and 582 on other machines | -15%, -46% |
| 25B plays | 40 x 8 | 64 + 141 + 19 | 93 + 128 + 23 | -8% |
| Log of 80M users | 16 x 8 | 121 + 48 + 9 | 92 + 53 + 13 | +13% |
| 2B plays, six epochs | 16 x 4 | 17 + 40 + 4 | 46.5 in all, with an ingest of 12 | +29% |
| Log of 12M users, six epochs | 16 x 4 | 20 + 26 + 2 | 24 + 23 + 1 | -1% |
| Log of 47M users, not fitted | 8 x 8 | 136 + 48 + 11 | 112 + 66 + 14 | +1% |
| Log of 4M users from S3, not fitted; links of 1,250 MB/s | 8 x 4 on one machine | 4 + 7 + 1 | 13 + 9 + 2 | -52% |
| 500M ratings, release 0.4.0 with a core start | 8 x 8 | 6 + 7 + 2 | 11 in all | +35% |
| 2B ratings, likewise | 8 x 8 | 25 + 24 + 8 | 44 in all | +28% |
| The same | 64 x 8 | 3 + 8 + 1 | 17 in all | -28% |

The bytes of training are closer: 385 GB per epoch for about 440 at 750M users, and 17.3 GB for 17.8 with 2B plays.

**What it leaves out:** reading the storage, the cache of partitions (so it overestimates a night's ingest), validation, faults, and machines or links that are slower than the others.
Ratings were not run on separate machines again, and the slower disks of the new fit raise their error: it was +19%, +12% and -34%.
