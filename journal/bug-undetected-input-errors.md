# Some misread inputs look like valid ones

Found by independent testers and the author of the input fixes (language models).

**Symptom.** Each of these trains a wrong model with exit code 0: pandas' row index in a file without a header, a count that is only a partition key
with an unknown name, short runs of day counts or any run of `yyyyddd` among Unix times, and dense `yyMMddHHmm` times of 2010 to 2018.

**Cause.** A valid input can have the same content: consecutive user ids, an unrelated partition key, unset clocks, or real Unix times.

**Fix.** Open. Stricter checks of times were tried, and refused ordinary logs with unset clocks.

**Test.** `tests/cluster/test_undetected_input_errors.py`, which is expected to fail.
