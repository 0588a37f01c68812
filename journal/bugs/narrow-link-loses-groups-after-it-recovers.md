# A narrow link loses groups after an outage, a new path or a lag

**How it showed.** In the simulator, on a link of 1.1 to 1.8 times the channel. After the link had closed for 1.5 s, or its relay had paused, viewers were told `unavailable` in 55 runs of 168.
After routing replaced the path in use, every third group was lost for good. A stall with a second path to the standby, or a source that sent half a group at a time, cost up to three groups.

**Found by** a tester who read the fix for [a link with room to spare](link-with-room-to-spare-goes-dark.md), and swept faults and their positions over such links.

| Cause | Fix |
|---|---|
| A hedge outlived its link, so two copies began at once when that returned. The active route was judged by the time that it was first asked. | The hedge ends, and the active route has its time to answer again. |
| Asking anew within 100 ms stopped the marks, and a cached group has only one. | A request that still stands stays timed. |
| What the sockets hold was guessed from the frames' wait, so the live group was left out too. | It is measured, by what comes of a group that was given up. |
| A standby took the link for its part of a group that had been shed, or for a lag when the active route's group was all but whole. | Neither is a reason. A lag counts as lateness. |
| Reports wait behind frames, so a route that was about to finish a group looked unhealthy, and the signal came 250 ms before the group. | That group has the usual last chance. |
| A replaced path's successor was exempt from the rule against trials, and began one with every group. | It takes over with no trial, when the link holds nothing. |
| A second hedge was asked 220 ms after the first, before that one's backlog could show. | A route that is catching up has 600 ms to show one. |
| A batch was in the queue before marks were asked for. | Sparse frames are always marked, and a hedge's backlog marks the link as narrow too. |

**Tests.** "link closes" and "relay pauses" in `TestALinkWithRoomForOneCopyKeepsThePromises`. `narrow-link-comes-back`, `new-path-crosses-the-narrow-link`, `second-hedge-crosses-the-narrow-link`,
`batches-cross-a-narrow-link` and `lagging-source-is-left-between-groups` in the simulator's saved scenarios.

**Cost.** A mark of about 10 bytes for each batch of a source whose frames are over 200 ms apart. Where a hedge is slow beyond a shared first link, the next can be asked up to 400 ms later.

**Tried.** Marking every feed all the time mended few more seeds. Holding back a second hedge for any route that had just been asked cost hits of 690 ms on wide links.
