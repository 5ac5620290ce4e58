# Renamed items left the validation, so the gate saw no damage

**Found by** an independent tester (a language model).

**How it showed.** On the newest day, 90% of the users logged `track:ID` for `ID`. The night committed, 45% of the published entries were wrong ids, and `lost_pairs` refused the repaired nights.
With the largest market renamed, its check was skipped for "too few users".

**Cause.** Pairs of unknown items are not scored, and both a threshold and the decision to skip followed the job's own number of validation users.

**Fix.** The history decides whether a slice is large enough. A slice with a tenth of its usual users fails, and fewer than a quarter widen no threshold further. `unknown_rows` checks the pairs that cannot be scored:

| Option | Result |
|---|---|
| Their share | Rejected by calculation: an album that 30% of the listeners play is half of a day's new pairs |
| The number of known pairs per day | Rejected likewise: every holiday lowers it |
| **The smaller of the two falls** | Only wrong ids turn known pairs into unknown ones |
| Without regard to the day's rows | A hit on a weekend failed in 2 of the first 8 chains. The number is now relative to the rows of that day, or of the week before if fewer |
| Unknown to the job | The second night has learned the wrong ids, so the pairs count as unknown if the version lacks their item |

`lost_pairs` ignores the last 3 days, or the newer half if the model improves, if they keep their row counts and few older pairs are lost, since that is what a repair looks like.
A second tester passed rows that were logged twice, once with wrong ids, so a share below 0.4 of the usual one fails by itself, except for a launched group.

**Cost.** One more pass over the held-out pairs in ingest. Ids that are rewritten only in the newer half of the window, but not on the held-out day, are left to `regression`.

**Tests.** `test_gate_history.py`: `test_renamed_items_are_refused_until_their_repair`, `test_a_market_without_validation_rows_is_no_small_group`, `test_the_repair_of_a_promoted_day_commits`.
