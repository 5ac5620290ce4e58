# Publishing a version again replaced the directory that was being served

**Found by** an independent tester (a language model).

**How it showed.** `model publish` without `--top-k` removed the version's recommendations. A PyArrow reader that was listing the version got some of its rows and no
error, also when only a new leader had repeated the publication.

**Cause.** A local publication compared only digests, and then exchanged the directory and deleted the old copy, whose file names were the same.

**Fix.** A directory that already has the model stays in place. Each worker compares the parts that it wrote with the published ones, and the commit renames only
missing or different files into it. A version's directory with other recommendations is refused, as on S3. An export that equals its target leaves it alone.
Skipping the whole publication was simpler, but would report success for a damaged directory.

**Cost.** A repeated publication reads the published parts once, and needs the original `--top-k`.

**Test.** `tests/cluster/test_concurrent_readers.py`.
