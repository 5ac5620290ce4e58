# A second header line, and the brackets of tuples, were trained as ids

Found by an independent tester (a language model).

**Symptom.** In a log without values, sqlcmd's dashes or ClickHouse's type names below the header became a user and an item, so all ids were exported as text.
Spark's lines `(1,2)` gave the ids `(1` and `2)`.

**Cause.** Any text is an id, and the first row was compared with the others only in a file without a header.

**Fix.** That comparison also applies below a header if no value or time would refuse the row. A file whose first rows are all in brackets is refused. Both errors
name the option that accepts the file.

**Open.** Between spaces, the trailer `(160 rows)` is a valid row with two text ids (`trailer_with_two_words`, an expected failure).

**Test.** `tests/cluster/test_input_content.py`.
