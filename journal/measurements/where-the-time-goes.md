# Where the time of the largest night goes

**Questions.** No job has run at the target's size: 750M users, 100M items and 126B events on 128 machines of 8 cores. One machine cannot hold it, and its links and disks cost nothing.

1. Does a worker's share fit 32 GB of memory and 24 GB of disk, and which phases fill its cores, link or disk? Eight machines with a sixteenth of the log answer that, except for the items.
2. With all 100M items and 128 machines, how long is each phase, how long is its tail, and do visits beat the ring? Only the full size answers that.
