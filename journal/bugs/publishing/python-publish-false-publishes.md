# `publish=False` published the model

Found by an independent tester (a language model).

**Symptom.** `Cluster.submit(..., publish=False)` was accepted, with a directory named `False` as the location.

**Cause.** The package formats every option as text, and any text is a path.

**Fix.** A Boolean for `publish` raises `UsageError`. As an input or a warm start, the same text names a missing file, which already fails.

**Test.** `test_a_boolean_is_no_publication_location`, which failed before.
