# Numbers in a time column

**Problem.** Release 0.3.0 read every number as Unix seconds. `dt=2027010109` became 2034 and the spreadsheet date 46027 became
1970, so a window kept all rows or none.

| Option | Why not |
|---|---|
| Each value decides its own format | 0.9% of the Unix seconds from 2033 on spell a valid YYYYMMDDHH, and a reset clock gives 46027 |
| Each split decides | The model would depend on how the files are divided |
| Refuse all numbers but seconds without `--time-format` | Milliseconds and hourly keys have only one plausible reading |
| Each input decides once, in the listing (kept) | |

A number that contradicts the inferred format is a malformed row, so a wrong inference from the first rows gives an error. The reverse
is not detected: day counts that follow 40 zeros pass as seconds. The units of Unix times are still chosen per value, because their
ranges do not overlap from 1973 to 5138.

Text goes to Arrow's ISO 8601 parser, and then to a list of patterns for `absl::ParseTime`, starting with the last that matched.
That function ignores zone names, so `PST` without an offset is refused.
