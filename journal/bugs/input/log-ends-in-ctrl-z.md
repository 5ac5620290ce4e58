# A CSV log that ends in Ctrl-Z had another last id

**Found by** trying a log after [the same fault in lists](edited-or-terminated-user-lists.md). `copy a+b` appends 0x1A on Windows.

**How it showed.** After a text id, the byte silently made a new user or item. After an integer id, the error blamed a row of totals.

**Fix.** The tokenizer ignores the byte around a field, as it does spaces, so logs, lists and tables give the clean file's result. Inside quotes it is text.

**Cost.** None, since it is one more entry in the table of character classes.

**Test.** The `Ctrl-Z` cases of `test_input_has_one_reading`.
