# A link with room to spare goes dark, and stays so

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** An edge's only link carried 1.3 to 1.5 times a channel with two sources. After a join, a stall of 400 ms or a failback, 8 to 26 groups of about 30 were lost, and the link stayed full.

**Cause.** A hedge or a trial halved the active route's share. That route was then late, which caused the next hedge. A watched standby's reports wait in no queue, so it looked
quicker over the very link that was full. A withdrawn hedge went on sending what it had queued. The judge owed nothing under 1.5 copies, and no seed had such a link.

**Fix.** The missing fact was where frames wait. The sender marks them with the time, and the receiver measures the wait and reports it to the edges (`feed/backlog.go`).
The edge keeps one copy on such a link, the one that will be whole first (`splice/crowd.go`). A request takes the frames that it no longer wants out of the queue.
The rest of a stalled group goes before the hedges' bursts. The judge owes every group from 1.1 copies on, and `bench/sim -narrow` draws such links.

**Tests.** `TestALinkWithRoomForOneCopyKeepsThePromises` and `brief-cut-on-a-link-with-room.yaml`, `two-paths-cross-one-narrow-link.yaml` in the simulator. `slow-sources-are-no-full-link.yaml` guards the other way.

**Cost.** Mesh protocol 4; across an older relay the bug remains. About 10 bytes for every 50 ms of a feed, around trouble only. A track stays on its standby while the link has no room for a trial.

**Tried.**
- Guessing a full link from counts of frames took two slow sources for one, and barred the healthy source for 30 s.
- The sender can't tell by itself: behind the drills' proxy, 0.6 of a group had left its queue and not arrived.
- Measuring against the least round trip took a path that had become longer for a queue. Heartbeats tell them apart.

What is left is in [a failover on a narrow link resumes late](failover-on-a-narrow-link-resumes-late.md).
