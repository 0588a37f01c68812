# A gap of 30 ms in the sound overrides a take

**Found by** an independent test of the fixes. It was never released.

**How it showed.** The taken source's feed lacked 30 ms of sound, once. Viewers got the other source's sound for 14 s, under the taken source's picture.
With `failback: manual` and no take, such a gap at the main source moved an edge's sound and picture to the standby for good.

**Cause.** The ingress flags [a group in doubt](group-in-doubt-is-served-though-the-partner-has-it.md) as it does a short one. To the edge that is a failure of the source, which must then prove itself again.

**Fix.** An edge heeds no doubt about a taken source, or on a channel with manual failback. `TestAGapInTheSoundIsNoFailoverUnderManualFailback` has the second case.

**Test.** `TestAGapInTheSoundLeavesViewersOnTheTakenSource` in `test/feeds`.

**Cost.** There a group in doubt is served as a lone source's is, as it was before.

## A longer gap

**Found by** the independent test of that fix. dcde4000 has it too.

**How it showed.** A gap of 0.6 s across a group boundary gave viewers the other source's sound for 14 s.

**Cause.** The publisher can fill a gap only when the sound resumes, so the group ended 0.3 s late. The edge took the source for dead after 190 ms, though its pictures were coming, and then made it prove itself.

**Fix.** While another track comes on time from a source that is taken, or whose failback is manual, it gets all the time that players have. A longer gap is still filled from the other source. A track then returns to a taken source at the first boundary at which that is on time.

**Tests.** `TestTheSoundIsSoonBackOnTheTakenSourceAfterAGap` and `TestAGapInTheSoundAcrossABoundaryIsNoFailoverUnderManualFailback` in `test/feeds`.

**What failed.** At first any frame of another track counted. A sweep showed that a source which slowed down was then left later (`TestATakenSourceThatSlowsOnAllItsTracksGetsNoMoreTime`).

**Cost.** Such a track's failover takes up to 700 ms. After a second long gap in ten minutes it waits out its hold, so that it doesn't oscillate.

## The ingress still counted it

**Found by** a change that made an ingress tell of a late group sooner, after which the last test above failed.

**Cause.** The edge waited the gap out, but the ingress stated a failure for any track that was 0.45 s late. So under manual failback the whole mesh moved 6 s later, just after that test had ended.

**Fix.** A track beside a picture counts only from 0.9 s. Below that it is a [stumble](short-stall-splits-the-mesh-under-manual-failback.md). The test now runs 10 s longer.
