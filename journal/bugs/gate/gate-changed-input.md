# Corrupt ids and values counted as an improvement

**Found by** an independent tester (a language model). Permuted item ids, 45% unknown ones, and inverted ratings passed `--max-regression` without a warning.

**Cause.** Such damage is consistent within the input, so it lowers only the previous version's score, and unknown ids were left out or counted against that version.

**Fix.** The job fails if the version is a quarter below both its own record and the new model; a harder night lowers both models. Unknown users change no score,
so the comparison also counts ids, and fails if over 20% of the version's are gone while new ones hold over 20% of the pairs.

**Cost.** A version of ratings that is merely very stale can fail a job too, which then runs once without the gate. Damage below these shares still passes.

**Test.** `test_a_changed_input_is_refused` in `tests/cluster/test_gate_fairness.py`.
