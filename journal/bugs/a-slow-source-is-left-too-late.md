# A slow source is left too late for a busy edge

**Found by** an independent test of crowds.

**How it showed.** At 60% of a port, the main source fell to 80% of its speed. Half of the viewers resumed after 3 s (P2).

**Cause.** A source that still sends kept its group until 450 ms after that was due. Only then did second copies begin, and a full edge needs 1.6 s for them.

**Fix.** The edge measures how fast the source loses time. If its group will miss the grace at that pace, and a standby that is on time has brought more of it, the standby takes over at once (`splice/sinking.go`). After a false alarm, or under a take, the source gets the whole grace as before.

These are 15 runs in virtual time, with 74 viewers on an edge for 74, speeds of 30 to 90%, and three positions in the group:

| Option | Runs with a skip or a breach |
|---|---|
| Before | 14 |
| The pace is measured once the source is 220 ms behind | 4 |
| **From 110 ms** | 2 |

- Admission alone can't cure it: the independent test still saw breaches with 40 viewers.
- Leaving for any standby that had answered skipped a group on a link with room for one copy, where the standby never catches up.
- A lag of 350 ms still changes no source.

**Cost.** A source that loses time steadily for 250 ms, and would then have caught up, can be left needlessly. That makes the edge wary for an hour.

**Open.** A source that falls to half its speed or less in the last fifth of a group shows it too late: 19 of 74 skip and resume late. Beside a standby that lags by 400 ms, 27 of 66 resume late, where 34 did.

**Tests.** `TestAFullEdgeLeavesASlowSourceInTime`, in `internal/check/world`. `TestAFullEdgeOutlastsEveryFaultOfASource` marks the rest.
