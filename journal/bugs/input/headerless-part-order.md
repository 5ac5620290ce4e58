# A part without a header took another day's column order

**Found by** an independent tester (a language model).

**Symptom.** Users and items were swapped in the later parts of a day whose first part had another column order.

**Cause.** Every part without a header took the input's first header.

**Fix.** Its reader also checks the header of the preceding file. Opening every file in the listing was rejected, since one worker
does that alone.

**Cost.** One more read of 128 KB for each such part.

**Test.** `tests/cluster/test_input_content.py`.
