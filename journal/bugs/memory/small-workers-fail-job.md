# Three workers with little memory fail a job

Found by an independent tester, a language model.

**Symptom.** A job that commits on seven workers fails with "not enough memory" after three workers with less memory have joined them. With two it commits.

**Cause.** `WorkerFailures::ExcludeWorker` counts an exclusion for `HasLittleMemory` towards `kMaxFailedWorkerCount`, which is 2 whatever the number of workers.

**Fix.** [Those exclusions have no limit](../../design/faulty-machines.md), and the remaining workers decide whether the job fits. Small workers are also left out if they are the majority, provided that the others can hold more.

**Cost.** A job that fits nowhere takes a few more attempts to fail on a mixed fleet.

**Test.** `FaultyMachineTest.AJobContinuesWithoutAnyNumberOfWorkersWithLittleMemory`.
