# A top-k of long ids exceeded the memory limit

**Found by** an independent tester (a language model). With item ids of 600 bytes, a publication took 670 MiB at a limit of 300.

**Cause.** A row group had up to 262,144 entries whatever their length, and writing it copies the ids several times.

**Fix.** A row group also ends at 8 MiB of ids, counting for each user the k longest item ids, which bound any ranking. The same bound decides how many users
are ranked together. Item chunks and the row groups of a model's parts count their ids too. The first fix used the mean length, and failed if the
popular items had the long ids.

**Cost.** If the k longest ids exceed 32 bytes, a table has more row groups, and may need more passes over the items, even if those ids are never recommended.

**Test.** `test_a_top_k_of_long_item_ids` in `tests/cluster/test_validation_memory.py`.
