# Some misread inputs look like valid ones

Found by independent testers and the author of the input fixes (language models).

**Symptom.** Each of these trains a wrong model with exit code 0: pandas' row index in a file of three columns without a header, a count that is only
a partition key with an unknown name, short runs of day counts among Unix times, and dense `yyMMddHHmm` times of 2010 to 2018.

**Cause.** A valid input, which earlier releases read correctly, has the same bytes: consecutive user ids, a key such as `bucket=3`, unset clocks, or
real Unix times.

**Fix.** Release 0.5.0 held that none was possible, since a reader cannot give two results for the same bytes. That was wrong: it can refuse both, and
name the option that selects one ([the rules](../../design/input-design.md)). The same holds for two columns of one role, a `Total` row, and `\N` among
text ids.

**Test.** `tests/cluster/test_input_content.py`.
