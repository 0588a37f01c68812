# An undeclared source's short group passes for whole if no standby has more (partly open)

**Found by** the developer who was fixing a related bug.

**How it showed.** A lone source with no `frames` in its URL sent 50 frames a group, and finished one after 15. Viewers got the 15.

**Cause.** The ingress flagged the group, and the edge delivered it once no longer copy came.

**Fix.** If the count has not varied lately, the ingress holds such a group until its usual end (`guess/tail.go`). It aborts it if the next begins a period after it.
One earlier group is enough if it had ten frames or more. A change of scene, a rest, the track's end and a hang-up each look different, and the group is then served.

**Tests.** `TestAnUndeclaredLoneSourcesShortGroupIsSkipped`, `TestAnUndeclaredLoneSourcesShortSecondGroupIsSkipped` and `TestAGroupThatIsMeantToBeShortIsDelivered` in `internal/core`.

**Cost.** The last group before a rest comes when a full one would have, and up to 0.5 s more. A pair fails over from such a group as from a stall.
A source that means to finish a group early, and begins the next on the same grid, [can lose two groups](groups-that-are-meant-to-be-short-are-lost.md).

**Still open.** A lone source's short group passes in these cases. In each, a source with no fault sends the same frames at the same times, and skipping the group would lose what it meant to send.

| The short group | The same on the wire as |
|---|---|
| Is the first that its ingress can measure | The first of a source that always fills only part of its period |
| Is followed by silence or a hang-up | The last picture before a screen goes still, or a programme's last group |
| Follows another within seven, or two others within 5 minutes | A screen that often goes still |
| Lacks one frame | A count that varies, as with AAC |
| Is of a period under 250 ms | The last sound before a mute |

So does one that comes in batches [over 0.6 s apart](uneven-frames-let-a-short-group-pass.md), whose end would wait too long. With a standby, a first group passes only if it has one frame or lacks less than about 0.3 s.
Declare `frames`, or publish with the Go library or `hitless publish`. `TestAnUndeclaredLoneSourcesShortGroupIsSkippedIfItThenCrashes` is marked as expected to fail.

**Tried.** Skipping all that falls short of an exact count [lost those groups](groups-that-are-meant-to-be-short-are-lost.md) in ordinary use.

**Not tried.** Holding the group across a hang-up, in case the source is back before the next is due. It could only change which history loses: a lost connection is no sign of a cut, since a publisher that exits without closing leaves one too,
and the next programme may follow on the same grid.

**Since each track has [one clock](../one-clock.md).** A period now decides: a group that is finished early and is followed by a hole, a silence or a hang-up is not whole, however often that happens. With media time that includes a source's first. `TestAPeriodSaysThatAShortGroupBeforeACrashIsNotWhole` and `TestAPeriodSaysThatEveryGroupWhichLeavesAHoleIsNotWhole` pass. A lone source with no period is judged as above, and a group that lacks one frame, or comes in such batches, still needs `frames`.

`TestALoneSourcesGroupThatLacksOneFrameIsSkipped` marks the group that lacks one frame.
