# A block of zeros in a CSV file dropped its rows

Found by an independent tester (a language model).

**Symptom.** 64 KiB of zeros that began and ended in an unused column lost 592 of 3,383 pairs without an error.

**Cause.** Only the start of a file was checked for NUL bytes.

**Fix.** All of its text is checked.

**Test.** `tests/cluster/test_input_content.py`.
