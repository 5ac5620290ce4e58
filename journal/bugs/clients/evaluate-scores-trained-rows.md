# `evaluate` scored rows that a model or its refresh had trained on

**Found by** an independent tester (a language model).

**Symptom.** NDCG@10 was 0.97 on random pairs after `--validation-fraction 0.02`, and 0.36 on the events of a refresh.

**Cause.** The sample of pairs includes held-out ones, so any holdout turned the check off. A refreshed model had only its base's days and sample.

**Fix.** The sample has each pair's last day, so the pairs before a held-out time count as trained. A fraction is selected by a private hash, so no test set can consist of it,
and all pairs count. Both checks also run on the refresh's events.

Without `--time-column`, that sample shows nothing about the file of `--validation FILE --refit`, or about a day that `--validation-after` divides.
Adding the file's pairs to it would make the gate count them as lost on the next night. So such a job also samples the pairs that only held-out rows have: a refit has trained them, and otherwise they are
subtracted. The sample is taken from the merged pairs, since the facts of a cached day must not depend on the validation time.

**Cost.** One hash per held-out pair and 8 KB of metadata. A refit without a validation file, as in the nightly job, needs neither.

**Tests.** `test_evaluate_leaks.py`.
