# Two rare seeds of overlapping faults (one is open)

Each has a test in `internal/check/sim`.

| Seed | How it shows | At 2a768fc0 | Test |
|---|---|---|---|
| 4104000025, with `-crowded -lineup` | An edge wakes from a pause just as its only ingress pauses, and sends over 150 requests in a second. | Passes | `TestAWokenEdgeDoesNotSpinWhileItsIngressIsPaused` |
| 4105002399, with `-sources mixed` | A source with no clock stalls for 36 s behind a slow link, and its standby dies. Viewers are then told `renumbered`, though it kept its count. | Fails | `TestALongStallWithNoClockIsNoNewCount` |

**The first is mended in part.** It is no loop. The edge searches for detours while its four links come back one by one, and asks each of about 14 paths several times for each track.
Of 150 scenarios near it, 31 failed. Asking only one of a source's paths that are in doubt left 15, and not hurrying the search at each change of routes left 8.
The seed itself passes. `TestAnEdgeThatWakesLaterAsksLittleToo` is one that still fails, and is marked.
Of 150 scenarios near that one, 39 fail. Not searching while routing catches up left 45, and giving a new route its time to answer first left 34. Neither mended the test, and neither was kept.
About 35 of its requests go out as the edge wakes, to links that it has yet to find closed. No viewer is harmed in that run.

**The second is fixed.** The source opened 73 old groups at once, so the first reports called them new. The edge allowed a fixed time for a backlog to show, and the slow link took longer.
It now waits for the source to finish a group, or to begin a later one at a later time. All 150 scenarios near it failed, and none does now.
