# A deleted model's later failures had no alert

Found by an independent tester (a language model).

**Symptom.** After `model delete --all`, the status page did not name the model when its next job failed.

**Cause.** The page left out models that had had a version and now had none.

**Fix.** Every model whose last job failed has an alert, as in the metrics.

**Test.** `AFailedJobOfADeletedModelIsAnAlert` in `tests/unit/coordinator/status_page_test.cc`, which failed before the fix.
