# Days that never arrived passed, and one busy day refused all later ones

**Found by** an independent tester (a language model).

**How it showed.** The feed of `--with-ratings` stopped, and 7 nights committed without a warning. A missing day of plays failed only its own night. After a day with 2.5 times a market's listeners, `newest_users` refused every ordinary night.

**Cause.** `empty_days` visited only the days that the newest version had, and `newest_users` compared with that version alone.

**Fix.** A day after the version's window should have a tenth of a low decile of its days, unless that weekday usually has no rows or the feed already lagged in the version. The decile keeps irregular logs from failing.
`newest_users` uses the history's median, and of two middle values the lower.

**Cost.** A missing day now refuses every night until it is delivered or one job is promoted. A promoted outage that goes on counts as a lag, so it is not reported again.
One market's missing day fails only the night on which it is the newest, since rows are not counted by market and day.

**Tests.** `EmptyDaysTest`, and in `test_gate_history.py` `test_a_day_that_never_arrives_is_missing` and `test_a_busy_day_refuses_no_later_night`.
