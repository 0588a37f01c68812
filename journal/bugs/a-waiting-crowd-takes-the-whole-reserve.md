# A crowd that waits for a programme takes all the room that is kept for a neighbour

**Found by** an independent recorded check.

**How it showed.** Two edges have `egress: 10Mbit/s`. Over 18 s, 80 library viewers ask for a channel of 200 kbit/s that has yet to start, or is in an outage. When it starts, all 80 are admitted, and they stay. One edge is killed 27 s later, and 37 lose their picture for good (P2).
If the channel is on the air as they come, 40 are admitted and none is harmed. docs/capacity.md allows only that a crowd which comes within a second takes some of the reserve.

**Cause.** A viewer who waits holds no seat, so each relay reports no need, and `Site.Reserve` is 0 when all ask at once. Nothing is taken back afterwards. And they wait on their spare connections too, where they counted as movers.

**Fix.** A spare that names no group, and has had to wait for the channel, asks as a newcomer (`admit/claim.go`). And a relay takes each neighbour to have admitted as many in the last second as it has itself. If the reserve would then be short, newcomers wait for the neighbours' reports (`room/reserve.go`).

**Cost.** A rush at just one relay of a small site can wait up to 6 s for its last seats.

**A lull in the bitrate** let newcomers into the reserve too, and the programme's return then used it up. A relay now reports its need at the highest bitrates that its tracks have kept for two groups, in the last 15 minutes (`admit/price.go`).
So a small site whose channels vary admits viewers for their peaks, and gains nothing for 15 minutes from a bitrate that is lowered for good.

**Open.** A rise beyond any bitrate that the edge has seen still uses up the reserve. Until it comes, the edge gets the same bytes as from a channel that stays thin, whose viewers must be admitted.
Afterwards 60 viewers need 24 Mbit/s of a port of 20, so only dismissing some can restore the reserve. That would darken 19 at once, to spare 17 a fault that may never come.

**Tests.** `TestACrowdThatWaitedLeavesRoomForANeighboursViewers` and `TestALullInTheBitrateLetsNobodyIntoANeighboursRoom`, in `internal/check/world`. `TestARisenBitrateLeavesRoomForANeighboursViewers` marks the rest.

**Tried for the rise, and not kept.**

| Change | Played before the fault, and after | Admitted at a steady bitrate |
|---|---|---|
| None | 60, 43 | 39 |
| Growth into the reserve is dismissed | 60, 43: a mover may use the other edge's reserve | 39 |
| The reserve allows for a rise of 70% | 38, 38 | 23 |
