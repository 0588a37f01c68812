# An undeclared source's short group passes for whole if no standby has more (open)

**Found by** the developer who was fixing a related bug.

**How it showed.** A lone source with no `frames` in its URL sends 50 frames a group, and finishes one after 15. Viewers get the 15. With a standby, so they do if it is among the source's first three groups and has one frame or lacks less than about 0.3 s.

**Cause.** Nothing says how long that source's groups should be, and it has finished this one.

**Way round.** Declare `frames`, or publish with the Go library or `hitless publish`, which finish only whole groups.

**Test.** `TestAnUndeclaredLoneSourcesShortGroupIsSkipped` in `internal/core`, marked as expected to fail.

**Cost.** None.

**Tried.** Skipping what falls short of an exact count was weighed and not built. The last words before a mute, the last picture before a screen goes still and a programme's last group all send the same frames at the same times, and would be lost for good.
