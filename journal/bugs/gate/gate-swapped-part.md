# A part with swapped columns passed the gate

**Found by** an independent tester (a language model). Without `--time-column`, a job committed although one of three parts had swapped user and item columns. The model lacked 203 of 610 users.
Session ids for 40% of the users passed too.

**Cause.** Fifty [recognized users](gate-few-replaced-ids.md) excused any share of replaced ones as turnover. But damaged rows match no history, so the intact users say nothing about them.

**Fix.** That exception is removed.

**Cost.** Without `--time-column`, a real turnover above 20% fails again. The error names `--max-shrinkage 1`, and `test_gate_fairness.py` has the expected failure.

**Test.** `test_recognized_users_do_not_excuse_a_damaged_part` in `tests/cluster/test_gate_id_histories.py`.
