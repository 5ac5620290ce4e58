# An album, or the end of a hit, refused every later night

**Found by** independent testers (language models).

| Healthy night | Cause | Fix |
|---|---|---|
| An album displaces 20% of the plays | `unknown_rows` counted pairs, however few items had them | **Open.** Tried: each new item's pairs beyond a thousandth of all do not count, up to 5% of all |
| A large release, while 5% of the popular items vanish | The same | [Items are counted](few-renamed-items.md#the-turnover-of-the-items), and a release has few |
| The album's second day | It takes places in the version's lists, which cost 30% of its recall | **Open.** Tried: the expected recall falls by the rise in the 20 top items' share of the held-out pairs |
| The end of a hit of over a week | All recorded days were easy to predict | If that share falls by over a fifth, the expected recall falls alike |

No allowance applies if many items are new or have surged.

**The two allowances for an album were undone.** A tester put 40 to 80% of the rows on 10 or 20 wrong ids. Those nights committed, and 86 to 100% of the top 10 were then wrong.
The counts of such a night are those of an album, so no limit separates them, and a refused album can be promoted. `test_a_few_wrong_ids_are_no_album` shows it.
`test_an_album_in_a_market_with_100_daily_users_commits` therefore no longer has the album's second day. Ingest still computes `release_pair_count`, which no check reads.

**Also open,** from the same tester, and new with the turnover of the items; neither has a test:

- 200 new tracks with 15% of a day's plays were refused for two nights in markets of 500 to 1,300 users, although no item vanished. Such a market has too few popular items to show that. A usual weekly release is refused likewise after an upgrade from 0.6.0.
- Ratings that are shifted by 0.6 commit if `--validation-fraction` changes in the same night.

| Option | Why not |
|---|---|
| Expect less when the chart's recall falls | Exchanged ids lower that too, but keep the top items' share |
| Subtract the fall of the share from the recall | Not built: the expected recall can reach 0, which disables the check |
| Excuse any number of pairs of one new id | A feed that logs a placeholder id looks the same. So one track that displaces over about 25% of the pairs is still refused |

**Cost.** While a hit ends, the metrics' checks are weaker by the allowance.

**Tests.** In `test_gate_history.py`: `test_an_album_that_displaces_other_plays_commits` is an expected failure. `test_removed_items_and_a_release_commit` and `test_the_end_of_a_long_hit_commits` failed before, and others refuse damage which resembles them.
