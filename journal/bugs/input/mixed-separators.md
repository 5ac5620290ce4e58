# Fields that were joined by another separator were trained as one id

Found by an independent tester (a language model).

**Symptom.** Without a header, `user,item<TAB>count`, the output of `uniq -c` and Hive's Ctrl-A files with a timestamp trained over 3,000 users
instead of 199.

**Cause.** A tab always won against a comma, and a comma against a space. Ctrl-A was unknown, so the timestamp's space was the separator.

**Fix.** The first two have two readings and are refused. Ctrl-A is a separator.

A second tester's tab-separated file had a list joined by Ctrl-A, and was split there. It is now ambiguous, as is a third tester's file with spaces.

**Test.** `tests/cluster/test_input_content.py`.
