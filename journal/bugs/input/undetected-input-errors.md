# Some misread inputs look like valid ones

Found by independent testers and the author of the input fixes (language models).

**Symptom.** Each of these trains a wrong model with exit code 0: pandas' row index in a file of three columns without a header, a count that is only
a partition key with an unknown name, short runs of day counts among Unix times, and dense `yyMMddHHmm` times of 2010 to 2018.

**Cause.** A valid input, which earlier releases read correctly, has the same bytes: consecutive user ids, a key such as `bucket=3`, unset clocks, or
real Unix times.

**Fix.** None is possible, since a reader cannot give two results for the same bytes and options. Stricter checks of times were tried, and [refused
ordinary logs](wrong-clocks-fail-job.md). Long runs of `yyyyddd` or `yyyyww` among Unix times were on this list, and are now refused as those of
other formats are.

**Test.** `tests/cluster/test_undetected_input_errors.py`, which is expected to fail. The long runs are in `test_ordinary_inputs.py`.
