# An album, or the end of a hit, refused every later night

**Found by** independent testers (language models).

| Healthy night | Cause | Fix |
|---|---|---|
| An album displaces 20% of the plays | `unknown_rows` counted pairs, however few items had them | Each new item's pairs beyond a thousandth of all do not count, up to 5% of all |
| A large release, while 5% of the popular items vanish | The same | [Items are counted](few-renamed-items.md#the-turnover-of-the-items), and a release has few |
| The album's second day | It takes places in the version's lists, which cost 30% of its recall | The expected recall falls by the rise in the 20 top items' share of the held-out pairs |
| The end of a hit of over a week | All recorded days were easy to predict | If that share falls by over a fifth, the expected recall falls alike |

No allowance applies if many items are new or have surged. The pairs of vanished items are subtracted from an album's, so renamed hits are none.

| Option | Why not |
|---|---|
| Expect less when the chart's recall falls | Exchanged ids lower that too, but keep the top items' share |
| Subtract the fall of the share from the recall | Not built: the expected recall can reach 0, which disables the check |
| Excuse any number of pairs of one new id | A feed that logs a placeholder id looks the same. So one track that displaces over about 25% of the pairs is still refused |

**Cost.** While a hit starts or ends, the metrics' checks are weaker by the allowance.

**Tests.** In `test_gate_history.py`: `test_an_album_that_displaces_other_plays_commits`, `test_removed_items_and_a_release_commit` and `test_the_end_of_a_long_hit_commits`, each of which failed before, and three that refuse damage which resembles them.
