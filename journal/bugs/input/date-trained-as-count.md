# A date was trained as the play count

**Found by** an independent reviewer (a language model).

**Symptom.** `user,item,20261201` without a header trained 20 million plays per row.

**Cause.** The check knew only Unix times, and ran on one file of an input.

**Fix.** It uses the inference of time formats, on every file. Not changed: a row index in the first column is still the user,
since a leave-one-out test file looks the same.

**Cost.** Values that all lie in the range of years or day counts need `--value-column`.

**Test.** `tests/cluster/test_input_content.py`.
