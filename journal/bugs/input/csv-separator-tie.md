# A tie between separators was decided by preference

**Found by** an independent tester (a language model).

**Symptom.** Rows such as `auth0|5f7c,1017` without a header were divided at `|`, which gave one user.

**Cause.** The first separator of a fixed list won a tie.

**Fix.** Without a header, a second separator that fits the rows as well is an error. A decimal comma always gives fewer columns
than the semicolon, so it is no tie. For `|` and `::`, which occur in ids, more columns do not decide.

**Cost.** `u1|10|3,5` without a header needs `--separator` if every sampled value has a comma.

**Test.** `tests/cluster/test_input_content.py`.
