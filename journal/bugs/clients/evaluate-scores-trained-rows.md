# `evaluate` scored rows that a model or its refresh had trained on

**Found by** an independent tester (a language model).

**Symptom.** NDCG@10 was 0.97 on random pairs after `--validation-fraction 0.02`, and 0.36 on the events of a refresh.

**Cause.** The sample of pairs includes held-out ones, so any holdout turned the check off. A refreshed model had only its base's days and sample.

**Fix.** The sample has each pair's last day, so the pairs before a held-out time count as trained. A fraction is selected by a private hash, so no test set can consist of it,
and all pairs count. Both checks also run on the refresh's events.

**Not fixed.** Without `--time-column`, the sample shows nothing about the file of `--validation FILE --refit`, or about a day that `--validation-after` divides.
Adding that file's pairs to the sample would make the gate count them as lost on the next night, so they need a sample of their own.

**Tests.** `test_evaluate_leaks.py`.
