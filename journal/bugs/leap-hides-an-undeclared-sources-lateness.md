# A small leap in the timestamps hides that much of an undeclared source's lateness

**Found by** the developer who was fixing a related bug.

**How it showed.** A lone undeclared source was 3 s late when its timestamps leapt 1.5 s. Its groups were then served 5 s old.

**Cause.** With no declared period, a step of up to three quarters of a group was taken for a still picture.

**Fix.** If a source is late, and its groups come no faster than their numbers, only as much of such a step counts as was waited for (`passed` in `guess/clock.go`).

**Tests.** `TestABacklogIsOldThoughItsTimestampsLeap` and `TestAStillPictureAddsNoLateness` in `internal/core`.

**Cost.** A late source whose queue drains during a still picture sends the same frames at the same times. It is taken to be as late as before, until it has kept pace for 20 s.
A leap that a stall in the same group explains still passes for a still picture, and so does one in mid-group that leaves under 0.3 s of lateness.

**What no relay can tell.** A source stalls for 3 s in mid-group, and its timestamps leap by 1.5 s. A screen that was still for 1.5 s, and fell only 1.5 s behind, sends the same frames at the same times.
The first one's groups are stale and the second's are fresh. `TestALeapInTheTimestampsDoesNotHideAStallInItsGroup` is marked as expected to fail.
