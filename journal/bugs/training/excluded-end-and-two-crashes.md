# A broken link and two crashes among three workers restart training (not fixed)

Found by the simulator, in seed 1,600,546.

**Symptom.** Among three workers, a broken link excluded its healthy end, and then the other two crashed. Training restarted, and the checker, which counts two failures, reports P4. No answer is wrong.

**Cause.** Not diagnosed further. [Detours](excluded-peer-loses-replica.md) avoid most such exclusions, but a link for which no detour is possible still costs one end its replicas.
