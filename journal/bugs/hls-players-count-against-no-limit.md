# HLS players count against no limit of the network

**Found by** an independent test of operators' tools.

**How it showed.** One player a second came to a relay with `egress: 6Mbit/s`, on such a port. All 50 got in, and its four library viewers skipped and were told `unavailable` (P2). `capacity` did no better, and a sudden crowd all got in whatever the limits.

**Cause.** Admission saw only seats and the use of the cores, and a player has no seat.

**Fix.** The bytes of HLS in the last 12 s count as load (`room/players.go`). A new player is expected at the best bitrate of its index, until those show it. Asking for an index costs nothing, so that counts once for a connection, and only against other new players.

**Test.** `TestACrowdOfHLSPlayersIsLimitedAtAnyPace`, in `internal/session/admit`, and `TestTheGateLearnsWhatPlayersWillTakeAndHaveTaken`, in `internal/session/hls`.

**Cost.** A player starts with several segments, and may choose a lesser rendition, so a rush can be refused for some seconds before the relay is full. Sends to players are still not paced. A crowd that comes through a few connections of a proxy, with no `Via`, counts only as its bytes show.
