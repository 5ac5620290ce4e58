# An isolated host with three or more workers delayed a job's start by minutes

Found by an independent tester (a language model).

**Symptom.** A job restarted from a checkpoint while one of five hosts reached only the meta nodes. With two workers per host it resumed after 13 s, with four
after 99 s, and with three not within 150 s (one run each). In the simulator a first attempt was delayed too.

**Cause.** `BrokenLinkDetector` excludes one worker at a time, at first for 10 s. Its timeout and the wait for an unreachable segment grow with each attempt,
so the host's first exclusion ended before the last began, and the next attempt used that worker again.

**Fix.** Exclusions do not expire while an attempt ingests, loads or builds its first replicas. In that time, three on one host, for links to other hosts, cover the whole host.
They do expire while the job waits for workers, so a wrong one cannot fail it. The tester's case now takes 29 s, as does a host of six workers in the simulator.
Covering the host at the second exclusion would be faster, but could turn two tolerated failures into a restart.

**Cost.** A worker that is excluded early in an ingest returns only after the first pass has started. Isolated workers on different hosts are still found one at a time.

**Tests.** `WorkerRestart.AJobResumesWithAnIsolatedHostOfThreeWorkers` and `WorkerRestart.AJobCommitsWithAnIsolatedHostOfSixWorkers`.
