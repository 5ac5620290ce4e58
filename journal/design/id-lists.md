# Lists of ids

**Problem.** A list may name ids without rows, so an entry that was misread looks like one of those. Testers showed nine forms that kept a deleted user or a withdrawn item.
No node of a job has all ids, and the type of the column is known only after the list has been applied.

| Option | Result |
|---|---|
| Exclude every possible reading | Drops users who are not listed |
| Refuse every line with a separator | Refuses `auth0|17` and `Earth, Wind & Fire`, and still misses letter case and invisible spaces |
| Refuse characters that no id of the column has | A small log, such as the events of a refresh, refuses a clean list |
| Take the exact text if the column has it, as a query does | Needs a further exchange in ingest and in a publication |
| **One reading; an error if the column has an unlisted id that is another reading** | Each owner of ids decides alone, and a clean list is almost never refused |

`IdList` gives each entry its id, by the log's rules for a CSV field, and its other readings: the exact text, each column, the other quoting, and the text without invisible spaces.
`ExcludedIds` keeps the hashes of both, and compares UUIDs and hashes in one spelling, so that a clean list of them takes no more memory. It reads the list again to name the line.
A publication passes the list's content to its tasks as a blob, so all see one version.

Three things are refused without a match: text that is not UTF-8, an exponent or a quoted line break, and text in a column of integers. A first line without a digit may be a header.

Tests of many spellings left one silent miss: text in another Unicode normal form, which is another id in the log too.

A false refusal needs an id that is a part of another, such as `Earth` beside the band above. Quotes or JSON resolve it.
A list that names `anonymous` after its first line is refused on a night whose user ids are all integers.
