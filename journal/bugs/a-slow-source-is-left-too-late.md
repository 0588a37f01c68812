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

**Three more causes** showed in a sweep of skews, speeds and positions, one seed each:

| Case | Harm | Cause | Fix |
|---|---|---|---|
| The standby lags by 400 ms | 27 of 66 resumed late | It had to overtake the slow source, which took a whole group | Its usual lag is allowed for |
| Half speed in the last third of a group | 19 of 74 skipped and resumed late | The fault was dated by the source's last frame, after the standby had ended the group. So the edge dropped second copies to make room for the next group, which it then held too long. | The fault is dated by when that frame was due (`fanout/failover.go`) |
| A lag of 600 ms from 70% of a group | 1 skipped and resumed late, and 8 froze | The pace took 250 ms to measure, though the group was overdue | An overdue group's is measured over 90 ms |

The right date alone left the last case as it is in the table, so that one needed the second span. Dating a fault by a count of frames alone failed a test whose source sends one late frame and dies, so timestamps must show the delay too.

**Mended by [the fixed age](../fixed-age.md).** A source that falls to half its speed or less in the last fifth of a group is left about 100 ms later than one that stalls. 3 or 4 of 74 then freeze, for under 100 ms.

**Tests.** `TestAFullEdgeLeavesASlowSourceInTime` and `TestAFullEdgeOutlastsEveryFaultOfASource`, in `internal/check/world`.
