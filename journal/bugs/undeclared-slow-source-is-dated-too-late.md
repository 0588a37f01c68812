# A source that stalled as its frame rate rose had a group dated too late

**Found by** a tester who read the fix for [frame rates](change-of-frame-rate-misdates-groups.md), in one of 400 random runs in virtual time.

**How it showed.** A lone source went from one picture in 2 s to five a second. It stalled for 2.7 s in the first group at the new rate. That group was dated 0.8 s too late, so a slow reader could get it 0.3 s over its budget.

**Cause.** A birth goes by the frame that came soonest. None of the short frames came when it was due, so the birth still followed the group's start by 1.1 s. The ingress allowed only one of the new frames for that.

**Fix.** If a group of shorter frames comes faster than its timestamps run, the earlier groups' start and the longer frame still bound its cover (`heldUp` in `ingress/cover.go`).

**Test.** `TestAnUndeclaredSourceThatStallsAsItsFrameRateRisesKeepsItsDates` in `internal/core`, for undeclared sources and the library.

**Cost.** None was seen.
