# An upgraded job trained on half its input

Found by an independent tester (a language model). It was a regression of [an earlier fix](upgrade-changes-input-digest.md), and in no release.

**Symptom.** Ten of 20 partitions were deleted early in training, the workers were down for 25 s, and then the cluster was upgraded. The job committed without a warning.

**Cause.** Changes were compared with the latest time at which the job could have listed its input. Every wait for workers moved that time forward, past the deletion.

**Fix.** They are compared with the start of the run, which precedes every listing.

**Cost.** If files changed between that start and the listing, and the two releases also select different files, the upgraded job fails needlessly.

**Test.** `test_only_a_changed_input_fails_an_upgraded_job[delete_before_outage]`.
