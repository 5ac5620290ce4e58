# Codes such as -999 were trained if there were enough of them

**Found by** an independent tester (a language model). With -999 in 6% of the rows, or in all rows of ten items, the RMSE of clean rows rose from .77 to 62 and 16, without a warning.

**Cause.** The main cluster always covered the 5th to 95th percentile, and any value that its item or user explained was kept.

**Fix.** Distant constants are set aside before the percentiles are taken, whatever their share. A negative one beside a positive scale is clipped. A positive one may
be a real weight, and the data cannot tell, so the job fails and names `--outliers`. The clipping warning names that option too: rare 20s among 1s and 2s look like a code of 99 among stars.

**Cost.** Jobs with such real weights need `--outliers keep`.

**Test.** `tests/cluster/test_large_damage.py`.
