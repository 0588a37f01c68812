# A source of single frames that has slowed twice is dated ever earlier

**Found by** a sweep of the simulator, with seed 925009321 and `-crowded -sources mixed`.

**How it showed.** A source without timestamps sent a frame a second. It slowed twice in its first 14 s, and caught up each time. Its dates then fell back by 0.2 s a group, and
after 18 s they made the healthy standby's groups look stale too.

**Cause.** The usual step is one that two windows of 3 s agree on. Both held a burst of catching up, and agreed on 0.8 s. The true pace then looked like a source that is falling behind.

**Fix.** After a markedly slower window, or if steps have never been even, three must agree (`quickened` in `guess/slowing.go`).

**Test.** `TestASourceOfSingleFramesThatSlowedTwiceCostsItsStandbyNoGroup` in `internal/check/sim`. Of 300 scenarios near it, 236 failed, and none of 600 does. Nor does any with the source undeclared.

**Cost.** A frame rate that has really risen, or that of a source of batches, is learnt 3 s later.

**Tried.** Checking the windows against the median step. Bursts upset that too, and 25 of 600 failed.
