# A volume that is mounted after its worker has started is not read

Found by an independent tester (a language model).

**Symptom.** All nodes were `live` and every file was intact, but the export failed until the workers were restarted.

**Cause.** The store lists its directory once.

**Fix.** Open. It should list the directory again when that is replaced, after it has checked the volume's catalog.

**Test.** `test_a_volume_that_is_mounted_late_is_read` in `tests/cluster/test_unrecovered_faults.py`, which is expected to fail.
