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

[The slow source](a-slow-source-is-left-too-late.md) has its own entry.

**Cost.** At a lightly loaded edge of a small site, groups' ends are held up to twice as long, and never over 750 ms. An idle one holds nothing. An edge with 74 seats admits fewer:

| Budget | Standby | Admitted | The most with no skip: round trips of 20 ms and 0 | Of 80 ms and 80 ms | Admitted with those |
|---|---|---|---|---|---|
| 4 s | in step | 74 | 74 | 59 or fewer | 74 |
| 4 s | leads by 200 ms | 61 | 62 | 59 | 60 |
| 4 s | leads by 480 ms | 50 | 59 | 49 | 50 |
| 4 s | lags by 500 ms | 61 | 66 | 59 or fewer | not run |
| 3 s | in step | 27 | 35 or more | 25 | 24 |
| 2.8 s | in step | 16 | 26 | 16 | 15 |
| 2.5 s | in step | 15 | 23 | 10 or fewer | 15 |

The round trips are from the source to the edge, and from there to the viewer. The most was found by halving, with the limit switched off, for a stall at 92% and 99% of a group, or a crash at 2.5 s. Each is one seed in virtual time.
So the limits are no lower than the longest promised paths need, and up to a third too low for short ones. Of viewers of whole groups it admits 18 at a lag of 500 ms, where it took 42.

**Open.**

- **The still picture.** It looks just like an idle relay, and a player's timing can't be changed later. Drawing every slot from the whole window cures it, but makes an idle relay's viewers up to 750 ms late, against a target of 150. Booking for the site does not, and so was kept.
- **Short budgets.** Such a viewer can skip one group at a failover, if others fill the edge or its budget is under 2.8 s. Refusing it whenever the early slots are taken would keep it out of any edge that is over 28% full, which is worse.
- **A stall just after the standby has ended a group.** The promise to resume then rests on the next group, so the port must send two, and has time for 62 viewers' at most. 24 of 74 skip the first, as P2 allows. Any lead opens that window, so a limit for it would take half of all pairs to 65% of a port.
- **Skew that did not show at admission,** because a source was down, the port had not been found, or the viewers came as movers.

**Tests.** Those in `second_copies_test.go`, in `internal/check/world`. `TestAFullEdgeHarmsNobodyWhomItHasAdmitted` and `TestAFullEdgeOutlastsEveryFaultOfASource` are marked for what is open.
