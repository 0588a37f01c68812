# An undeclared source's short group passes for whole if no standby has more (partly open)

**Found by** the developer who was fixing a related bug.

**How it showed.** A lone source with no `frames` in its URL sent 50 frames a group, and finished one after 15. Viewers got the 15.

**Cause.** The ingress flagged the group, and the edge delivered it once no longer copy came.

**Fix.** If the count has not varied lately, the ingress holds such a group until its usual end (`guess/tail.go`). It aborts it if the next begins a period after it.
A change of scene, a rest, the track's end and a hang-up each look different, and the group is then served.

**Tests.** `TestAnUndeclaredLoneSourcesShortGroupIsSkipped` and `TestAGroupThatIsMeantToBeShortIsDelivered` in `internal/core`.

**Cost.** The last group before a rest comes when a full one would have, and up to 0.5 s more. A pair fails over from such a group as from a stall.
A source that means to finish a group early, and begins the next on the same grid, [can lose two groups](groups-that-are-meant-to-be-short-are-lost.md).

**Still open.** A short group passes if it is among its source's first three, follows another within seven or two others within 5 minutes, lacks one frame, comes in batches, is of a period under 250 ms, or is followed by silence or a hang-up. Nothing then says how long it should be.
With a standby, one of the first three passes only if it has one frame or lacks less than about 0.3 s. Declare `frames`, or publish with the Go library or `hitless publish`.
`TestAnUndeclaredLoneSourcesShortSecondGroupIsSkipped` and `TestAnUndeclaredLoneSourcesShortGroupIsSkippedIfItThenCrashes` are marked as expected to fail.

**Tried.** Skipping all that falls short of an exact count would lose the last words before a mute, the last picture before a screen goes still and a programme's last group.
