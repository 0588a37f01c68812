# A path that recovers unseen waits out its backoff

**Found by** a sweep of the simulator, seed 2102032715 with `-crowded`.

**How it showed.** Both paths to a lone source were too slow, and viewers were `unavailable`. One path recovered, and playback resumed 7 s later, which is 0.95 s past what the simulator allows.

**Cause.** The edge had just tried that path again, and it had fallen behind again. Each such try doubles the wait for the next, up to 16 s (`endHedges` in `splice/hedge.go`), and it had reached 8 s.
A path that carries no frames passes reports as promptly when it is slow as when it is not, so only a try shows that it has recovered.

**Tried.** Keeping the wait at 2 s while the track is `unavailable`. With `-near`, failures fell from 344 of 400 seeds to none. It was not kept: every dark track would then load an overfull link for half of the time,
at the expense of the channels that still play over it, which is what the backoff prevents. That harm was not measured, since the seeds have one channel.

**Test.** `TestAPathThatRecoveredUnseenIsTriedAgainInTime` in `internal/check/sim`, marked as expected to fail.

**Fixed since.** [A second copy is spare](../second-copies.md), so trying a path harms no channel that plays over it, and the back-off is gone. The test has lost its mark.
