# An export wrote a directory named `{version}`

**Found by** an independent tester (a language model). The command succeeded, but a read of the same location followed `latest.json` to another model.

**Cause.** Readers and publications interpret the placeholder, and the other writers did not.

**Fix.** `ModelOutput::Open` refuses it, for `train`, `model export` and ranking tables. It costs nothing.

**Test.** `test_only_a_publication_takes_the_version_placeholder`.
