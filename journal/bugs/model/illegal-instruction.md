# dsgd died with SIGILL on an old processor

Found by an independent tester (a language model).

**Symptom.** On an emulated processor with only SSE2, `train` crashed. The manual named no requirement.

**Cause.** The Arrow build needs SSE4.2. The same command works on an emulated Nehalem, the first processor that has it.

**Fix.** The program checks for SSE4.2 at its start, and the manual states the requirement.

**Test.** `test_an_unsupported_processor_is_named` in `tests/cluster/test_command_line.py`, which failed before the fix.
