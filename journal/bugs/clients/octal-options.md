# A zero-padded version selected another version

Found by an independent tester (a language model).

**Symptom.** `model delete m --version 010` deleted version 8, and every other integer option was octal too. `m@3 --version 4` took version 4, and
`--version ""` took the newest.

**Cause.** CLI11 converts integers with base 0, and takes empty text for the default. `ModelReference::Parse` let the option override the name.

**Fix.** `RunCommandLine` adds one transform to every numeric option of every command, so a new option cannot miss it. It refuses text that does not
start as a number, and drops leading zeros. Two different versions in one command are an error.

**Test.** `tests/cluster/test_command_line.py`. Its tests of zero padding, empty text and conflicting versions failed before the fix.
