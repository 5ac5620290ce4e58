# A skipped row of an excluded user stayed in the cache

**Found by** an independent tester (a language model).

**Cause.** A partition's facts had the message about its first malformed row, which quotes that row, and each night copied them.

**Fix.** The cached facts have a fixed text instead. If cached rows exceed `--max-skipped-rows`, the error advises `--force-ingest`.

**Test.** `test_the_cache_quotes_no_skipped_row`.
