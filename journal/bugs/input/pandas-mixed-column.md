# A mixed pandas column was coerced

**Found by** an independent tester (a language model).

**Symptom.** Unix seconds after timestamps were dated 1970. Beside text ids, large floats merged users and `Decimal("7.00")` split
them.

**Cause.** Arrow coerces values to the first one's type, and the conversion to text lacked the rules for ids.

**Fix.** A column of several Python types is text unless all are numbers, and its whole numbers are formatted as the ids of a
query are.

**Cost.** One more pass over each object column.

**Test.** `tests/cluster/test_python_inputs.py`.
