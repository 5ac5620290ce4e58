# A warm start leaked validation rows into the metric

**Found by** an independent tester (a language model). With `--refit --warm-start --validation-fraction`, the reported RMSE fell from .769 to .751 in five
nights, while that of independent rows rose from .761 to .774.

**Cause.** The job continued rows that had trained on its held-out pairs. So did one after another seed, a smaller fraction, or a version with later rows.

**Fix.** `FindValidationLeak` decides this from the model's options and the time of its last trained row. Such a model is used only for the rotation.

**Cost.** These jobs take a cold start's epochs, three times as many.

**Test.** `test_a_warm_start_continues_only_without_the_validation_rows` in `tests/cluster/test_refit_quality.py`.
