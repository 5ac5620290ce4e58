# A command exited with 0 although its output was lost

Found by an independent tester (a language model).

**Symptom.** With stdout on a full disk, `recommend --json` wrote nothing and exited with 0.

**Cause.** Nothing checked the result of `fflush`.

**Fix.** `RunCommandLine` checks the stream's error flag once, after any command, and exits with 1. The message says that the command itself has run.

**Test.** `test_a_command_fails_if_its_output_is_lost` in `tests/cluster/test_command_line.py`, which failed before the fix.
