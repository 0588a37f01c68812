# Overlaps of faults resume just after 3 s (open in part)

**Found by** sweeps of the simulator. The tests are in `internal/check/sim`.

**Open: seed 1701042338, crowded.** The only source cuts a group. The path fails silently as the next ends, behind a link that has slowed by 0.36 s. Playback resumes 3.14 s after the cut group.
`TestASilentCutAfterACutGroupOnASlowedLinkIsMendedInTime` is marked as expected to fail.

**No edge can mend that, with a line-up or without.** The limit is at 16.989 s, and the path is cut at 15.961 s, before the last frame of the group that is needed. The edge's only link takes 0.363 s each way,
so until 16.324 s it has seen the same as with no cut. A request at that instant brings the frame at 17.05 s. It comes at 17.126 s now. Only a second copy that is carried with no sign of a fault,
or a relay in the middle that changes a feed's path by itself, could be in time. The first would double the load of a link that has just slowed, and the second is another design.

**Fixed**

| Seed | How it showed | Cause | Fix | Fail of 150 nearby, before and after |
|---|---|---|---|---|
| 1702092015 | A source has been 1.4 s late for 28 s when the other returns on time, and viewers stay on the late one. | Skew and slip were each too small to mark it late, and together enough to outvote the other as numbered ahead. | The slip that its ingress reports is taken off the other's lead. | 150, 0 |
| 2802007718, crowded | The main source trails by 0.5 s, and both links of its path slow down. | The edge put off its hedge until the group's end, though the standby had the group whole. | A group that another source has finished is not waited for. | 54, 0 |
| 2804047059, 2801069372 | A source of whole groups loses one, and the standby's relay dies 160 ms after it was due. | Silence was timed from the latest frame, which a joiner had from a cache. | [`missesFirstBatch`](joiner-amid-two-faults-starts-late.md) | 82, 5 |
| 83007534, crowded | An edge is starved, and its last link falls to 5% of the channel 176 ms after a group was due. | [The judge](simulator-fails-seeds-that-break-no-promise.md). The second fix above alone left 55. | | 83, 0 |

In two of those five that were read, the standby dies within 75 ms of the due time, which is about the round trip to it.

**Tests.** `TestALateSourceThatBecameTheLiveEdgeIsLeftInTime`, `TestATrailingSourceBehindTwoSlowedLinksIsLeftInTime`, `TestAMissingBatchIsFetchedBeforeTheStandbyDies` and `TestAStarvedEdgeIsOwedNoGroupOnceItsLastLinkIsChoked`.

**Fixed since: seed 7100007840, crowded.** Three links fall below the bitrate within 100 ms, just as a group ends, and the judge's clock has been running since an earlier dip.
The edge gave each new detour to the same source its time, though all crossed a link at which an earlier one's frames were known to wait. It asked the other source 0.65 s later than it could have.
Such a detour is still asked, but no longer counted on (`joinsLateQueue` in `splice/backlog.go`). That needed no new threshold, since reports already name the link.
Of 100 scenarios nearby, 41 failed and none does now. The test is `TestPlaybackResumesInTimeWhenThreePathsSlowAtOnce`. The cost is one more spare copy while a hedge is late.

**Those five, since.** The standby's relay dies 33 to 80 ms after the batch was due, and a request takes 35 ms to reach it. So one needs a request before anything is missing, and the others within 45 ms.
With no allowance for jitter in `missesFirstBatch`, in place of 55 ms, four pass. That hedges every first batch that is a moment late, and mends nothing for a relay that dies 35 ms sooner. It was not kept.
