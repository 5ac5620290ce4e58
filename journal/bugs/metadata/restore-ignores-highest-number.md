# A restore reused version numbers that were ahead of the clock

**Found by** an independent tester (a language model).

**Symptom.** After one restore under a clock that was 3 hours ahead, a second restore gave one number two digests. Going back to a copy of the directories from before an upgrade reused numbers too.

**Cause.** Numbers continue at the leader's time or the last such floor. The restore ignored the numbers in the catalog that it replaced.

**Fix.** They also continue above the highest number of both catalogs. The steps for going back now include a backup and a restore, which raise the numbers.
With empty meta disks and a clock that is behind, no evidence of the later numbers is left.

**Test.** `CatalogTermTest.ARestoreContinuesAboveNumbersThatAreAheadOfTheClock`.
