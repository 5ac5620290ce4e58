# A top-k of long ids exceeded the memory limit

**Found by** an independent tester (a language model). With item ids of 600 bytes, a publication took 670 MiB at a limit of 300.

**Cause.** A row group had up to 262,144 entries whatever their length, and writing it copies the ids several times.

**Fix.** A row group also ends at 8 MiB of ids of the mean length.

**Cost.** Tables with ids over 32 bytes have more row groups. A group is larger if the recommended items' ids are far longer than the mean.

**Test.** `test_a_top_k_of_long_item_ids` in `tests/cluster/test_validation_memory.py`.
