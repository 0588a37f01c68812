# An outage gives away the room of HLS players

**Found by** an independent recorded check of the core.

**How it shows.** An edge with `egress: 20Mbit/s`, on such a port, is full with ten HLS players of one channel and four library viewers of another, each of 1 Mbit/s. The players' lone source is down for 15 s, and the edge admits ten more library viewers.
When the source returns, the load is 24 Mbit/s. In three runs, one with twelve players, 9 to 11 of the 14 library viewers lost groups, though the fault was not in their channel (P2). Six to eight lost their connections, were refused, and were still dark when the run ended, up to 49 s later. The HLS players fell behind.
With no outage nobody loses a group.

**Cause.** `Room.readPlayers` counts players by the bytes of the last 12 s. In an outage they fetch only playlists, so their room seems free. They then resume with no test of admission. Other viewers keep their seats while they wait.
`Room.Rebook` does not count the returning load as growth either, so `Review` does not take the excess back from the newest viewers.

**Fix.** Each reload of a playlist that ends in a gap counts as the segment that it would have led to, for as many players as fetched the last one. So those who wait keep their room, and those who leave give it up.

**Tests.** `TestHLSPlayersKeepTheirRoomThroughAnOutage`, in `internal/session/admit`, and `TestThoseWhoPlayedAreAwaitedForAsLongAsTheyReload`, in `internal/session/hls`.

**Steered players** now hold [seats](../hls-seats.md), which their reloads keep or take in an outage too: `TestSteeredPlayersHoldSeats`.

**Left.** Any other player that joins during the outage counts for 14 s, and then only once it fetches.
