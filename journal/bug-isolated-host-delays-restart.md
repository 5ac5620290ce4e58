# Open: an isolated host with three or more workers delays a job's restart

Found by an independent tester (a language model).

**Symptom.** A job restarted from a checkpoint while one of five hosts reached only the meta nodes. With two workers per host it resumed after 13 s, with four
after 99 s, and with three not within 150 s (one run each). The simulator takes 11 s with two, and 96 s and seven attempts with three, four or six.

**Cause.** `BrokenLinkDetector` excludes one worker at a time, at first for 10 s. Its timeout and the wait for an unreachable segment grow with each attempt,
so the host's first exclusion ends before the last begins, and the next attempt uses that worker again. The job resumes when the exclusions have doubled often enough to overlap.

**Fix.** Open. It needs exclusions that last until the job progresses, or that cover a host. Both would also prolong or widen a wrong exclusion.

**Test.** `WorkerRestart.AJobResumesWithAnIsolatedHostOfThreeWorkers` in `tests/simulation/worker_restart_test.cc`, which is expected to fail.
