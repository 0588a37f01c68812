# A full edge is late with its second copies

**Found by** an independent test of crowds.

**How it showed.** Each of these harms viewers of an edge that newcomers have filled, with 74 seats.

| Case | Harm |
|---|---|
| They joined during a still picture, or came from a drained edge, and a source dies | About 20 freeze |
| The standby leads by 450 ms | 13 skip |
| It lags by 450 ms, and they take whole groups | 10 of 42 resume after 3 s (P2) |
| The source runs at 80% of its speed | Half resume after 3 s (P2) |
| Their budget is 2.5 s | About 29 keep skipping, with no fault |
| Another channel returns from an outage | 5 or 6 of 22 freeze |

**Cause.** A slot is booked for the load of the moment, and never changes. The limits allowed for neither skew, budgets nor a slow source's grace. A returning channel's viewers counted as movers, so their first groups went before everybody else's.

**Fix, for a leading standby and for short budgets.** A seat's price says how soon its second copy must start, from the viewer's budget and the age at which the track's groups are whole (`room/deadlines.go`). Once the port's rate is set or found, a newcomer is refused if such copies would not all start in time.

- Allowing 400 ms for a stall and the last mile left 2 of 63 skipping, with a lead of 200 ms. It is 450 ms.
- Fixing the time when the seat is taken missed a track's first viewers, so 68 got in and 5 skipped. It now follows the track.
- Following it through a failover let newcomers in amid the second copies, and one skipped.
- Sending short budgets' copies before all others stopped their skips at an edge with mixed budgets, but froze 29 viewers at a stall. That was taken out.

**Fix, for a channel's return.** A viewer who subscribed during an outage waits for its first group like a newcomer.

**Fix, for a lagging standby.** Each group now says how far a standby lags, which the relay did not know. The lag comes off the time for second copies, and off the burst of groups' ends. Counting only viewers of whole groups in that burst left 5 of 63 late where half were stock.

**Fix, for a drained edge.** Slots are booked as if the port had (n-1)/n of its rate, in a site of n, and a mover keeps the hold that it states. 8 of 74 had frozen at a crash and 23 at a stall, and now none does. If the first edge crashed instead, 3 still freeze at a stall, where 27 did.

**Fix, for short budgets behind others.** Such a viewer took the slot of its deadline, where others already were, and 5 skipped. A hold leaves 450 ms for a standby's lag, which an aligned pair doesn't use.
So its slot is now that much before its deadline, and it is admitted only while those behind it have that leeway (`makesWay`). Behind 45 other viewers, 23 with a budget of 3 s get in, and nobody is harmed.

**Fix, for a stall beside a standby that lags by 200 to 400 ms.** The budget allowed the last copies, but the longest hold did not cover them, and 7 of 74 froze. The time for second copies now allows for that too.

**Fix, for streams.** The next group's frames of 12 stream viewers overtook the last second copies, and 7 of 72 viewers froze. After a failover they now wait for those copies.

**Fix, for skew that admission forgot.** While a lagging standby restarted, the edge saw no skew, and filled. It now remembers a source's skew for 15 minutes. And the room for a neighbour's viewers left skew out, so a drain put 36 on an edge for 21. It now counts.

**Fix, for a stall just after the standby has ended a group.** The promise to resume then rests on the next group, so the port must send two, and 24 of 74 skipped the first. Any lead opens that window.
So a lead of over 25 ms now counts both against the time to resume, and 59 are admitted. With 63, up to 6 still skipped. Nobody was harmed in 40 runs, with leads of 30 to 200 ms and faults from 86% to 96% of a group.
Giving those copies half of that time as a deadline did the same, but refused a few viewers of a region where only some standbys lead. Counting it in the room for a neighbour refused 166 of 3,750 in such a site, for the sake of two faults at once. Neither was kept.

**Fix, for skew that the edge has never seen.** If a source was down while an edge took up its channel and filled, a later failover made 13 of 74 skip, or 10 of 42 viewers of whole groups resume late (P2).
For a track's first 15 minutes, a partner that is missing now counts as the worst skew. The edge admits 50, or 18 of whole groups, and the rest once it has seen the pair in step. A lone source pays that too, if its cost ranks it as a standby, or routing still misses it under another name.

[The slow source](a-slow-source-is-left-too-late.md) and [the still picture](../slots-for-a-peak.md) have their own entries.

**Cost.** At a lightly loaded edge of a small site, groups' ends are held up to twice as long, and never over 750 ms. An idle one holds nothing. An edge with 74 seats admits fewer:

| Budget | Standby | Admitted | The most with no skip: round trips of 20 ms and 0 | Of 80 ms and 80 ms | Admitted with those |
|---|---|---|---|---|---|
| 4 s | in step | 74 | 74 | 59 or fewer | 74 |
| 4 s | leads by 200 ms | 59 | 62 | 59 | not run |
| 4 s | leads by 480 ms | 50 | 59 | 49 | 50 |
| 4 s | lags by 500 ms | 58 | 66 | 59 or fewer | not run |
| 3 s | in step | 27 | 35 or more | 25 | 24 |
| 2.8 s | in step | 16 | 26 | 16 | 15 |
| 2.5 s | in step | 15 | 23 | 10 or fewer | 15 |

The round trips are from the source to the edge, and from there to the viewer. The most was found by halving, with the limit switched off, for a stall at 92% and 99% of a group, or a crash at 2.5 s. Each is one seed in virtual time.
So the limits are no lower than the longest promised paths need, and up to a third too low for short ones. Of viewers of whole groups it admits 18 at a lag of 500 ms, where it took 42.

**Fix, for a fault at the last frame, and for the skew after a failback.** [One test](../one-test.md) has replaced the limits above, and admits 62% of a port in step. A source that stands in for a better one counts with its skew both ways.

**Open.**

- **Budgets under 2.8 s.** Noticing a stall takes all the time that such a budget leaves, so the viewer can skip a group. Admitting fewer was tried at 2.5 s. Of 15 viewers on lines of 80 ms 11 skipped, of 10 it was 6, and of 3 none. That is 3% of the port, so it was not kept.
- **A fault at the last frame of an aligned pair,** at an edge that movers have filled. A stall 10 ms after the last frame but one, and a stall 100 ms after it, reach the edge alike. The promise to resume rests on that group in the first case, and on the next in the second, where 15 of 74 resume 0.2 s late. If the edge guesses the other way, 24 skip.
- **Skew at an edge that has not found its port.** It has no rate to take a share of. 14 of 40 viewers of whole groups resume late, and dismissing half of them for good would be worse.

**Tests.** Those in `second_copies_test.go`, in `internal/check/world`. `TestAFullEdgeHarmsNobodyWhomItHasAdmitted` and `TestAFullEdgeOutlastsEveryFaultOfASource` are marked for what is open.
