# Ratings inside the input were also trained as plays

**Found by** an independent tester (a language model). `train logs --with-ratings logs/stars` counted each star as a play too, without a warning.

**Cause.** The plays and the ratings are listed separately, and each listing checked only its own files for repeats.

**Fix.** A file in both listings is refused, like one in two inputs. One table with a column for each signal stays valid: both options then name the same location, and the value columns differ.
Leaving the ratings out of the plays silently was the other option, but it would guess, and has no answer for plays inside the ratings' directory.

**Limit.** Files are compared by resolved location, so a link below one directory to a file below the other is not detected.

**Test.** `test_ratings_are_not_also_read_as_plays`.

A second tester showed that the fix refused two days of a table as plays beside all its days as ratings. The locations may now differ if `--value-column` selects a column (`test_a_shared_table_may_have_more_days_of_ratings`).
