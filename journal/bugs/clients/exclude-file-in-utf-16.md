# A list of ids in UTF-16 excluded nothing

Found by an independent tester (a language model).

**Symptom.** `recommend --exclude-file` with a file from PowerShell returned the listed items.

**Cause.** The bytes were read as ids that the model lacks, which is no error.

**Fix.** A list file with NUL bytes is refused.

**Test.** `test_a_list_of_ids_in_utf_16_is_refused`, which failed before.
