# A refresh failed if all events were dislikes

**Found by** an independent tester (a language model). Beside one play of another user, the same events were accepted.

**Cause.** A refresh ingests its events like a training input, which needs a positive pair.

**Fix.** That check does not apply to a refresh.

**Test.** `test_all_events_may_be_dislikes`.
