# Rows above a header were dropped as a title

**Found by** an independent tester (a language model).

**Symptom.** 25 rows of guests with text ids, above a header and numeric ids, were neither trained nor counted.

**Cause.** Text in a column of numbers proved a title, although any text is a valid id.

**Fix.** A row that would be valid below the header is ambiguous, and needs `--header`.

**Cost.** That includes a title with one separator above two columns, such as `Exported Jan 9, 2027`.

**Test.** "text ids above a header" in `test_input_content.py`.
