# The gate could not tell wrong ids from turnover (partly open)

**Found by** developers and independent testers (language models). `--max-regression` passed jobs with 10% of the ids renamed, 40% permuted, or 80% with `--epochs 2`.
Without `--time-column`, it failed a real turnover of a third of the users.

**Cause.** The gate inferred a change of ids from [scores and counts](gate-changed-input.md), which healthy inputs change as much.

**Fix.** A version stores a MinHash of the history, the set of pairs, of 512 users and 512 items. They are selected by that hash and their pair count, not by id, so the next job selects the same
histories under any ids. It fails if over 5% of the common ones have another owner, and clearly more than the equal histories within one sample explain.
If they have the same owners, short-lived items pass with other hyperparameters too. They [cannot excuse a turnover](gate-swapped-part.md).

The table counts the inputs that this check refuses, on Last.fm 2k and ml-latest-small, in 12 chains of 6 nights per row; 3 have the real order of times, and the others random days. Every night deletes 2% of the users,
merges 5 pairs of items and changes all counts. Damage is to users or to items. The samples are those of `dsgd train`, compared by a Python copy of the rule
without the [allowance for expired ids](gate-weekly-episodes.md).

| Window and step, in days | Healthy, of 60 | 10% renamed, of 24 | 10% permuted | 40% | 80% |
|---|---|---|---|---|---|
| 28, 1 | 0 | 24 | 24 | 24 | 24 |
| Growing from 5, 1 | 0 | 19 | 21 | 24 | 24 |
| 7, 1 | 0 | 11 | 8 | 24 | 24 |
| 28, 7 | 0 | 1 | 1 | 18 | 21 |
| 13, 7 | 0 | 0 | 0 | 0 | 3 |
| 1, 1 | 0 | 0 | 0 | 0 | 0 |

**Rejected.** The change of the items' counts was measured: a window of 7 days alone changes them more than a turnover of 10% does. A sample of rows that must still exist
cannot tell renamed users from deleted ones, or without times exchanged ones from expired rows. The rules on scores and counts stay: they cover versions without a sample,
windows with little overlap, changed values, and inputs in which all users and all items have changed.

**Cost.** 5.5 KB in `model.json` and in a running job's state. Ingest reads its pairs once more, and sends at most about 4 MB: items' histories cover only as many users as have 2^19 pairs,
so in a large input they show only popular items. An intended change of over 5% of the ids needs one job without the gate.

**Open.** Wrong ids that occur only in rows later than the version's are undecidable: the same bytes could be new behavior. Windows that overlap by half share too few histories.
Wrong users change the items' histories and vice versa, so [a part of both can pass](gate-both-sides-renamed.md).

**Test.** `tests/cluster/test_gate_id_histories.py`, and a former expected failure in `test_gate_fairness.py`. The open cases are in `test_gate_open_cases.py`.
