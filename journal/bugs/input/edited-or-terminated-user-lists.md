# A list that ends in Ctrl-Z, or that changes while it is read

**Open.** Both were found by a tester after local lists were first read in blocks.

1. **A final 0x1A becomes a part of the last text id,** so that user is trained without a warning. Release 0.6.0 does the same, and integer ids are refused. `EntryParser` has no other reading without that byte.
   `test_a_user_before_an_end_of_file_character_is_not_trained` is an expected failure.
2. **Any change of the list's time during its passes fails the job** with a clear error, also a `touch`. With 4M ids, 4 of 4 runs failed, where 0.6.0 committed 3 of 4.
   `ListFile::AppendBlock` compares the size and time after every block, and a cluster does not retry. It has no test.
