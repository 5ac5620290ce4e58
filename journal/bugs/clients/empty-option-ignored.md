# An empty option value selected the default

Found by an independent tester (a language model).

**Symptom.** `--since "$START"` with an unset variable trained the whole log. Other options with text values behaved in the same way.

**Cause.** CLI11 takes empty text for an absent optional value, and reads the value of `--since=` from the next argument.

**Fix.** Every option refuses an empty value, in both spellings. The exception is `--etcd-binary`, where it selects the bundled etcd.

**Test.** `test_an_empty_value_is_not_taken_for_the_default` in `tests/cluster/test_command_line.py`, which failed before the fix.
