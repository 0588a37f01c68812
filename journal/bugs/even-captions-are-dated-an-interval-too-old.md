# Captions that have come evenly are dated an interval too old (open)

**Found by** the tester who made the last check of the promises. 96b7211 has it too.

**How it shows.** Undeclared captions of one frame came 1.5 s apart, paused for 7 s and went on. From the fifth, `Age` was 2.0 s for captions that were 1 ms old, and a viewer with a budget of 1 s got none.
The source's other track had a group for each frame, and the pause also gave `unavailable`.

**Cause**, in part from reading. Four even captions give the track a period, and a single frame is taken to cover its period. The edge goes on with that period after the pause, though the manual says that such a track then has none.
An ingress takes only a track of many frames, or of very short groups, as proof that the source was live through the pause.

**Test.** `TestCaptionsThatCameEvenlyAreNotDatedAnIntervalTooOldAfterAPause` in `internal/core` is marked as expected to fail. It shows the age, and not the `unavailable`.

**Left to try.** Have the edge forget a period and a cover that the ingress has withdrawn. No fix has been tried.
