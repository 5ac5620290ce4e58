# PyArrow could read a partial table while retention deleted its directory

**Found by** the measurement in [publishing.md](../../design/publishing.md#readers), and for retention by an independent tester (a language model).

**Cause.** PyArrow reads a directory's names, looks each up by path, and silently skips those that are missing. glibc also reports a deleted directory as an empty one.

**Why no writer can fix it alone.** Keeping the old directory does not help, as measured there, because the lookups use the path. An old name at the new path is either missing, and skipped,
or present, and then new readers list it too and fail or mix two models. What could be removed is the exchange that changes nothing
([entry](republication-replaces-version.md)). dsgd and `load_factors` open parts by name and are not affected.

**Fix.** The manual's reader opens `model.json` after its table. Retention renames a local directory before it deletes anything, and on S3 deletes `model.json` first, and a root
never takes a deleted version again. So a `model.json` that still exists proves that the table was whole. A reader that omits this step remains exposed.

| A later attempt to protect that reader | Result |
|---|---|
| Leave a file or a link to itself at the deleted version's path | PyArrow takes `ENOTDIR` and `ELOOP` for a missing file (measured) |
| Leave a link to a name of 300 bytes | PyArrow raises an error (measured). But the link must stay for as long as a reader may pause, and breaks every program that walks the root |
| Only rename the version's directory | PyArrow returns 0 of 8 rows without an error (measured) |
| Truncate the parts, and keep their names | PyArrow raises an error (measured). But the names must stay for ever, and the directory looks like a damaged version |
| On S3, overwrite one part with text and delete it last | It needs a request per part, and still fails for a listing of several pages, which is over 1,000 parts |

A reader may pause for any time between its listing and its lookups, and neither NFS nor S3 tells the writer about it. So only something that stays at every deleted path for ever could
stop it, and then retention would no longer bound the root. On S3, a deleted key is simply absent from the next page of a listing.

**Cost.** One more small read.

**Test.** `test_the_manuals_reader_fails_if_retention_overtakes_it` runs the manual's code. `test_a_plain_reader_fails_if_retention_overtakes_it` is an expected failure.
