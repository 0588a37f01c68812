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

**Fix, for a leading standby and for short budgets.** A seat's price says how soon its second copy must start, from the viewer's budget and the age at which the track's groups are whole (`room/deadlines.go`). With `egress` set, a newcomer is refused if such copies would not all start in time.

- Allowing 400 ms for a stall and the last mile left 2 of 63 skipping, with a lead of 200 ms. It is 450 ms.
- Fixing the time when the seat is taken missed a track's first viewers, so 68 got in and 5 skipped. It now follows the track.
- Following it through a failover let newcomers in amid the second copies, and one skipped.
- Sending short budgets' copies before all others stopped their skips at an edge with mixed budgets, but froze 29 viewers at a stall. That was taken out.

**Fix, for a channel's return.** A viewer who subscribed during an outage waits for its first group like a newcomer.

**Cost.** An edge with 74 seats admits 61 if every standby leads by 200 ms, and 50 at 480 ms. It admits 27 viewers with a budget of 3 s, and 15 with 2.5 s. With no skew it admits 74, as before.

**Open.** The still picture, the drained edge, the lagging standby and the slow source. A viewer with a short budget can also skip one group at a failover, if others fill the edge or its budget is under 2.8 s.

**Tests.** `TestAnEdgeAdmitsOnlyThoseWhoseSecondCopiesMeetTheirBudgets` and `TestAChannelsReturnHarmsNobodyElse`, in `internal/check/world`. `TestAFullEdgeHarmsNobodyWhomItHasAdmitted` is marked for what is open.
