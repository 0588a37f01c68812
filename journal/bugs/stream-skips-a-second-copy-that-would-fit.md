# A stream skips a second copy that would fit (fixed)

**Found by** [the recorded check](../recorded-check.md).

**How it showed.** Viewers with stream delivery had lines of four times the bitrate, 80 ms and 1% loss. Their source stalled 75% into a group. In 14 seeds in virtual time, 22 of 112 skipped that group.

**Cause.** A stream's line was timed once, by its first group, in slow start. Later groups go frame by frame and time nothing. So the second copy seemed too large for the time left, and was not tried.

**Fix.** That pace is forgotten once a group has streamed to its end. The second copy's first quarter then times the line. None of the 112 skips.
With stock streams, a standby 450 ms behind and a stall at 95%, 3 skip instead of 26.

**Cost.** Some who skipped now freeze instead: 12 against 6, and 109 of those stock streams against 86. One of the latter resumed late (P2), which none had before.

**Test.** `TestAStreamOnALossyLineSkipsNothingAtAStallLateInAGroup`, in `internal/check/world`.

**Still open, on TCP.** A change to QUIC's bursts dealt the simulator's losses differently, and a viewer on TLS then skipped in seed 2. Its trial took 607 ms, where its neighbours' took 320-400. `planResend` has one step, so the extra time counted three times over: 1,070 ms for the rest, with 1,106 left. None of 1,472 other viewers on TLS skipped. A second part would tell a repair from a slow line. The test is marked for that one case.
