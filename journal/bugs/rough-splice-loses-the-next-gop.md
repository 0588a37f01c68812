# A splice within a GOP also loses the whole GOP after it

**Found by** an independent test of ingest.

**How it showed.** The feed cut to a part with its own timestamps, and its counters jumped. Viewers lost 3 s.

**Cause.** The jump may hide a loss, so the open group is dropped. The new part's first keyframe falls within that group, whose number is spent.

**Fix.** That keyframe takes the next free number. At first its timestamp was moved to the next boundary, which put the channel further ahead of the clock at each splice. See [moved-keyframes](../moved-keyframes.md).

**Test.** `TestARoughSpliceCostsOnlyTheGroupThatItCut` in `test/feeds`.

**Missed at first.** A splice one picture into a group was taken to be on its boundary, and still lost the GOP after it. The random stories found that in two seeds of 400.
