# A repair from one slow holder keeps restarting (open)

Found by an independent tester (a language model).

**Symptom.** A shard of 38 MiB whose only holder sent at 10 Mbit/s still had one copy after 200 s.

**Cause.** By reading: progress is reported per chunk of 8 MiB, and targets that share the link finish none within their timeout.

**Fix.** None was attempted.

**Test.** None yet.
