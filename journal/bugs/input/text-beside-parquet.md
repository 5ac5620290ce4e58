# A licence beside Parquet parts got advice about columns

**Found by** an independent tester, a language model.

**Symptom.** For `COPYING`, the error advised `--user-column`.

**Cause.** Any file that is neither Parquet nor a known side file is CSV.

**Fix.** If such a file has no layout and no name of a CSV file, and there are Parquet files, the error says so and how to hide it. Skipping it was rejected, since it may be a damaged part.

**Test.** `test_a_text_beside_parquet_parts_gets_no_advice_about_columns`.
