# Held pictures pass for a silent source

**Found by** [a recorded check](../broadcast-check.md), before any release. It came with [keyframes that move](../moved-keyframes.md).

**How it showed.** An encoder with a fixed GOP added a keyframe at each advert break. With no fault, edges left the taken source, and viewers had the other for up to 28 s of 62.

**Cause.** Both publishers hold the pictures from such a keyframe until the boundary, and then send them in a burst. The edge asks standby after standby meanwhile. A trace of each change of source showed three ways to lose the race:

- The standby counted as flowing because it had answered in an *earlier* break, though it carried nothing now.
- Its first frames of the burst came a millisecond before the active source's.
- It was whole while the active source's burst was still arriving, and that counted as hopelessly late.

**Fix.** The missing fact was when a route's frames resumed. For 55 ms after that, an active route keeps its group, and a standby is no proof that the silence was the active source's alone.
Comparing the two copies' frames, which was tried first, cured only breaks that restart the interval. Requiring that the standby had been answering for 55 ms cured the first two ways, and left one to three changes a run.

**Tests.** `TestCuedBreaksThatKeepTheIntervalUndoNoTake` fails in all four cases without the fix. On real processes, over UDP and SRT, all of four runs changed source before, and none of five after.

A rule that had compared the frames of an unfinished copy cost two viewers of `faults/narrow-link` a group, and is gone. `TestTwoOverfullPathsDoNotTakeTurns` has lost its mark: c47ae07b fails it on 24 of 40 seeds, and this build on none.

**Left.** The hold itself still delays viewers of early frames, and costs a second copy over the links at each break.
