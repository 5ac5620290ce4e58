# `--version 1,2` deleted version 12

Found by an independent tester (a language model).

**Symptom.** `--regularization 0,05` likewise trained with 5.

**Cause.** CLI11 drops commas as digit separators. The fix of zero-padded numbers had checked only the start of the text.

**Fix.** A numeric option with a comma is refused.

**Test.** `test_a_comma_in_a_number_is_not_dropped` in `tests/cluster/test_command_line.py`, which failed before the fix.
