# A scheduled backup of a mistaken catalog replaced the good one

**Found by** an independent tester (a language model).

**Symptom.** After the loss of the meta disks and a mistaken `cluster create`, the next `cluster backup` exited with 0 and replaced the only backup with an empty catalog.

**Cause.** The backup skipped the check that makes the leader refuse other requests, and the command replaced any file.

**Fix.** The leader gives a backup only of a catalog whose models it would list. The command refuses to replace a backup of another catalog, which also holds while no worker runs.

**Cost.** The command parses the file that it replaces.

**Test.** `test_a_backup_never_replaces_that_of_another_catalog`.
