# Retention deleted an export with the name of a deleted version

Found by an independent tester (a language model).

**Symptom.** Retention deleted `ROOT/1`, the user exported version 1 there, and the next publication deleted the export.

**Cause.** `latest.json` recorded the deleted directory as published until a later publication found it absent.

**Fix.** A publication that has deleted directories writes `latest.json` again. The first attempt failed on S3, where the server went on listing the empty
prefix, so an expired prefix without objects now counts as absent.

**Cost.** One more write of `latest.json`. If the worker crashes between the deletion and that write, the next attempt removes the record.

**Test.** `test_retention_spares_an_export_with_the_name_of_a_deleted_version` in `tests/cluster/test_output_ownership.py`, which failed before, locally and on S3.
