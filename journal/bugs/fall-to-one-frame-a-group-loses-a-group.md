# An undeclared source that falls to one frame a group loses a group (open)

**Found by** a tester of frame rates, on real processes. The last release has it too.

**How it shows.** A lone source goes from many frames a group to one. Viewers skip one group, and play on.

**Cause.** Not traced. A single frame has no step that shows a lower rate, so its group probably passes for [one that was cut short](groups-that-are-meant-to-be-short-are-lost.md).

**Test.** `TestAFallToOneFrameAGroupLosesNoGroup` in `internal/core` is marked as expected to fail. A fix was not reached.
