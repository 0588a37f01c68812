# A lag outlasts a source that has caught up, and the channel is dark for 17 s

**Found by** a sweep of the simulator, with `-crowded -sources mixed`.

**How it showed.** The only source had no timestamps, and changed relay just before a group's end. It sent that group again, 2 s late, and the next on time. Viewers were then `unavailable` for 17 s.

**Cause.** An edge told the new ingress of the lag, and that came just after the next group had begun. The ingress took it to be about that one. The edge then had no running source to compare with and said nothing, which leaves a lag standing for 17 s.

**Fix.** An edge that has told of a lag of over 650 ms denies it once the source is level with every other that it remembers (`caughtUp` in `splice/liveedge.go`).

**Test.** `TestALagIsTakenBackWhenASourceThatMovedHasCaughtUp` in `internal/check/sim`. Of 600 scenarios near it, 403 failed and none does.
