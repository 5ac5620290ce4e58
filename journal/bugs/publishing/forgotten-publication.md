# A forgotten publication counted as a success

**Found by** two independent testers (language models).

**How it showed.** A job's publication failed, and 4,000 other transfers followed. Repeating `submit --wait --publish` then exited with 0 and published nothing.

**Cause.** Transfers were forgotten by count alone, and a job without a transfer record looks like a job without `--publish`.

**Fix.** A job's publication is remembered as long as the job.

**Cost.** Those publications take up to half of the 4,000 records.

**Test.** `test_a_failed_publication_is_remembered_as_long_as_its_job` in `tests/cluster/test_publication_retries.py`.
