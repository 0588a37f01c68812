# An ingress that wakes from a long pause serves its backlog as live

**Found by** a sweep of fresh seeds: 971001764, crowded. It has not been run on real processes.

**How it showed.** A declared source was slow when its ingress paused for 32 s, and abandoned its open group. On waking, the relay delivered 16 groups at once, the first 32 s old.

**Cause.** A late source is called live once its groups have been about equally late for 20 s. Only a group's end broke such a run, and the abandoned group had none.
So the run seemed to have lasted through the pause, and all of the last frame's lateness was forgiven.

**Fix.** Lateness is forgiven only if that frame's is within 1 s of the run's (`keepsPace` in `internal/core/timetable`). The Go library's publisher uses the same code.

**Test.** The simulator's `abandoned-group-in-a-long-pause`. Of 200 scenarios near it, 108 failed, and none does.

**Cost.** A source that is late for good and abandons a group just as its 20 s end may be called live a group later.
