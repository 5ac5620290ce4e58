# A live streaming sink failed jobs

**Found by** an independent tester (a language model).

**Symptom.** A batch that committed during the listing was reported as not found.

**Cause.** The log is read after the listing, and every logged file that the listing lacked counted as lost.

**Fix.** Such a file is looked up again before it is reported.

**Cost.** One request for each file of those batches.

**Test.** `tests/cluster/test_input_files.py`.
