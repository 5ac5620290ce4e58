# A reader of another name pattern got the root's model

**Found by** an independent tester (a language model). With only `models/music-{version}` published, `recommend`, `model import` and `load_factors` of `models/podcasts-{version}` returned the music model.

**Cause.** `FindModelDirectory` and `load_factors` removed the pattern and followed `latest.json`.

**Fix.** Both require the directory in `latest.json` to match the pattern. A root without a pattern still gives its newest version.

**Test.** `test_versions_get_their_own_directories`, locally and on S3.
