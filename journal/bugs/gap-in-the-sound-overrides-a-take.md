# A gap of 30 ms in the sound overrides a take

**Found by** an independent test of the fixes. It was never released.

**How it showed.** The taken source's feed lacked 30 ms of sound, once. Viewers got the other source's sound for 14 s, under the taken source's picture.
With `failback: manual` and no take, such a gap at the main source moved an edge's sound and picture to the standby for good.

**Cause.** The ingress flags [a group in doubt](group-in-doubt-is-served-though-the-partner-has-it.md) as it does a short one. To the edge that is a failure of the source, which must then prove itself again.

**Fix.** An edge heeds no doubt about a taken source, or on a channel with manual failback. `TestAGapInTheSoundIsNoFailoverUnderManualFailback` has the second case.

**Test.** `TestAGapInTheSoundLeavesViewersOnTheTakenSource` in `test/feeds`.

**Cost.** There a group in doubt is served as a lone source's is, as it was before.
