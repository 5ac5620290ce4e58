# Play counts with the name of a time were replaced by 1

Found by an independent tester (a language model).

**Symptom.** pandas' `groupby([user, item]).count()` left the counts in the column `timestamp`. Every pair was trained as one play.

**Cause.** A column with the name of a time was no candidate for the value, whatever it held.

**Fix.** It is one if its first rows are small numbers that repeat 1. The job then fails and names `--value-column`.

**Open.** Counts under the name of an id, such as `artist`, are also valid ids, so no rule can tell them apart (`count_with_the_name_of_an_id`, an expected failure).
The tester also reported that an unused Boolean column, such as `clicked`, filters no rows. That is the documented behavior: it holds no counts.

**Test.** `tests/cluster/test_input_content.py`.
