# Files were dropped or read twice

**Found by** an independent tester (a language model).

**Symptom.** An empty part was ignored if any other partition had `_SUCCESS`. A link `latest` doubled its partition. A committed
file that was missing went unnoticed.

**Cause.** `_SUCCESS` was one flag per input, files were compared by path, and commit logs only filtered the listing.

**Fix.** `_SUCCESS` covers only plain files in and below its directory. Files are compared by device and inode. Every file that a
commit log lists must exist, unless its partition is outside the time window. Reading a linked file once was rejected, since its
two paths may have different partition keys.

**Cost.** A sink whose old partitions were deleted needs `--since`, or its remaining partitions as inputs.

**Test.** `tests/cluster/test_input_files.py`.
