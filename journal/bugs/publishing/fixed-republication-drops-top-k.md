# Publishing a version again to a fixed directory deleted its recommendations

Found by an independent tester (a language model).

**Symptom.** `model publish m@1 DIR` without `--top-k` removed the served `recommendations.parquet`.

**Cause.** Without `{version}`, the recommendations counted as files of another model, so the directory was exchanged.

**Fix.** A publication of the same model without a top-k leaves them.

That includes an import of the same model, for which an earlier test had expected their removal.

**Test.** `test_publishing_a_version_again_keeps_its_recommendations` in `tests/cluster/test_publication_identity.py`, which failed before.
