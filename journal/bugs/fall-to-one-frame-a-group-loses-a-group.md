# An undeclared source that falls to one frame a group loses a group (open)

**Found by** a tester of frame rates, on real processes. The last release has it too.

**How it shows.** A lone source goes from many frames a group to one. Viewers skip one group, and play on.

**Cause.** The first single picture lacks 49 of its 50 frames, and the next group begins a period after it. So it passes for [a group that was cut short](groups-that-are-meant-to-be-short-are-lost.md), and is skipped (`leavesHole` in `guess/tail.go`).

**Test.** `TestAFallToOneFrameAGroupLosesNoGroup` in `internal/core` is marked as expected to fail.

**What no relay can tell.** A source that loses all but the first frame of two groups running sends the same numbers and timestamps at the same times. Only the third group tells them apart, and by then the first is 4 s old.
One history needs the group served and the other needs it skipped. A wrong group counts for worse than a skipped one.

**Since each track has [one clock](../one-clock.md).** A track that is declared to rest loses none: `TestEveryFinishedGroupOfATrackThatRestsIsWhole`.
