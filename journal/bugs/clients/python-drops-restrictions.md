# The Python package dropped restrictions

**Found by** an independent tester, a language model.

**Symptom.** `recommend(exclude_file=...)` returned the listed items, and `group_items=[]` ranked all items. After the gate had failed a job with a data frame as `group_items`, no promotion could publish.

**Cause.** The staged file of `exclude` replaced the caller's option. An empty list became no option. `Job` deleted every staged file when the job ended.

**Fix.** `exclude_file` is passed on, and refused beside `exclude`. An empty list for any option is a `UsageError`. The staged `group_items` stay while a candidate or an unfinished or failed publication names them.

**Cost.** That file remains unless the `Job` later sees the publication succeed or the candidate expire.

**Test.** `test_no_restriction_is_ignored`, `test_python_keeps_the_staged_table_of_a_candidate`.
