# Ratings crossed the network during the first pass

**Found by** the simulator, after an unrelated change had altered the order of packets.

**Symptom.** "P7: ratings move in a clean pass".

**Cause.** A new replica asks two sources for its last parts. The slower request arrived after the copy had ended, and was answered.

**Fix.** A source answers only members that are still copying.

**Cost.** None.

**Test.** `SegmentCopy.ARepairSurvivesACrashOfASource`, with its second seed.
