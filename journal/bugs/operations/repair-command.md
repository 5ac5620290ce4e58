# The printed repair command omitted --keep-versions

**Found by** an independent tester (a language model).

**How it showed.** The `model publish` command that a failed publication prints applied no retention to the versioned root.

**Cause.** The transfer's status had no `keep_versions`. The location was not quoted for the shell either.

**Fix.** The status has the field, and the command has the option and quotes the location where needed.

**Cost.** None.

**Test.** `test_the_printed_repair_command_repeats_the_whole_request` in `tests/cluster/test_publication_retries.py`.
