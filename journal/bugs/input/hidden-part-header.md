# A header in another order was out of a part's sight

**Found by** an independent tester (a language model).

**Symptom.** Users and items were swapped if `--since` excluded the partition with the header, or an empty gzip part followed the header.

**Cause.** Only the selected files were searched, and only one preceding file was checked.

**Fix.** The first and last 16 files before the window are compared with the default order, and blank files are passed over. The excluded
header is not adopted, since the writer may have changed since.

**Cost.** The listing of CSV without a header opens up to 32 more files.

**Test.** `tests/cluster/test_input_content.py`.
