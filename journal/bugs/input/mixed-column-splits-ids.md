# Equal Python values became two ids

**Found by** an independent tester (a language model).

**Symptom.** A string and an equal enum member, bytes and a bytearray, or a UUID and its bytes were two users. A large float in an unread column was an error.

**Cause.** The [fix for mixed columns](pandas-mixed-column.md) applied `str` to any two types, and skipped categories.

**Fix.** Arrow converts types that mean the same, and text is taken from a value's content. An inexact float becomes null with a warning,
which is an error only in a column that is read.

**Cost.** None.

**Test.** `tests/cluster/test_python_inputs.py`.
