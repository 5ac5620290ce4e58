# A list of ids followed a link that appeared after the check of the roots

**Found by** an independent tester, a language model.

**Symptom.** A publication's warning quoted a line of a file outside the allowed roots.

**Cause.** The reader resolved the path, and then opened it by name.

**Fix.** It opens the resolved path through `PinnedPath`, as the reader of the log does.

**Cost.** None.

**Test.** `test_a_link_that_appears_after_the_check_does_not_redirect_a_list`.
