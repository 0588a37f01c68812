# A source of two frames a group that drops out in its first groups is taken for late (open)

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** The only working source lost its connection twice, for 4 s, before its restarted ingress knew its period. It was on time, but its groups were dated 4 to 8 s too early.
The viewer had `unavailable` until 15 s after the second return.

**Cause.** Not confirmed. The error grows by the length of each absence, which points to the charge for early silences in `guess/early.go`. The edge kept the early dates for 10 s after the ingress had given them up.

**Tried.** Nothing yet.

**Test.** `TestASourceOfFewFramesThatDropsOutEarlyIsNotTakenForLate` in `internal/check/sim` is marked as expected to fail.
