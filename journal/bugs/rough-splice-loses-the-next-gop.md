# A splice within a GOP also loses the whole GOP after it

**Found by** an independent test of ingest.

**How it showed.** The feed cut to a part with its own timestamps, and its counters jumped. Viewers lost 3 s.

**Cause.** The jump may hide a loss, so the open group is dropped. The new part's first keyframe falls within that group, whose number is spent.

**Fix.** The step is being shifted away in any case, so that keyframe is put on the next boundary.

**Test.** `TestARoughSpliceCostsOnlyTheGroupThatItCut` in `test/feeds`.

**Cost.** Each such splice puts the channel's timestamps up to a group further ahead of the clock. When that adds up to 4 s, the groups state a new run.

**Missed at first.** A splice one picture into a group was taken to be on its boundary, and still lost the GOP after it. The random stories found that in two seeds of 400.
