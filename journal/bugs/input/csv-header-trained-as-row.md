# Headers and titles were trained as rows

**Found by** an independent tester (a language model).

**Symptom.** pandas' header `item_id,user_id,0` and the title `Exported Jan 9, 2027` became rows, with users and items swapped. In
concatenated files, a second header that moved the value column was skipped.

**Cause.** A row with a number counted as data and ended the search for a header. A repeated header was compared in two columns
only.

**Fix.** A row that names both ids is the header wherever it is in the sample, and a row above it that could be data is an error.
The first row of every file without a header must resemble the rows below it. A later header must give each selected column its
first name. A column index no longer implies that there is no header.

**Cost.** Data whose first row is `0,1,2`, or has the sample's only text id, needs `--no-header`.
The first version normalized every field without a digit, which made a small job on such ids four times slower. A filter on
the first two bytes now precedes that.

**Test.** `tests/cluster/test_input_content.py`.
