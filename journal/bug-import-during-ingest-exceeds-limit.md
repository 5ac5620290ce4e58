# An import just after a submission exceeds the memory limit (open)

Found by an independent tester (a language model).

**Symptom.** Workers peaked at 698 MiB under a limit of 500.

**Cause.** By reading: the import is admitted while the process is small, and ingest does not count its reservation.

**Fix.** None was attempted.

**Test.** None yet.
