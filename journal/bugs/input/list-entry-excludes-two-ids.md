# One entry of a list excluded two ids

**Found by** an independent tester, a language model.

**Symptom.** `["3.0"]` dropped the users `3.0` and `3`. A publication without `"Heroes"` also lost `Heroes`, which `recommend` kept.

**Cause.** A job does not have all ids at hand, so it excluded both the exact text and the CSV field.

**Fix.** JSON is exact, and a line is a CSV field. If the column also has the line's exact text, a job or a publication refuses it, and a query takes that text, as before.

**Cost.** A list of lines for Parquet ids with padding or enclosing quotes must now quote them, or be JSON. A JSON `"7.0"` is no longer 7.

**Test.** `test_an_entry_excludes_one_id`, `test_a_job_refuses_a_line_that_is_two_ids`.
