# A table whose field ids start at 0 trained its replaced files

**Found by** an independent tester (a language model).

**Cause.** The test for a table's data file required every field id to be positive. An absent id is -1, and Apache Paimon starts at 0.

**Fix.** One field may have the id 0. Several may not, since some writers of plain files put 0 in every field.

**Test.** "field ids from 0" in `test_input_files.py`.
