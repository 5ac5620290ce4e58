# Design of the input checks

The exact rules behind [the input reference](../../docs/input.md).

## One reading

**Problem.** Release 0.5.0 chose among readings by precedence and by samples. Each misread added a detector, and new ones were easy to find: `value` beat
`rating`, a `Total` row became a user, and pandas' index became the users.

| Option | Why not |
|---|---|
| More detectors | Valid inputs have the same bytes, so each one refused ordinary files or missed a variant |
| Require a header, and an option for all numeric times and unused columns | MovieLens, ISBNs and most event logs would need options |
| Names, options and conventions decide; values confirm or cause an error (kept) | |

| Check | Evidence | Option |
|---|---|---|
| Two candidates for a role, or a number that may be the count | Names, and whether the first 40 fields are numbers | The column options |
| Header, separator | The first 40 rows | `--header`, `--separator` |
| Null marker, rounded float | The row | `--literal-ids` |
| Trailer; `7.0` beside text | All rows of the job | `--literal-ids` |
| Row index | All training rows. The index restarts in each part, so also a file that starts 0, 1, 2 up to 39 | `--user-column` |
| [Time format](time-formats.md) | All rows of the INPUT | `--time-format` |

A sample only chooses between a result and an error, never between two results. Null markers are errors among text ids too, although `NA` and `None` can
be ids: no value shows which is meant. Quoting was the only remedy, which a TSV file lacks, hence `--literal-ids`. A numeric `artist_id` beside `item_id`
is an error, because pandas' `count()` writes counts under such names.

The rules did not make the code shorter. About 950 lines of detectors went, and about as many came: the evidence of all rows, its messages, and
the checks for files without a header, which stay readable without options.

The first check for repeated headers normalized the fields of each row whose id starts like a known name, and read `listener-17` four times slower.
A digit in both ids, or at the start of the value, now ends it early.

## Layout

**All files of one INPUT share one layout.** Files with names must have the same user, item and value names,
in any order. A CSV file without a header, such as a later part from `split`, takes the separator and columns
of the first header among the INPUT's first 16 files, or else those of its largest file. Separate INPUTs,
`--validation` included, may use different names. It is an error if one of them has no header and would be
read in another column order than a CSV INPUT with one.

## Empty days

A submitted job fails after ingest if a whole day of its window is empty that held a normal share of the newest version's rows: a quarter
of a typical day's, and at least 20. Up to 1% of a day's rows, as from wrong clocks, still count as empty. Without `--since` the window starts
at the input's first normal day, so old partitions may expire. `--allow-empty-days` turns the check off. Both jobs need `--time-column`.

## Half-life

Ages count from the end of the log: the newest training row that is no outlier. Outliers are up to 5% of the rows that
follow the others after an unusual gap, as from wrong clocks. They cause a warning and do not age the other rows, but
are still trained. As plays, those within 32 half-lives of the end may count for more than a new row. `--until` drops them.

Ratings are weighed within each user: the newest has the weight 1, and older ones stop aging at 1/16. Repeats of a pair are
averaged by their decay, without that limit. [journal/design/signals.md](signals.md) measures the gain.

A user's plays stop aging when the largest of their pairs has decayed to 1/32, so old plays still give a personal ranking.
Without `--refit`, held-out rows keep their counts. A pair takes ingest memory for each 32 half-lives in which it has rows.

## Markers of tables

Above its allowed roots a node checks only that markers exist, so it refuses a streaming sink whose log is there. It sees
markers only where it has permission, so let that cover a table's top directory. If it may not list a parent prefix on S3, it asks for the markers' fixed names instead. Iceberg's Java
writers also mark each file, wherever the table's metadata is. PyIceberg's files under `write.data.path` have only field ids,
so [those are refused](input-files.md).

## Changing input

Each split compares its file's size and modification time with the listing, before and after it reads.
A difference fails the job. For an S3 object written in the 10 s before the listing, the ETag is compared
with the listing instead of the time, so a retried upload of the same content is accepted unless it completes
during a read. Files added after the listing are not read.

A job that ingests again after training has started fails if the listing differs, or a digest of its rows.

Every worker must see the same files at the same paths: use a shared file system, S3, or copies that keep
modification times (`rsync -a`). If the cluster has allowed roots, each path must be under one after
symbolic links and `..` are resolved. That check precedes the open, so it does not stop someone who can
replace links under a root while a job runs.
