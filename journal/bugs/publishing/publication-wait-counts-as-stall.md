# Waiting for a publication counted as a stall

Found by an independent tester (a language model), by reading. A unit test reproduced it.

**Symptom.** A job that had listed its segments waited 10 minutes for a top-k publication. Its attempt ended with "ingest made no progress", which used one of its three retries.

**Cause.** The progress timeout ran during the wait. It is checked only in ticks that plan no step, and with up to 200 workers every tick plans one. So a first test with three workers passed.

**Fix.** The timeout starts when the wait ends. It costs nothing.

**Test.** `JobRunTest.WaitingForAPublicationIsNotAStall`.
