# `dsgd health` exited with 1 instead of 3

Found by an independent tester (a language model).

**Symptom.** Probing a node with an expired certificate gave exit code 1, although every failed probe is documented as 3.

**Cause.** The probe passed on the code of whatever error it met.

**Fix.** Any failure of the request is reported as unavailable.

**Test.** `test_a_probe_that_cannot_verify_the_node_exits_with_code_3` in `tests/cluster/test_certificates.py`, which failed before the fix.
