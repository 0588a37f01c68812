# A source of two frames a group that drops out in its first groups is taken for late

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** The only working source lost its connection twice, for 4 s, before its restarted ingress knew its period. It was on time, but its groups were dated 4 to 8 s too early.
The viewer had `unavailable` until 15 s after the second return.

**Cause.** Early silences are owed as far as the numbers don't explain them, at a first guess of the period (`guess/early.go`). That guess was a group's length plus the rest after it.
Two frames 1 s apart have no length, so it was half the truth.

**Fix.** The guess is no less than the time from the start of a group to the start of the next, if that ended in a rest.

**Tests.** `TestASourceOfFewFramesThatDropsOutEarlyIsNotTakenForLate` and `few-frames-drop-out-after-a-joined-group` in the simulator. None of 1,000 nearby scenarios fails, where over 790 did.

**Cost.** None seen.
