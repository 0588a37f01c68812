# A source that skips groups passes for one whose numbers rise by more than one (open for small steps of single frames)

**Found by** a tester who read the fix for [numbers that rise by more than one](numbers-that-rise-by-more-than-one.md). It was in no release.

**How it showed.** In virtual time, ordinary sources that lose groups ran with and without the learning of strides. It made 33 of 1,000 runs worse. Viewers got groups that were 4 to 8 s old,
up to 100 in a row of single frames, or skipped a group that the standby had. It was not reproduced with real processes.

**Cause.** One step was enough if the timestamps left no room for a group. Times of arrival or of sending leave none when a late source skips ahead after its first group. Two like steps were enough
for single frames, which a source that sends every fourth has. The edge then measured every source in that stride, so a late standby seemed less late.

**Fix.** A step counts at once only if no count of groups could make it: 10 or more, and faster than one number in 2 ms. A smaller one must come twice in a row, or seven times without timestamps,
and never counts for single frames. Of 3,000 runs, 3 are now worse, each by lost groups and none by a late one. In those, a source that stamps frames as it sends them runs at a half or a fifth of its speed from its first group, and skips the rest.
It sends the same bytes at the same times as one with longer groups and that stride.

**Tests.** `TestASourceThatSkipsAheadOnceHasNoStride`, `TestSingleFramesThatAreThinnedOutHideNoStandbysLateness`, `TestASmallStrideWithoutTimestampsIsLearntOnceItHasRecurred`.

**Cost.** A lite-04 source with a small stride is served as by the last release for its first seven groups.

**Still open, not reached.** So are single frames with a small stride, for good. With a step of 5, a failover can take 6 s and give `renumbered`. `TestSingleFramesWhoseNumbersRiseByAFewFailOver` is marked as expected to fail.
An ingress can't tell them from frames that are thinned out. An edge that kept a stride for each source would not need to.

**Since each track has [one clock](../one-clock.md).** Declaring the time of one number as the period mends it: `TestSingleFramesThatSkipNumbersFailOverIfEachNumberHasAPeriod`. Strides are not refused, since the library has always allowed them.
