# An entry that a list's reader could not read matched nobody

**Found by** an independent tester, a language model.

**Symptom.** A deleted user was trained, or a withdrawn item recommended, with exit code 0: for an exponent, a second column, Latin-1, backslash quotes, an upper-case UUID or a no-break space.
`2.0` missed its item if the model's ids were strings, or once a refresh had added one text id.

**Cause.** The three users of a list each parsed it in their own way, and took whatever they could not parse for a text id without rows.

**Fix.** [One reader and one matcher](../../design/id-lists.md). The tester's cases for `2.0` and `--quoting backslash` now exclude the id; the others end with an error that names the file and line.

**Cost.** Text among integer ids is an error, also in `--exclude` and Python's `exclude`, where it was a warning. A query on text ids scans the item ids once more if an entry has a second reading or is hexadecimal.

**Test.** `test_an_entry_that_would_miss_its_id_is_refused`, `test_a_list_has_the_quoting_of_the_log`, `test_excluded_text_among_integer_ids_is_refused`.
