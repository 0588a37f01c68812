# A crowd that waits for a programme takes all the room that is kept for a neighbour

**Found by** an independent recorded check.

**How it showed.** Two edges have `egress: 10Mbit/s`. Over 18 s, 80 library viewers ask for a channel of 200 kbit/s that has yet to start, or is in an outage. When it starts, all 80 are admitted, and they stay. One edge is killed 27 s later, and 37 lose their picture for good (P2).
If the channel is on the air as they come, 40 are admitted and none is harmed. docs/capacity.md allows only that a crowd which comes within a second takes some of the reserve.

**Cause.** A viewer who waits holds no seat, so each relay reports no need, and `Site.Reserve` is 0 when all ask at once. Nothing is taken back afterwards. And they wait on their spare connections too, where they counted as movers.

**Fix.** A spare that names no group, and has had to wait for the channel, asks as a newcomer (`admit/claim.go`). And a relay takes each neighbour to have admitted as many in the last second as it has itself. If the reserve would then be short, newcomers wait for the neighbours' reports (`room/reserve.go`).

**Cost.** A rush at just one relay of a small site can wait up to 6 s for its last seats.

**Open.** A rise in bitrate also uses up the reserve. Dismissing viewers would darken them at once, to spare them a fault that may never come, so that was not tried.

**Tests.** `TestACrowdThatWaitedLeavesRoomForANeighboursViewers`, in `internal/check/world`. `TestARisenBitrateLeavesRoomForANeighboursViewers` marks the rest.
