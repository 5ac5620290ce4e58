# A cut-off leader let the last replicas exit

Found by the simulator, in seed 302,963.

**Symptom.** `P4: training restarts after 2 failures, with 3 replicas expected`. The job lost its epochs since the last checkpoint, but no answer was wrong.

**Cause.** Ten of 14 workers had a notice, and then the leader was cut off from all but three of them. A handover also ends if its data has no target, and this leader saw none.
So it let those three exit, shortly before it would have resigned. They were all replicas of one segment.

**Fix.** A leader confirms no handover while it has sessions with fewer than two staying workers, and another staying worker is not known to have died. The next leader continues it, and
`shutdown_grace_seconds` bounds the wait. Waiting for every cut-off worker would delay each exit by that time while one link is broken, since a leader does not resign for one worker.

**Test.** `Handover.ALeaderThatReachesOnlyLeavingWorkersLetsNoneExit`.
