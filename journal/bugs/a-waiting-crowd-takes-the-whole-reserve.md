# A crowd that waits for a programme takes all the room that is kept for a neighbour

**Found by** an independent recorded check.

**How it shows.** Two edges have `egress: 10Mbit/s`. Over 18 s, 80 library viewers ask for a channel of 200 kbit/s that has yet to start, or is in an outage. When it starts, all 80 are admitted, and they stay. One edge is killed 27 s later, and 37 lose their picture for good (P2).
If the channel is on the air as they come, 40 are admitted and none is harmed. docs/capacity.md allows only that a crowd which comes within a second takes some of the reserve.

**Cause.** A viewer who waits holds no seat, so each relay reports no need, and `Site.Reserve` is 0 when all ask at once. Nothing is taken back afterwards.

**Open.** `TestACrowdThatWaitedLeavesRoomForANeighboursViewers` in `internal/check/world` is expected to fail.
