# Float ids with a decimal comma were text

**Found by** an independent tester (a language model). In a CSV file with semicolons, ids that a spreadsheet had rounded to `1,23457E+15` merged 600 users into 61, and `7,0` beside `7` doubled them, with exit code 0.

**Cause.** Values accepted a decimal comma, but `RemoveZeroFraction` and `IsRoundedFloat` knew only the point.

**Fix.** Both accept the comma, so the first input is refused and the second is read as integers. `1,000` stays text, since its comma may separate thousands.

**Test.** `test_ids_may_have_a_decimal_comma`.
