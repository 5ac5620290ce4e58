# A worker with an expired certificate counted as a copy

Found by an independent tester (a language model).

**Symptom.** The worker stayed `live`, although no client or restarted peer could connect to it. Two further failures made the version unreadable.

**Cause.** The expiry was checked only at the start, and the session with the leader outlasted it.

**Fix.** The node repeats the check every second, and exits with the same error. Its copies are then replaced as after a crash.

**Test.** `test_a_node_stops_when_its_certificate_expires` in `tests/cluster/test_certificates.py`, which failed before the fix.
