# Publishing over a damaged or old model.json deleted the recommendations

Found by two independent testers (language models).

**Symptom.** `model publish m@1 DIR` without `--top-k` removed the served recommendations if `model.json` was damaged, or if release 0.3.0 had written it.
For a version of that release, the cluster cannot write them again.

**Cause.** Only equal metadata identified the same model. Any other directory was exchanged with all its tables.

**Fix.** That publication is refused if the directory has the same digest, recommendations, and no valid checksum. The error names the ways to continue.

**Test.** `test_repairing_the_metadata_does_not_delete_the_recommendations`, which failed before. The tester's script covers the directory of 0.3.0.
