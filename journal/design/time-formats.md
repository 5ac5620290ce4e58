# Numbers in a time column

**Problem.** Release 0.3.0 read every number as Unix seconds: `dt=2027010109` became 2034 and the spreadsheet date 46027 became 1970, so a window kept all
rows or none. Releases 0.4.0 and 0.5.0 inferred the format from 40 rows, and tolerated other numbers as wrong clocks. Telling those from a change of
format took 14 functions, and sparse day counts, `2122026000000` and dense `yyMMddHHmm` times were still misread.

| Option | Why not |
|---|---|
| Each value decides its own format | 0.9% of the Unix seconds of 2033 to 2035 spell a valid `yyyyMMddHH`, and a reset clock gives 46027 |
| Each split decides | The model would depend on how the files are divided |
| Refuse all numbers without `--time-format` | Unix times and hourly keys are ordinary, and have one plausible reading |
| A sample decides, and runs of other numbers are errors (0.5.0) | An uptime and a day count are the same number. Each rule for runs refused a valid log or passed a wrong one |
| Read the time column twice, first for its format | A second pass over all CSV text |
| One format for a whole job | Inputs in seconds and in milliseconds would have no remedy, since `--time-format` applies to all |
| Each value is read in its only format, and all rows of an INPUT must agree (kept) | |

Within their plausible years, the 13 formats that are inferred share no number, so a split needs nothing from the others. It reports the formats that it
has used, and the look-alikes that one of its rows excludes. These sets are added up with the row counts of ingest (`io/content_evidence.h`). Two used
formats, or a look-alike that no row excludes, fail the job. Partition keys get the same check in the listing, and a query after its last split.

**Cost.** A log with unset clocks needs `--time-format`, and one INPUT cannot mix units. A few Unix times that all fit `yyMMddHHmm` need the option too.

**The years.** They start in 1991, because .NET's ticks are nanoseconds of 1990. Unix times first ended in 2032, which keeps them apart from
`yyyyMMddHH`, but would have failed every log from 2033 on. Now a number that is both counts as calendar digits, so only logs of 2033 to 2035 need the
option. They end in 2049, since the `yyMMddHHmm` of 2026 would be seconds of 2052. `yyMMdd` starts in 2010: with its leading zero lost, it made the day
counts of March 2026 ambiguous.

**Speed.** Checking the range and the look-alikes of each value cost about 11 ns per row, 7% of a small job on Parquet. Once no look-alike is left, a
Unix time takes two comparisons and a multiplication, and the loss is gone.

Text goes to Arrow's ISO 8601 parser, and then to a list of patterns for `absl::ParseTime`, starting with the last that matched.
That function ignores zone names, so `PST` without an offset is refused.
