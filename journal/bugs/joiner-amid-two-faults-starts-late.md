# A viewer who joins amid two faults starts late

**Found by** sweeps of the simulator, in two of 120,000 seeds. ae1f77f5 fails both too.

| Faults | Cause | Fix | Fail of 150 nearby, before and after |
|---|---|---|---|
| A new source of whole groups slows just after the viewer joins, and the link slows as the edge asks the other | The source's gaps were not yet known, so its silence was no evidence. | A route that has sent nothing of a group that should have ended is silent (`missesFirstBatch`). | 62, 3 |
| The standby has started its count afresh, and the main source stalls and drops a group | Any source that had got past its first group counted as in time, though its next began too late for the joiner. | [`endsInTime`](both-sources-fail-and-playback-resumes-late.md) | 103, 0 |

In the three that remained, half a batch came when the whole was due. `missesFirstBatch` now covers a group that is begun too, and all 150 pass. The test is the simulator's `new-source-sends-half-a-batch`. That is only while the source's gaps are unknown: for any route, it broke one seed of 9,000 of `-floor`.

**Cost.** Behind a long path, a source of whole groups can be hedged once for nothing, just after a relay's first viewer joins.

**Test.** `TestAViewerWhoJoinsAmidTwoFaultsStartsInTime` in `internal/check/sim`.
