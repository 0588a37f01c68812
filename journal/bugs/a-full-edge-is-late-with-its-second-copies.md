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

**Cause.** A slot is booked for the load of the moment, and never changes. The limits allow for neither skew, budgets nor a slow source's grace. The last case was not traced.

**Open.** No fix is in the code.

**Tests.** `TestAFullEdgeHarmsNobodyWhomItHasAdmitted`, in `internal/check/world`, is marked for each.
