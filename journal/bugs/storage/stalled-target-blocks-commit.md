# A commit waited for a node that could not fetch its copy

Found by an independent tester (a language model).

**Symptom.** With one of three workers cut off from the others, but not from the leader, every job stayed `committing`. So it did when that worker was
alone in its rack.

**Cause.** The placement rule required every eligible node or domain, whether or not it could receive anything.

**Fix.** A commit needs the placement that is possible without the nodes whose replications have timed out, which may use meta nodes or fewer domains.
The repair still aims at the full placement, so it finds out when the node works again.

**Test.** `ACommitDoesNotWaitForTheOnlyTargetIfThatIsCutOff` in `tests/unit/coordinator/blob_directory_test.cc`, which failed before the fix.
