# Jobs that exceed the memory estimate

## Problem

A job was refused as soon as its estimate exceeded the limit. Two parts of that estimate are not needed to run it:

- Ingest peaks at 11 to 13 bytes per pair, against about 3 for a replica's ratings. With a low rank or one replica, it set the limit.
- The room for the replicas that two failures add: a third more than three replicas, and two thirds more below 11 workers.

## Spilling

| Option | Verdict |
|---|---|
| Write whole logs and groups to files, and read them back for each round | Five rounds read the pairs, and each would need its own code for it |
| Ingest the stripes in several batches | Counting the items needs all pairs before the first stripe is built |
| Move existing pages to a file under pressure | Their writers would have to be stopped |
| **Allocate new arrays in mapped files near the limit** | Chosen. No round changes, and the kernel writes back only what it must |

A buffer stays where it was allocated. So the chunks of pairs, which are read in sequence, go to disk from two thirds of the limit on, and other arrays from seven eighths.
The rest is left for the heap. A job is admitted if half of its ingest fits. A file's blocks are allocated first, so a full disk is an error and no `SIGBUS`.

`dsgd train synthetic:ratings=100000000 --objective plays --rank 4 --epochs 1` on 4 threads, one run each, with equal digests. The estimate is 1,532 MiB, and release 0.5.0 refuses anything below it.

| Limit, MiB | Peak of private memory | Peak of mapped files | Ingest, s |
|---|---|---|---|
| 8,000 | 1,112 | 38 | 4.0 |
| 1,100 | 861 | 240 | 4.3 |
| 900 | 729 | 366 | 3.9 |
| 700 | Refused | | |

The machine had free memory, so the page cache kept the spilled pages, and the times leave out the disk. Without it, each of the five rounds reads the spilled part once.

## The reserve for failures

Placement already gives a worker only the replicas that fit. So a job is now admitted if its own replicas fit. After two crashes it then continues with one or two
replicas of some segments until workers return, and a third crash restarts it from its checkpoint. Errors and `--dry-run` name the amount with the reserve, and without spilling.

## Accuracy of the estimate

60M plays on 12 workers, two of which were killed after the first epoch (`bench/worker_memory.py --crash`, one run): the estimate is 272 MB. The largest worker's private memory peaked at 140 MB in ingest,
191 in training and 247 after the crashes. For a night of 25B pairs with text ids on 40 workers, the estimate is 24 GB for three replicas, so machines of 32 GB run it without the reserve.
