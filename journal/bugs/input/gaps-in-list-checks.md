# The first checks of lists and tables had gaps, and refused valid input

**Found by** an independent tester, a language model, who attacked [the new reader](../../design/id-lists.md).

| Symptom | Cause | Fix |
|---|---|---|
| `auth0\|u5,gdpr` and `["t1"]` excluded nobody | A line was split at all separators at once, without quotes | The columns under each separator, and JSON's strings, are other readings |
| uint64 hashes missed half of an int64 log | They are other integers | In a list, the other sign is another reading. A table's ids must fit the model's type |
| An emptied list passed with the header `listener`, or with another model's stored segments | The names were guessed, and only ingest checks | The log's known names, and a separate key for the segments of such a job |
| Snapshots in `month=` or bare directories were merged, and `label_id=10001` was refused | Any number that could be a time was a date | One pattern for directory names |
| `--group-items` read `7.0` as 7 for a model with that text id | The table's first rows decided | The model's ids decide |
| A refresh with only integer users refused the model's list | The events decided the type | The model's text ids count |
| A README, or `premium+` beside `premium`, was refused | Any sentence could be a header, and all punctuation was spelling | Only a first line with separators; only spaces, quotes, `.`, `_` and `-` |

A publication reads its list with standard quoting, since a version does not record `--quoting`, and so refused the id `"Heroes`. A quote that no later line closes is now text.

**Cost.** A list of 64-bit hashes takes half as much memory again. The first repetition of a model's first job with excluded users does not skip ingest.

**Tests.** The cases in tests/cluster/test_id_lists.py and test_group_tables.py.

## Bugs of these fixes

Another independent tester (a language model) found them.

| Symptom | Cause | Fix |
|---|---|---|
| Snapshots under `snapshot=1799366400`, `Day=08` or `2027/01/08` were merged | The pattern had replaced the time parser | Both apply, the parser to numbers from 10^5 on. A year counts if a month follows |
| With one text item in the model, `1.0` in `--group-items` matched nothing | The table was read only literally | A table with such an id is read by the log's rules too |
| The user -1 in `--user-groups` failed a log of uint64 hashes | Any negative id was a signed hash | The log's bound of -2^32 |
| A list of ids like `spotify:user:1f` took 3.6 times the CPU time | Each entry passed through all tokenizers | `IsPlainId` accepts the punctuation that gives no other reading; see its unit test |

The second of these fixes made both `7` and `7.0` eligible in a model that has both. Preferring the exact text would need all ids on one node, so ingest now records whether any item has a zero fraction.
If one has, or if the model has text items and is too old to say, the table is read only literally. See `test_a_float_id_selects_only_the_item_with_its_text`.
