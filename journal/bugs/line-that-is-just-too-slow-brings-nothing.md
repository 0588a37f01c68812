# A line that is just too slow, or too long for its budget, brings nothing

**Found by** runs in virtual time, with one relay, four library viewers and no fault. Skipping a group now and then should let most through.

**The judge hid the facts.** It counted no groups on a line under the bitrate, so every such run showed none, and the test could never pass. It now counts them on every line.

**Causes, and fixes.**

| | Cause | Fix |
|---|---|---|
| A | A group was begun behind the last, too late for the line, and its bytes made the next late too. Only second copies were spared that. | No group is begun that a timed line can't bring in time, unless it has only just started. |
| B | On QUIC such a line is often never timed, since no batch is confirmed. | After two failures such a line rests until a group begins. |
| C | A group's end waited for a confirmation that could not come in time. | A library checks ages itself, so it is not asked with under two round trips left. |
| D | A group of under 124 KB was one write after its end, and TCP's slow start took the rest of the budget. | It goes ahead in batches if the budget leaves under three round trips. |

Groups that came, on TCP and on QUIC, in one seed. A second seed was within five of the last column.

| Viewers | Without A | B | C | D | With all |
|---|---|---|---|---|---|
| 3 Mbit/s on 2 Mbit/s, of 62 | 3, 12 | | | | 26, 28 |
| On 2.5 Mbit/s | 20, 24 | | | | 20, 38 |
| On 2.9 Mbit/s | 29, 37 | 47, 17 | | | 47, 37 |
| On 3.2 Mbit/s | 35, 42 | 47, 0 | | | 47, 42 |
| Two tracks of 100 kbit/s, a budget of 2.6 s, 300 ms, of 124 | | | 108, 108 | | 108, 124 |
| 400 ms | | | 0, 0 | 54, 76 | 108, 117 |
| 500 ms | | | 0, 0 | 0, 0 | 108, 108 |

An empty cell is the same as the last. **A wrong guess:** B, and C with one round trip, passed the test at 400 ms, and brought nothing at 300 or 500.

**The cost** is at a small port that a crowd has overwhelmed, without `egress`. B on TCP hid the backlog by which a relay finds that port, and viewers got 91 groups for 104, so it is for QUIC alone. There they still get 111 for 123, with 18 breaches of P2 for 5.

**What no relay can do.** A stock viewer checks no ages, so a group's end must wait for its word. That takes a round trip and a half after the group is whole, and the bytes' own time: 2.7 s at 400 ms.
The test asked that of a budget of 2.6 s. It now asks for most groups where they fit, and for no stale one where they don't. At 2.6 s a stock viewer gets none from 300 ms on, and is told `unavailable`.
Nor does it get any on a line under about 1.1 times the bitrate, since its groups start only when they are whole.

**Tests.** `TestALineThatIsJustTooSlowBringsMostGroups` and `TestAShortBudgetOnALongLineBringsMostGroups`, in `internal/check/world`.
