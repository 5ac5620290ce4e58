# A listing followed a link that was swapped in after the check

**Found by** the developers (language models), as a limit of [an earlier fix](swapped-link-escapes-roots.md).

**Symptom.** The job's warning about side files named a file outside the allowed roots. No content could be read.

**Fix.** The listing of an input opens each directory through `PinnedPath`, after the check of its resolved path.

**Test.** `test_a_link_that_appears_after_the_check_does_not_redirect_a_listing`.
