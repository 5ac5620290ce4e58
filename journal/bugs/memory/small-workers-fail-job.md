# Three workers with little memory fail a job (not fixed)

Found by an independent tester, a language model.

**Symptom.** A job that commits on seven workers fails with "not enough memory" after three workers with less memory have joined them. With two it commits.

**Cause.** `WorkerFailures::ExcludeWorker` counts an exclusion for `HasLittleMemory` towards `kMaxFailedWorkerCount`, which is 2 whatever the number of workers.

**Possible fix.** Count only failures whose cause may be the job, and let the remaining workers decide whether it fits.

**Test.** `KnownIssueTest.ThreeAdditionalWorkersWithLittleMemoryFailAJob` expects the failure.
