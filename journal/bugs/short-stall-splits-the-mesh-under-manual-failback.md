# Under manual failback, a short stall splits the mesh

**Found by** an independent test of takes, endings and stock publishers.

**How it showed.** The main source hung for 1 s. Edges with viewers failed over and stayed, and all others went on with the main source, until a take.

**Cause.** An edge leaves a source that is 0.19 s late, or has been silent for 0.7 s. Its ingress states a failure only for a group that is 0.45 s late. In between, the edge took the fault for its own path's.

| Option | Verdict |
|---|---|
| Edges wait 0.45 s under manual failback | Not built. Every silent failover is slower, and two clocks still disagree at the limit. |
| The ingress states a failure at 0.1 s | Not built. One lost packet on an uplink would move the whole mesh for good, with nobody harmed. |
| **The ingress says that the source stumbled, and an edge that has failed over for it states the failure** | Each knows half at first hand, and the mesh moves only if some viewer has. |

A stumble is a group that is 0.1 s late, or a silence of 0.45 s, while the relay itself ran. If the standby stumbled too it was their feed, and viewers return.
Lateness alone left 1 of 60 seeds split, since an edge gives up on a group that may yet end on time. A limit of 0.2 s left 17 of 1,500, and 0.1 s none.

**Tests.** `TestAStallOfAnyLengthLeavesEveryEdgeOnOneSourceUnderManualFailback` in `internal/check/sim`, and `TestUnderManualFailbackAShortStallLeavesAllEdgesOnOneSource` in `internal/core`.

**Cost.** Under manual failback an uneven source's health record may change once a second. An edge whose path falls silent just as the source stumbles moves the whole mesh.
