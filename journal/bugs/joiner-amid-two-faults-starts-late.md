# A viewer who joins amid two faults starts late

**Found by** sweeps of the simulator, in two of 120,000 seeds. ae1f77f5 fails both too.

| Faults | Cause | Fix | Fail of 150 nearby, before and after |
|---|---|---|---|
| A new source of whole groups slows just after the viewer joins, and the link slows as the edge asks the other | The source's gaps were not yet known, so its silence was no evidence. | A route that has sent nothing of a group that should have ended is silent (`missesFirstBatch`). | 62, 3 |
| The standby has started its count afresh, and the main source stalls and drops a group | Any source that had got past its first group counted as in time, though its next began too late for the joiner. | [`endsInTime`](both-sources-fail-and-playback-resumes-late.md) | 103, 0 |

**Still open.** In the three that remain, half a batch comes when the whole is due. `TestFaultsThatLeaveNoTimeToSpareBreakNoPromise` marks one.

**Tried, and undone.** Having `missesFirstBatch` cover a group that is begun mended all three. But a batch that is crossing a narrow link looks the same, and two seeds of 9,000 of `-floor` broke.
Keeping it to routes with no known pace still broke one, and raised the failures around that from 25 of 240 to 51.

**Cost.** Behind a long path, a source of whole groups can be hedged once for nothing, just after a relay's first viewer joins.

**Test.** `TestAViewerWhoJoinsAmidTwoFaultsStartsInTime` in `internal/check/sim`.
