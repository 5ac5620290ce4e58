# The largest file decided how all binary ids were spelled

**Found by** an independent tester (a language model).

**Symptom.** UUID and binary parts of one INPUT split each id in two. One large day of binary ids turned the text ids of unchanged days into hexadecimal digits.
One hash as int64 in one part and as uint64 in another doubled the users. In each case a deleted user could be trained under the other spelling.

**Cause.** The layout took the spelling from one sampled file, and nothing compared the others with it.

**Fix.** Each file has its own spelling, so its ids never depend on the window. Each split reports what its ids look like, and the sum over all inputs must have one spelling.
Strings of hexadecimal digits beside binary ids stay valid. The layout's two flags are gone.
A second tester broke two samples of the first fix: a part sorted by user has no large hash in its first rows, and one printable binary id can fill them.
So every integer id is examined, and bytes are judged by distinct values.
A third showed that the id `guest` shortened the sample and disabled the check. Text no longer does either; a batch is scanned only if the OR of its words has bit 63.

**Cost.** A split of untyped bytes reads its file's first values. Cached partitions of 0.6.0 lack the evidence, and are read once more.

**Tests.** `SAMPLE_CASES` in `test_input_content.py`.
