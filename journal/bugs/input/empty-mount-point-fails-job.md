# One empty mount point failed every job

**Found by** an independent tester (a language model).

**Symptom.** "the directory is empty", if the worker that lists the input had lost the mount.

**Cause.** One worker's report of invalid input was final. Errors also counted per worker, so three workers of one host without the mount failed the job.

**Fix.** [Such a worker is left out](../../design/faulty-machines.md), and errors count per host.

**Cost.** An invalid file is read by two workers, or up to four on shared hosts, before the job fails. With one live worker beside a dead one, that failure takes 5 minutes.

**Tests.** `AJobContinuesWithoutAWorkerWhoseMountPointIsEmpty` and the three tests after it, in `tests/simulation/faulty_machine_test.cc`.
